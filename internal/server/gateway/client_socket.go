package gateway

import (
	"net"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
)

// ipv6ClientBits is the length of the prefix that one IPv6 client controls.
const ipv6ClientBits = 64

// clientSocket is an accepted connection, below TLS. It reports its writes to the limiter, and
// its reads to the connection table.
type clientSocket struct {
	net.Conn
	// tcp is nil if the connection has no sendfile.
	tcp   *tcpsocket.Socket
	paced *bandwidth.Socket
	table *connectionTable
	// client is the remote IPv4 address or IPv6 network.
	client        netip.Prefix
	remoteAddress netip.AddrPort

	// idleOrder is 0 during a request. Otherwise it is lower for a longer idle connection.
	idleOrder atomic.Int64
	// requestBytes counts the bytes received since the connection was last idle.
	requestBytes atomic.Int64
	// isStreaming is set during a request whose handler does not keep the body in memory.
	isStreaming atomic.Bool
}

func (g *Gateway) newClientSocket(connection net.Conn) *clientSocket {
	tcp := tcpsocket.New(connection)
	s := &clientSocket{Conn: connection, tcp: tcp, paced: g.config.Bandwidth.NewSocket(tcp), table: g.connections}
	if remote, ok := connection.RemoteAddr().(*net.TCPAddr); ok {
		s.remoteAddress = remote.AddrPort()
		address := s.remoteAddress.Addr().Unmap()
		s.client = netip.PrefixFrom(address, min(address.BitLen(), ipv6ClientBits)).Masked()
		if tcp != nil && address.IsLoopback() {
			// A local proxy or reader shares no link with anyone, and BBR's pacing timers would
			// double the CPU cost of large responses. After a failure, the system's default stays.
			_ = tcp.SetCongestionControl("reno")
		}
	}
	s.markIdle()
	return s
}

func (s *clientSocket) markBusy() { s.idleOrder.Store(0) }

func (s *clientSocket) markIdle() {
	s.idleOrder.Store(s.table.idleCounter.Add(1))
	s.isStreaming.Store(false)
	if s.requestBytes.Swap(0) > smallRequestBytes {
		s.table.recordRequestBytes(s)
	}
}

func (s *clientSocket) Read(data []byte) (int, error) {
	count, err := s.Conn.Read(data)
	if !s.isStreaming.Load() && s.requestBytes.Add(int64(count)) > smallRequestBytes {
		s.table.recordRequestBytes(s)
	}
	return count, err
}

func (s *clientSocket) Write(data []byte) (int, error) {
	s.paced.PrepareWrite()
	return s.Conn.Write(data)
}

func (s *clientSocket) sendFile(prefix []byte, file *os.File, offset, length int64) error {
	s.paced.PrepareWrite()
	return s.tcp.SendFile(prefix, file, offset, length)
}

// CloseWrite shuts down the sending side.
func (s *clientSocket) CloseWrite() error { return closeWrite(s.Conn) }

// Close may be called repeatedly, from any goroutine.
func (s *clientSocket) Close() error {
	s.table.remove(s)
	s.paced.PrepareClose()
	return s.Conn.Close()
}
