package testnet

import (
	"errors"
	"fmt"
	"syscall"
)

// Windows has no signals to pause or reload a process, so every operation fails with errNeedsUnix.
var errNeedsUnix = fmt.Errorf("the test network needs Linux or macOS: %w", errors.ErrUnsupported)

const (
	signalKill syscall.Signal = iota
	signalTerminate
	signalPause
	signalResume
	signalReload
)

func lockFile(string) (func(), error)                { return nil, errNeedsUnix }
func sendSignal(int, syscall.Signal) error           { return errNeedsUnix }
func setDiskFull(Server, bool) error                 { return errNeedsUnix }
func reapProcess(int)                                {}
func newProcessAttributes(bool) *syscall.SysProcAttr { return nil }
func readStartTime(int) (string, error)              { return "", errNeedsUnix }

// ReadUsage needs Linux.
func ReadUsage(int) (Usage, error) { return Usage{}, errNeedsUnix }
