package tcpsocket

import (
	"cmp"
	"errors"
	"net"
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

func (s *Socket) readInfo() (info *unix.TCPInfo, err error) {
	err = s.runControl(func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}

// ReadProgress fails once the socket is closed.
func (s *Socket) ReadProgress() (Progress, error) {
	info, err := s.readInfo()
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

// ReadSegmentSize returns the largest TCP segment that connection accepts, or 0 if that is unknown.
func ReadSegmentSize(connection net.Conn) int {
	s := New(connection)
	if s == nil {
		return 0
	}
	info, err := s.readInfo()
	if err != nil {
		return 0
	}
	// The peer's first window limits Snd_mss to 32 KiB, and a jumbo frame interface overstates Advmss.
	return int(min(info.Advmss, 2*info.Snd_mss))
}

// TrySendByte sends value without blocking, and reports whether the kernel has accepted it.
func (s *Socket) TrySendByte(value byte) bool {
	err := s.runControl(func(descriptor int) error {
		return unix.Send(descriptor, []byte{value}, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	})
	return err == nil
}

// ReadPeerState returns PeerReset once the socket is closed.
func (s *Socket) ReadPeerState() PeerState {
	switch info, err := s.readInfo(); {
	case errors.Is(err, net.ErrClosed), err == nil && info.State == unix.BPF_TCP_CLOSE:
		return PeerReset
	case err == nil && info.State == unix.BPF_TCP_CLOSE_WAIT:
		return PeerFinished
	}
	return PeerOpen
}
