package tcpsocket

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

func (s *Socket) runControl(operation func(descriptor int) error) (err error) {
	controlError := s.raw.Control(func(descriptor uintptr) { err = operation(int(descriptor)) })
	return cmp.Or(controlError, err)
}

// LimitUnsentBytes makes a write wait while the kernel has byteCount bytes that it has yet to send.
func (s *Socket) LimitUnsentBytes(byteCount int) error {
	return s.runControl(func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

// SetCongestionControl fails unless the kernel permits algorithm. "reno" is always permitted.
func (s *Socket) SetCongestionControl(algorithm string) error {
	return s.runControl(func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	})
}

// ReadProgress fails once the socket is closed.
func (s *Socket) ReadProgress() (Progress, error) {
	var info *unix.TCPInfo
	err := s.runControl(func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	if err != nil {
		return Progress{}, err
	}
	inFlightBytes := max(int64(info.Bytes_sent-info.Bytes_retrans)-int64(info.Bytes_acked), 0)
	return Progress{
		AcknowledgedBytes: int64(info.Bytes_acked),
		QueuedBytes:       inFlightBytes + int64(info.Notsent_bytes),
		ReceiverLimited:   time.Duration(info.Rwnd_limited) * time.Microsecond,
	}, nil
}
