package emulator

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// segmentBytes is the most that one connection sends before the next one has its turn on a link.
	segmentBytes = 64 << 10
	// A connection's window starts at the one that its receiver advertises, but at most at ten packets
	// of 60,000 bytes, and doubles in each round trip up to maxWindowBytes.
	// Linux does that with its default buffers and large packets. See journal/wide-area-equipment.md.
	maxInitialWindowBytes = 600_000
	maxWindowBytes        = 2 << 20
	// maxSegmentCount bounds the memory of small segments in flight in one direction.
	maxSegmentCount = 64
	// timerSlack is how far a connection may reserve a link ahead, so that a late timer does not leave the link idle.
	timerSlack = 2 * time.Millisecond
)

// link is one direction of a host's connection to the network.
type link struct {
	// rateMbit is 0 for a link without a limit.
	rateMbit int
	// freeUnixNano is when the link will have sent all that is queued.
	freeUnixNano atomic.Int64
}

// reserve queues byteCount bytes at now, and returns the time until the last one has passed.
func (l *link) reserve(now time.Time, byteCount int) time.Duration {
	if l.rateMbit == 0 || byteCount == 0 {
		return 0
	}
	duration := time.Duration(8*byteCount) * time.Microsecond / time.Duration(l.rateMbit)
	for {
		previous := l.freeUnixNano.Load()
		next := max(previous, now.UnixNano()) + duration.Nanoseconds()
		if l.freeUnixNano.CompareAndSwap(previous, next) {
			return time.Duration(next - now.UnixNano())
		}
	}
}

// window limits the unacknowledged bytes of one direction of a connection.
type window struct {
	sizeBytes, pendingBytes int
	pending                 []acknowledgement
	roundEnd                time.Time
}

type acknowledgement struct {
	byteCount   int
	arrivalTime time.Time
}

func newWindow(output socket) *window {
	return &window{sizeBytes: min(maxInitialWindowBytes, max(segmentBytes, readPeerWindow(output)))}
}

// addSegment records a sent segment, and waits until the window has room for another.
func (w *window) addSegment(byteCount int, acknowledgementTime time.Time) {
	w.pending = append(w.pending, acknowledgement{byteCount, acknowledgementTime})
	w.pendingBytes += byteCount
	for len(w.pending) > 0 {
		oldest := w.pending[0]
		if remaining := time.Until(oldest.arrivalTime); remaining > 0 {
			if w.pendingBytes < w.sizeBytes {
				return
			}
			time.Sleep(remaining)
			w.growSize(acknowledgementTime)
		}
		w.pending = w.pending[1:]
		w.pendingBytes -= oldest.byteCount
	}
}

// growSize doubles a window that was full, and not again before roundEnd.
func (w *window) growSize(roundEnd time.Time) {
	if time.Now().After(w.roundEnd) {
		w.sizeBytes = min(maxWindowBytes, 2*w.sizeBytes)
		w.roundEnd = roundEnd
	}
}

// socket is the part of [net.TCPConn] that a relay uses.
type socket interface {
	io.ReadWriteCloser
	CloseWrite() error
}

// segment is the result of one read, in flight.
type segment struct {
	buffer      *[segmentBytes]byte
	length      int
	err         error
	arrivalTime time.Time
}

var bufferPool = sync.Pool{New: func() any { return new([segmentBytes]byte) }}

// relayStream copies input to output over the links of sender and receiver, with a one-way delay. The
// end of input is delayed like its bytes. After any other error it closes both sockets.
func relayStream(output, input socket, sender, receiver *host, delay time.Duration) error {
	segments := make(chan segment, maxSegmentCount)
	go func() {
		defer close(segments)
		sendSegments(segments, input, newWindow(output), sender, receiver, delay)
	}()
	err := deliverSegments(output, segments)
	if errors.Is(err, io.EOF) {
		return output.CloseWrite()
	}
	err = errors.Join(err, output.Close(), input.Close())
	for discarded := range segments {
		bufferPool.Put(discarded.buffer)
	}
	return err
}

// sendSegments returns after it has sent a segment with an error.
func sendSegments(segments chan<- segment, input io.Reader, flow *window, sender, receiver *host, delay time.Duration) {
	for {
		buffer := bufferPool.Get().(*[segmentBytes]byte)
		length, err := input.Read(buffer[:])
		now := time.Now()
		transmission := max(sender.uplink.reserve(now, length), receiver.downlink.reserve(now, length))
		sender.sentBytes.Add(int64(length))
		receiver.receivedBytes.Add(int64(length))
		segments <- segment{buffer, length, err, now.Add(transmission + delay)}
		if err != nil {
			return
		}
		time.Sleep(time.Until(now.Add(transmission - timerSlack)))
		flow.addSegment(length, now.Add(transmission+2*delay))
	}
}

// deliverSegments returns the first error of a read or a write.
func deliverSegments(output io.Writer, segments <-chan segment) error {
	for {
		next := <-segments
		time.Sleep(time.Until(next.arrivalTime))
		_, err := output.Write(next.buffer[:next.length])
		bufferPool.Put(next.buffer)
		if err != nil {
			return err
		}
		if next.err != nil {
			return next.err
		}
	}
}
