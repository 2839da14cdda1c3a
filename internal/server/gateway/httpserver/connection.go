package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime/debug"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
)

const (
	readBufferSize = 1 << 10
	// maxSimpleHeaderBytes is the size from which a request goes to http.Server.
	maxSimpleHeaderBytes = 8 << 10
	// A deadline is renewed only when this fraction of its timeout has passed,
	// because a change to a timer can wake another thread.
	deadlineSlackDivisor = 4
	// tlsApplicationDataType is the first byte of each TLS record that has part of a response.
	tlsApplicationDataType = 23
)

// connection serves the simple requests of one client: those that httpwire accepts,
// for one of Config.Routes. It is the exchange of each.
type connection struct {
	responseWriter
	server *listenerServer
	socket *limits.Socket
	// unread holds the received bytes that no answered request has consumed.
	unread         []byte
	idleDeadlineAt time.Time
	parsed         httpwire.Request
	request        Request
}

func (l *listenerServer) serveConnection(socket *limits.Socket) {
	if socket.ResponseFirstByte = 'H'; l.config.TLS != nil {
		socket.ResponseFirstByte = tlsApplicationDataType
	}
	c := &connection{server: l, socket: socket, responseWriter: newResponseWriter(socket, l.config.TLS, l.config.Memory), unread: make([]byte, 0, readBufferSize)}
	stopInterrupting := context.AfterFunc(l.draining, func() { _ = socket.SetReadDeadline(time.Unix(1, 0)) })
	stopClosing := context.AfterFunc(l.running, func() { _ = socket.Close() })
	needsHandover := c.serveRequests()
	stopInterrupting()
	stopClosing()
	remaining := &replayConnection{Conn: c.stream, unread: c.unread, socket: socket}
	if needsHandover && socket.SetDeadline(time.Time{}) == nil {
		l.handover.offer(remaining)
	} else {
		_ = remaining.Close()
	}
}

// serveRequests returns true at a request that http.Server has to answer or
// refuse, and false when the connection has to be closed.
func (c *connection) serveRequests() (needsHandover bool) {
	s := c.server.Server
	defer func() {
		if cause := recover(); cause != nil {
			s.logPanic(cause)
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
		path := s.trimPathPrefix(c.parsed.Path)
		matched := s.findRoute(path)
		if matched == nil {
			return true
		}
		c.unread = slices.Delete(c.unread, 0, headerLength)
		c.request = Request{exchange: c, server: s, Context: c.socket.Context(), IsHead: c.parsed.IsHead, Path: path, RawQuery: c.parsed.RawQuery, remoteAddress: c.socket.RemoteAddress, Socket: c.socket}
		c.request.identifyClient()
		c.socket.MarkBusy()
		c.beginResponse(time.Now(), c.request.IsHead)
		c.request.dispatch(matched)
		if !c.finishResponse() || c.request.isLast || c.server.draining.Err() != nil {
			return false
		}
		c.socket.MarkIdle()
		if time.Since(c.idleDeadlineAt) > idleTimeout/deadlineSlackDivisor {
			c.idleDeadlineAt = time.Now()
			if c.setReadTimeout(idleTimeout) != nil {
				return false
			}
		}
	}
}

func (s *Server) logPanic(cause any) {
	s.config.Logger.Error("panic in a request", "cause", cause, "stack", string(debug.Stack()))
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

func (c *connection) GetHeader(name string) string { return c.parsed.Get(name) }
