//go:build !linux

package emulator

import (
	"errors"
	"net"
	"net/netip"
	"os/exec"
)

// An emulated mesh cannot be created without Linux.

func findSocketInode(_, _ netip.AddrPort) (uint32, error) { return 0, errors.ErrUnsupported }

func listSocketInodes(int) []uint32 { return nil }

func tuneSocket(*net.TCPConn) {}

func mapHosts(string, int) ([]host, error) { return nil, errors.ErrUnsupported }

func endWithParent(*exec.Cmd) {}

func readPeerWindow(socket) int { return 0 }
