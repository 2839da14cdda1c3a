package bandwidth

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
)

const (
	sampleInterval = 250 * time.Millisecond
	// The kernel queues about one grant for a socket. That is also what a canceled read wastes.
	minUnsentBytes, maxUnsentBytes = 32 << 10, 128 << 10
)

// computeMaxUnsentBytes returns a power of two, so that a small change of the rate needs no system call.
func computeMaxUnsentBytes(quantumBytes int64) int64 {
	return min(max(int64(1)<<bits.Len64(uint64(quantumBytes-1)), minUnsentBytes), maxUnsentBytes)
}

// Run updates the rate until ctx ends, and then saves the monthly count. It sleeps while no socket sends.
func (l *Limiter) Run(ctx context.Context) {
	defer l.month.save()
	var estimator pacing.Estimator
	sampledAt := time.Now()
	for isActive := false; ; {
		if !isActive {
			select {
			case <-l.sockets.activity:
				sampledAt = time.Now()
			case <-ctx.Done():
				return
			}
		}
		select {
		case <-time.After(sampleInterval):
		case <-ctx.Done():
			return
		}
		now := time.Now()
		sample, socketCount := l.sockets.takeSample(now.Sub(sampledAt))
		isSaturated := l.config.ProbeDelay != nil && estimator.IsBacklogged(now, sample) && l.config.ProbeDelay()
		estimator.Observe(now, sample, isSaturated)
		l.updateRate(estimator.Rate(now))
		sampledAt = now
		isActive = socketCount > 0 || estimator.Rate(now) > 0
	}
}

// socketSet holds the sockets that have recently had bytes to send.
type socketSet struct {
	maxUnsentBytes atomic.Int64
	// deliveredBytes counts the acknowledgements since the last sample.
	deliveredBytes atomic.Int64
	// activity is signaled when sending stops being empty.
	activity chan struct{}

	mutex   sync.Mutex
	sending map[*Socket]struct{}
}

func (set *socketSet) takeSample(interval time.Duration) (sample pacing.Sample, socketCount int) {
	set.mutex.Lock()
	sockets := slices.Collect(maps.Keys(set.sending))
	set.mutex.Unlock()
	for _, socket := range sockets {
		sample.BacklogBytes += socket.recordProgress()
	}
	sample.DeliveredBytesPerSecond = float64(set.deliveredBytes.Swap(0)) / interval.Seconds()
	return sample, len(sockets)
}

func (set *socketSet) setSending(socket *Socket, isSending bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if !isSending {
		delete(set.sending, socket)
		return
	}
	set.sending[socket] = struct{}{}
	if len(set.sending) == 1 && len(set.activity) == 0 {
		set.activity <- struct{}{}
	}
}

// Socket is a public connection whose send queue the Limiter bounds and observes.
type Socket struct {
	set *socketSet
	// tcp is nil if the kernel tells nothing about the connection.
	tcp *tcpsocket.Socket

	mutex          sync.Mutex
	isSending      bool
	hasWritten     bool
	maxUnsentBytes int64
	progress       tcpsocket.Progress
}

// NewSocket returns the Socket of tcp, which may be nil.
func (l *Limiter) NewSocket(tcp *tcpsocket.Socket) *Socket { return &Socket{set: &l.sockets, tcp: tcp} }

// PrepareWrite precedes each write to the connection.
func (s *Socket) PrepareWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasWritten = true
	if !s.isSending {
		s.isSending = true
		s.set.setSending(s, true)
	}
	if limit := s.set.maxUnsentBytes.Load(); s.tcp != nil && limit != s.maxUnsentBytes {
		s.maxUnsentBytes = limit
		_ = s.tcp.LimitUnsentBytes(int(limit)) // The write reports a broken connection.
	}
}

// PrepareClose counts the bytes delivered since the last sample.
func (s *Socket) PrepareClose() { s.recordProgress() }

// recordProgress returns the socket's part of pacing.Sample.BacklogBytes.
func (s *Socket) recordProgress() (backlogBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isSending {
		return 0
	}
	previous := s.progress
	s.progress.QueuedBytes = 0
	if s.tcp != nil {
		if progress, err := s.tcp.ReadProgress(); err == nil {
			s.progress = progress
		}
	}
	s.set.deliveredBytes.Add(s.progress.AcknowledgedBytes - previous.AcknowledgedBytes)
	if s.progress.QueuedBytes == 0 && !s.hasWritten {
		s.isSending = false
		s.set.setSending(s, false)
	}
	s.hasWritten = false
	return computePersistentBacklog(previous, s.progress)
}

// computePersistentBacklog returns the bytes that the path has kept waiting from one sample to the next.
// A socket that delivers nothing, or waits for its receive window, shows nothing about the path's rate.
func computePersistentBacklog(previous, current tcpsocket.Progress) int64 {
	if current.AcknowledgedBytes == previous.AcknowledgedBytes || current.ReceiverLimited > previous.ReceiverLimited {
		return 0
	}
	return min(previous.QueuedBytes, current.QueuedBytes)
}
