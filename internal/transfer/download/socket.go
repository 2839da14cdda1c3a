package download

import (
	"net"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// A thread's wake-up for each packet costs more than the packet's verification, so a fast response is read in larger parts.
// See journal/reader-wake-ups.md.
const (
	// maxCoalescingDelay bounds the time for which the scheduler does not learn of bytes that have arrived.
	maxCoalescingDelay = 10 * time.Millisecond
	// minCoalescingBytes are read as they arrive after each maxCoalescingDelay, so that a slow response needs few timers.
	minCoalescingBytes = 2 * content.GroupSize
	// Unread bytes may occupy one part in receiveBufferDivisor of the receive buffer, so that they do not close the TCP window.
	receiveBufferDivisor = 8
)

// readerSocket is the TCP connection below any proxy protocol and TLS. One goroutine at a time reads it, and one writes it.
type readerSocket struct {
	net.Conn
	// release is called after the first Read, and by Close.
	release    func()
	isReleased bool
	// tcp is nil unless Conn is a TCP socket on Linux. beforeWait is then prepareWait.
	tcp          *tcpsocket.Socket
	beforeWait   func() bool
	segmentBytes int
	// lowWaterBytes is the value of SO_RCVLOWAT.
	lowWaterBytes int
	response      socketResponse
}

// socketResponse is the state of the current response of a readerSocket.
type socketResponse struct {
	// receivedBytes includes the header and any framing, so at least contentLength minus that many bytes will follow.
	receivedBytes, contentLength int64
	// coalescingOffset is the value of receivedBytes from which reads are coalesced, if mayCoalesce is set.
	coalescingOffset int64
	mayCoalesce      bool
	// hasShortDeadline means that the read deadline is at most maxCoalescingDelay away.
	hasShortDeadline bool
	// maxLowWaterBytes is 0 until it is needed.
	maxLowWaterBytes int
}

func newReaderSocket(connection net.Conn, release func()) *readerSocket {
	s := &readerSocket{Conn: connection, release: release, tcp: tcpsocket.New(connection), segmentBytes: tcpsocket.ReadSegmentSize(connection), lowWaterBytes: 1}
	s.beforeWait = s.prepareWait
	return s
}

func (s *readerSocket) Read(data []byte) (count int, err error) {
	if s.tcp != nil {
		count, err = s.tcp.Read(data, s.beforeWait)
	} else {
		count, err = s.Conn.Read(data)
	}
	s.response.receivedBytes += int64(count)
	if !s.isReleased {
		s.isReleased = true
		s.release()
	}
	return count, err
}

func (s *readerSocket) Write(data []byte) (int, error) {
	if s.tcp != nil {
		return s.tcp.Write(data)
	}
	return s.Conn.Write(data)
}

func (s *readerSocket) Close() error {
	defer s.release()
	return s.Conn.Close()
}

// startCoalescing lets the reads of the current response wait for more than one packet. They then shorten
// the read deadline, so after a timeout the caller calls pauseCoalescing, restores its deadline and reads again.
func (s *readerSocket) startCoalescing() {
	s.response.mayCoalesce = true
}

// pauseCoalescing makes the next reads return the first bytes that arrive.
func (s *readerSocket) pauseCoalescing() {
	s.response.coalescingOffset, s.response.hasShortDeadline = s.response.receivedBytes+minCoalescingBytes, false
}

// prepareWait sets the number of bytes that end the next wait, and reports whether it has lowered that.
func (s *readerSocket) prepareWait() (isLowered bool) {
	lowWaterBytes, response := 1, &s.response
	remainingBytes := response.contentLength - response.receivedBytes
	isWorthTimer := remainingBytes > int64(max(2*s.segmentBytes, minCoalescingBytes))
	if response.mayCoalesce && response.receivedBytes >= response.coalescingOffset && (response.hasShortDeadline || isWorthTimer) {
		if response.maxLowWaterBytes == 0 {
			response.maxLowWaterBytes = s.tcp.ReadReceiveBufferSize() / receiveBufferDivisor
		}
		lowWaterBytes = int(max(min(remainingBytes, int64(response.maxLowWaterBytes)), 1))
		if !response.hasShortDeadline {
			response.hasShortDeadline = true
			_ = s.SetReadDeadline(time.Now().Add(maxCoalescingDelay)) // The read reports a closed socket.
		}
	}
	isLowered = lowWaterBytes < s.lowWaterBytes
	if lowWaterBytes != s.lowWaterBytes && s.tcp.SetReceiveLowWater(lowWaterBytes) == nil {
		s.lowWaterBytes = lowWaterBytes
	}
	return isLowered
}
