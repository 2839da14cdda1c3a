package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

const (
	initialReadBufferSize = 1 << 10
	// maxSimpleHeaderBytes is the size above which net/http parses a request.
	maxSimpleHeaderBytes = 8 << 10
	// deadlineSlack is how much of a timeout may pass before its deadline is
	// renewed. Renewing it for every request would cost two timer updates.
	deadlineSlack = time.Second
)

// connection serves the simple requests of one client. It is the exchange of each.
type connection struct {
	responseWriter
	simpleRequest
	server *server
	// unread holds received bytes that no answered request has consumed.
	unread         []byte
	idleDeadlineAt time.Time
	request        request
}

func (s *server) serveConnection(socket net.Conn) {
	c := &connection{server: s, unread: make([]byte, 0, initialReadBufferSize)}
	c.responseWriter = newResponseWriter(socket, s.gateway.config.TLS)
	stopInterrupting := context.AfterFunc(s.draining, func() { _ = socket.SetReadDeadline(time.Unix(1, 0)) })
	stopClosing := context.AfterFunc(s.running, func() { _ = socket.Close() })
	needsHandover := c.serveRequests()
	stopInterrupting()
	stopClosing()
	remaining := &replayConnection{Conn: c.stream, unread: c.unread, onClose: sync.OnceFunc(func() { s.connectionCount.Add(-1) })}
	if needsHandover && socket.SetDeadline(time.Time{}) == nil {
		s.handover.offer(remaining)
	} else {
		_ = remaining.Close()
	}
}

// serveRequests returns true at a request that net/http has to answer, and false
// when the connection has to be closed.
func (c *connection) serveRequests() (needsHandover bool) {
	g := c.server.gateway
	defer func() {
		if cause := recover(); cause != nil {
			g.config.Logger.Error("panic in a request", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	if !c.setReadTimeout(readHeaderTimeout) {
		return false
	}
	if secured, ok := c.stream.(*tls.Conn); ok && secured.HandshakeContext(c.server.draining) != nil {
		return false
	}
	for {
		headerLength, ok := c.readHeader()
		if !ok {
			return false
		}
		if !c.simpleRequest.parse(string(c.unread[:headerLength])) {
			return true
		}
		path := g.trimPathPrefix(c.path)
		matched := findRoute(path)
		if matched == nil {
			return true
		}
		c.unread = slices.Delete(c.unread, 0, headerLength)
		now := time.Now()
		c.beginResponse(now, c.isHead)
		c.request = request{exchange: c, ctx: c.server.running, isHead: c.isHead, rawQuery: c.rawQuery}
		g.dispatch(matched, &c.request, path)
		if !c.finishResponse() || c.server.draining.Err() != nil {
			return false
		}
		if now = time.Now(); now.Sub(c.idleDeadlineAt) > deadlineSlack {
			if c.idleDeadlineAt = now; !c.setReadTimeout(idleTimeout) {
				return false
			}
		}
	}
}

// setReadTimeout returns false if the server is draining, whose deadline it may have replaced.
func (c *connection) setReadTimeout(timeout time.Duration) bool {
	return c.stream.SetReadDeadline(time.Now().Add(timeout)) == nil && c.server.draining.Err() == nil
}

// readHeader reads until unread starts with a request header, and returns its
// length. The length is 0 for a header that cannot be simple.
func (c *connection) readHeader() (length int, ok bool) {
	for {
		if index := bytes.Index(c.unread, []byte("\r\n\r\n")); index >= 0 {
			return index + 4, true
		}
		if len(c.unread) > 0 {
			startsRead := c.unread[0] == 'G' || c.unread[0] == 'H'
			hasBareLineFeed := bytes.Count(c.unread, []byte("\n")) != bytes.Count(c.unread, []byte("\r\n"))
			if !startsRead || hasBareLineFeed || len(c.unread) >= maxSimpleHeaderBytes {
				return 0, true
			}
			// The timeout starts once, with the first part of the header.
			if !c.idleDeadlineAt.IsZero() {
				if c.idleDeadlineAt = (time.Time{}); !c.setReadTimeout(readHeaderTimeout) {
					return 0, false
				}
			}
			c.unread = slices.Grow(c.unread, initialReadBufferSize)
		}
		count, err := c.stream.Read(c.unread[len(c.unread):cap(c.unread)])
		if c.unread = c.unread[:len(c.unread)+count]; count == 0 && err != nil {
			return 0, false
		}
	}
}
