package limits

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

const (
	// ipv6ClientBits is the length of the prefix that one IPv6 client controls.
	ipv6ClientBits = 64
	// ProgressBytes is the unit in which a charged response reports its progress.
	ProgressBytes = 64 << 10
)

// ErrResponseMemoryFull means that a large response has to be refused, or made smaller.
var ErrResponseMemoryFull = errors.New("busy: other large responses are in progress")

// Socket is an accepted connection, below TLS. It reports its writes to the limiter, and
// its memory to the connection table.
type Socket struct {
	net.Conn
	// tcp is nil if the connection has no sendfile.
	tcp   *tcpsocket.Socket
	paced *bandwidth.Socket
	table *Table
	// client is the IPv4 address or IPv6 network of the last request. Only its handler changes it, under Table.mutex.
	client        netip.Prefix
	RemoteAddress netip.AddrPort
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelFunc

	// idleOrder is 0 during a request. Otherwise it is lower for a longer idle connection.
	idleOrder atomic.Int64
	// requestBytes counts the bytes received since the connection was last idle.
	requestBytes atomic.Int64
	// isStreaming is set during a request whose handler does not keep the body in memory.
	isStreaming atomic.Bool
	// responseBytes is the memory of the current response, or 0 if that is small.
	responseBytes atomic.Int64
	// MayUseReserve is set if the current request is under /v1/.
	MayUseReserve atomic.Bool
	isClosed      atomic.Bool
	// requestCount counts the requests that have begun, and progressUnixNano is the time of the last transfer.
	requestCount, progressUnixNano atomic.Int64
	// isInReserve changes only under Table.mutex. hasToken is then set during an audit, a repair or an admitted upload.
	isInReserve, hasToken atomic.Bool
	// hasResponded is set by the first write of the current request.
	hasResponded atomic.Bool
	// ResponseFirstByte begins every response on the wire. It is set before the first request.
	ResponseFirstByte byte
	// probeMutex guards hasProbed and the setting of hasResponded. hasProbed means that ResponseFirstByte has been sent ahead.
	probeMutex sync.Mutex
	hasProbed  bool
	// hasStream is set while the current request has a charge of ChargeStream.
	hasStream atomic.Bool
	// sweptRequestCount is requestCount at the last sweep. Table.mutex guards it.
	sweptRequestCount int64
}

func (t *Table) newSocket(connection net.Conn, limiter *bandwidth.Limiter) *Socket {
	tcp := tcpsocket.New(connection)
	s := &Socket{Conn: connection, tcp: tcp, paced: limiter.NewSocket(tcp), table: t}
	if remote, ok := connection.RemoteAddr().(*net.TCPAddr); ok {
		s.RemoteAddress = remote.AddrPort()
		address := s.RemoteAddress.Addr().Unmap()
		s.client = findClient(address)
		if tcp != nil && address.IsLoopback() {
			// A local proxy or reader shares no link with anyone, and BBR's pacing timers would
			// double the CPU cost of large responses. After a failure, the system's default stays.
			_ = tcp.SetCongestionControl("reno")
		}
	}
	s.ctx, s.cancel = context.WithCancel(workqueue.WithClient(context.Background(), s.getClient))
	s.MarkIdle()
	return s
}

func findClient(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, min(address.BitLen(), ipv6ClientBits)).Masked()
}

func (s *Socket) getClient() netip.Prefix {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	return s.client
}

// SetClient counts s and its current request as those of address, which a trusted proxy has named.
func (s *Socket) SetClient(address netip.Addr) {
	client, t := findClient(address.Unmap()), s.table
	if client == s.client {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isOpen := t.sockets[s]; isOpen {
		t.uncountLocked(s.client)
		t.connectionCounts[client]++
	}
	s.client = client
}

// Context is that of the connection's requests. It ends when the connection is closed, and costs a request nothing.
func (s *Socket) Context() context.Context { return s.ctx }

// DetectsDisconnect reports whether [Table.CloseAbandoned] applies to s.
func (s *Socket) DetectsDisconnect() bool { return s.tcp != nil }

// MarkBusy records the start of a request.
func (s *Socket) MarkBusy() {
	s.hasResponded.Store(false)
	s.requestCount.Add(1)
	s.idleOrder.Store(0)
}

// MarkIdle records the end of a request, and releases its memory.
func (s *Socket) MarkIdle() {
	s.idleOrder.Store(s.table.idleCounter.Add(1))
	s.isStreaming.Store(false)
	s.hasToken.Store(false)
	s.releaseRequest()
	if s.hasStream.Load() {
		s.hasStream.Store(false)
		s.table.streams.setCharge(s, 0)
	}
	_ = s.ChargeResponse(0) // Only a positive charge matters on a closed connection.
}

func (s *Socket) releaseRequest() {
	if s.requestBytes.Swap(0) > smallRequestBytes {
		s.table.requests.setCharge(s, 0)
	}
}

// MarkStreaming exempts the rest of the current request, which is an authenticated upload, from the bound on open requests.
func (s *Socket) MarkStreaming() {
	s.isStreaming.Store(true)
	s.hasToken.Store(true)
	s.releaseRequest()
}

// ChargeResponse records that the current response has made progress, and holds byteCount of memory until it is sent. It
// fails if that memory is exhausted, or the connection is closed. s is nil for an unowned connection.
func (s *Socket) ChargeResponse(byteCount int) error {
	if s == nil {
		return nil
	}
	if byteCount <= SmallResponseBytes {
		byteCount = 0
	}
	if previous := s.responseBytes.Swap(int64(byteCount)); (previous > 0 || byteCount > 0) && !s.table.responses.setCharge(s, int64(byteCount)) {
		s.responseBytes.Store(0)
		return ErrResponseMemoryFull
	}
	if s.isClosed.Load() {
		return context.Canceled // The context of the request ends too.
	}
	return nil
}

// ChargeStream is ChargeResponse for a download that cannot be resumed. It does not yield for having stalled.
func (s *Socket) ChargeStream(byteCount int64) error {
	if s == nil {
		return nil
	}
	s.hasStream.Store(true)
	if !s.table.streams.setCharge(s, byteCount) {
		return ErrResponseMemoryFull
	}
	return nil
}

func (s *Socket) Read(data []byte) (int, error) {
	count, err := s.Conn.Read(data)
	_ = s.recordTransfer(err) // It returns err.
	if !s.isStreaming.Load() {
		if byteCount := s.requestBytes.Add(int64(count)); byteCount > smallRequestBytes {
			s.table.requests.setCharge(s, byteCount)
		}
	}
	return count, err
}

func (s *Socket) Write(data []byte) (int, error) {
	writtenBytes, err := s.skipProbe(data)
	if err != nil {
		return 0, err
	}
	for {
		part, chargedBytes := data[writtenBytes:], s.responseBytes.Load()
		if chargedBytes > 0 {
			part = part[:min(len(part), ProgressBytes)]
			s.table.responses.setCharge(s, chargedBytes)
		}
		s.paced.PrepareWrite()
		count, err := s.Conn.Write(part)
		writtenBytes += count
		if s.recordTransfer(err) != nil || writtenBytes == len(data) {
			return writtenBytes, err
		}
	}
}

// recordTransfer returns err, which is the result of a read or a write.
func (s *Socket) recordTransfer(err error) error {
	if err == nil {
		s.progressUnixNano.Store(time.Now().UnixNano())
	}
	return err
}

// CanSendFile reports whether SendFile may be called.
func (s *Socket) CanSendFile() bool { return s.tcp != nil }

// SendFile sends prefix and then a part of file, without a copy.
func (s *Socket) SendFile(prefix []byte, file *os.File, offset, length int64) error {
	sentBytes, err := s.skipProbe(prefix)
	if err != nil {
		return err
	}
	s.paced.PrepareWrite()
	return s.recordTransfer(s.tcp.SendFile(prefix[sentBytes:], file, offset, length))
}

// CloseWrite shuts down the sending side.
func (s *Socket) CloseWrite() error { return ShutDownWrites(s.Conn) }

// Close may be called repeatedly, from any goroutine.
func (s *Socket) Close() error {
	s.isClosed.Store(true)
	s.table.remove(s)
	s.table.requests.setCharge(s, 0)
	s.table.responses.setCharge(s, 0)
	s.table.streams.setCharge(s, 0)
	s.paced.PrepareClose()
	defer s.cancel() // A handler that then returns can send nothing more.
	return s.Conn.Close()
}

// ShutDownWrites ends the sending side of connection, if it can do that.
func ShutDownWrites(connection net.Conn) error {
	if closer, ok := connection.(interface{ CloseWrite() error }); ok {
		return closer.CloseWrite()
	}
	return nil
}
