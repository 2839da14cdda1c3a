//go:build !linux

package tcpsocket

import (
	"errors"
	"net"
	"os"
	"syscall"
)

const isSupported = false

// SendFile is unreachable, because New returns nil.
func (*Socket) SendFile([]byte, *os.File, int64, int64) error { return errors.ErrUnsupported }

type transferState struct{}

// Read is unreachable too.
func (*Socket) Read([]byte, func() bool) (int, error) { return 0, errors.ErrUnsupported }

// Write is unreachable too.
func (*Socket) Write([]byte) (int, error) { return 0, errors.ErrUnsupported }

// SetReceiveLowWater is unreachable too.
func (*Socket) SetReceiveLowWater(int) error { return errors.ErrUnsupported }

// ReadReceiveBufferSize is unreachable too.
func (*Socket) ReadReceiveBufferSize() int { return 0 }

// LimitUnsentBytes is unreachable too.
func (*Socket) LimitUnsentBytes(int) error { return errors.ErrUnsupported }

// SetCongestionControl is unreachable too.
func (*Socket) SetCongestionControl(string) error { return errors.ErrUnsupported }

// ReadProgress is unreachable too.
func (*Socket) ReadProgress() (Progress, error) { return Progress{}, errors.ErrUnsupported }

// TrySendByte is unreachable too.
func (*Socket) TrySendByte(byte) bool { return false }

// ReadPeerState is unreachable too.
func (*Socket) ReadPeerState() PeerState { return PeerOpen }

// ReadSegmentSize returns 0, which means unknown.
func ReadSegmentSize(net.Conn) int { return 0 }

// EnlargeReceiveWindow does nothing.
func EnlargeReceiveWindow(_, _ string, _ syscall.RawConn) error { return nil }
