package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime/debug"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
)

const (
	readBufferSize = 1 << 10
	// maxSimpleHeaderBytes is the size from which a request goes to http.Server.
	maxSimpleHeaderBytes = 8 << 10
	// A deadline is renewed only when this fraction of its timeout has passed,
	// because a change to a timer can wake another thread.
	deadlineSlackDivisor = 4
)

// connection serves the simple requests of one client: those that httpwire accepts,
// for one of the gateway's routes. It is the exchange of each.
type connection struct {
	responseWriter
	server *server
	socket *clientSocket
	// unread holds the received bytes that no answered request has consumed.
	unread         []byte
	idleDeadlineAt time.Time
	parsed         httpwire.Request
	request        request
}

func (s *server) serveConnection(socket *clientSocket) {
	c := &connection{server: s, socket: socket, responseWriter: newResponseWriter(socket, s.gateway.config.TLS, &s.gateway.memory), unread: make([]byte, 0, readBufferSize)}
	stopInterrupting := context.AfterFunc(s.draining, func() { _ = socket.SetReadDeadline(time.Unix(1, 0)) })
	stopClosing := context.AfterFunc(s.running, func() { _ = socket.Close() })
	needsHandover := c.serveRequests()
	stopInterrupting()
	stopClosing()
	remaining := &replayConnection{Conn: c.stream, unread: c.unread, socket: socket}
	if needsHandover && socket.SetDeadline(time.Time{}) == nil {
		s.handover.offer(remaining)
	} else {
		_ = remaining.Close()
	}
}

// serveRequests returns true at a request that http.Server has to answer or
// refuse, and false when the connection has to be closed.
func (c *connection) serveRequests() (needsHandover bool) {
	g := c.server.gateway
	defer func() {
		if cause := recover(); cause != nil {
			g.logPanic(cause)
		}
	}()
	if c.setReadTimeout(readHeaderTimeout) != nil {
		return false
	}
	if secured, ok := c.stream.(*tls.Conn); ok && secured.HandshakeContext(c.server.draining) != nil {
		return false
	}
	for {
		headerLength, err := c.readHeader()
		if err != nil || !c.parsed.Parse(string(c.unread[:headerLength])) {
			return err == nil
		}
		path := g.trimPathPrefix(c.parsed.Path)
		matched := findRoute(path)
		if matched == nil {
			return true
		}
		c.unread = slices.Delete(c.unread, 0, headerLength)
		c.request = request{exchange: c, ctx: c.server.running, isHead: c.parsed.IsHead, rawQuery: c.parsed.RawQuery, remoteAddress: c.socket.remoteAddress, socket: c.socket}
		c.socket.markBusy()
		c.beginResponse(time.Now(), c.request.isHead)
		g.dispatch(matched, &c.request, path)
		if !c.finishResponse() || c.server.draining.Err() != nil {
			return false
		}
		c.socket.markIdle()
		if time.Since(c.idleDeadlineAt) > idleTimeout/deadlineSlackDivisor {
			c.idleDeadlineAt = time.Now()
			if c.setReadTimeout(idleTimeout) != nil {
				return false
			}
		}
	}
}

func (g *Gateway) logPanic(cause any) {
	g.config.Logger.Error("panic in a request", "cause", cause, "stack", string(debug.Stack()))
}

// setReadTimeout fails if the server is draining, whose deadline it may have replaced.
func (c *connection) setReadTimeout(timeout time.Duration) error {
	return errors.Join(c.stream.SetReadDeadline(time.Now().Add(timeout)), c.server.draining.Err())
}

// readHeader reads until c.unread starts with a whole header, and returns its length.
// The length is 0 for bytes that cannot begin a simple request.
func (c *connection) readHeader() (length int, err error) {
	for {
		if len(c.unread) > 0 {
			isRead := c.unread[0] == 'G' || c.unread[0] == 'H'
			length = httpwire.FindHeaderEnd(c.unread)
			if length > 0 || !isRead || len(c.unread) >= maxSimpleHeaderBytes {
				return length, nil
			}
			// The header's timeout starts once, when its first part turns out to be incomplete.
			if !c.idleDeadlineAt.IsZero() {
				c.idleDeadlineAt, err = (time.Time{}), c.setReadTimeout(readHeaderTimeout)
				if err != nil {
					return 0, err
				}
			}
			c.unread = slices.Grow(c.unread, readBufferSize)
		}
		count, err := c.stream.Read(c.unread[len(c.unread):cap(c.unread)])
		c.unread = c.unread[:len(c.unread)+count]
		if count == 0 && err != nil {
			return 0, err
		}
	}
}

func (c *connection) requestHeader(name string) string { return c.parsed.Get(name) }
