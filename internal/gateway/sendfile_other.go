//go:build !linux

package gateway

import (
	"errors"
	"net"
	"os"
)

// fileSender exists only on Linux. Elsewhere files are copied through a buffer.
type fileSender struct{}

func newFileSender(net.Conn) *fileSender { return nil }

func (*fileSender) send([]byte, *os.File, int64, int64) error { return errors.ErrUnsupported }

func createMemoryFile() *os.File { return nil }
