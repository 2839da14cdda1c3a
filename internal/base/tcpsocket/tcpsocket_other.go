//go:build !linux

package tcpsocket

import (
	"errors"
	"os"
)

const isSupported = false

// SendFile is unreachable, because New returns nil.
func (*Socket) SendFile([]byte, *os.File, int64, int64) error { return errors.ErrUnsupported }
