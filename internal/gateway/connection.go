package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	readBufferSize = 1 << 10
	// maxSimpleHeaderBytes is the size above which a request goes to http.Server.
	maxSimpleHeaderBytes = 8 << 10
	// A deadline is renewed only when this fraction of its timeout has passed,
	// because a change to a timer can wake another thread.
	deadlineSlackDivisor = 4
)

var errHeaderNotSimple = errors.New("the request header exceeds maxSimpleHeaderBytes")

// connection serves the simple requests of one client: HTTP/1.1 reads of the
// gateway's routes, with no body. It is the exchange of each. net/http parses
// every request, here and after a handover, so both agree on where one ends.
type connection struct {
	responseWriter
	server *server
	reader *bufio.Reader
	// received holds every byte read since the start of the current request.
	received       []byte
	readError      error
	idleDeadlineAt time.Time
	header         http.Header
	request        request
}

func (s *server) serveConnection(socket net.Conn) {
	c := &connection{server: s, responseWriter: newResponseWriter(socket, s.gateway.config.TLS)}
	c.reader = bufio.NewReaderSize(c, readBufferSize)
	stopInterrupting := context.AfterFunc(s.draining, func() { _ = socket.SetReadDeadline(time.Unix(1, 0)) })
	stopClosing := context.AfterFunc(s.running, func() { _ = socket.Close() })
	needsHandover := c.serveRequests()
	stopInterrupting()
	stopClosing()
	remaining := &replayConnection{Conn: c.stream, unread: c.received, onClose: sync.OnceFunc(func() { s.connectionCount.Add(-1) })}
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
			g.config.Logger.Error("panic in a request", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	if c.setReadTimeout(readHeaderTimeout) != nil {
		return false
	}
	if secured, ok := c.stream.(*tls.Conn); ok && secured.HandshakeContext(c.server.draining) != nil {
		return false
	}
	for {
		parsed, err := http.ReadRequest(c.reader)
		if err != nil || !isSimple(parsed) {
			return c.readError == nil
		}
		path := g.trimPathPrefix(parsed.URL.Path)
		matched := findRoute(path)
		if matched == nil {
			return true
		}
		c.received, c.header = slices.Delete(c.received, 0, len(c.received)-c.reader.Buffered()), parsed.Header
		c.request = request{exchange: c, ctx: c.server.running, isHead: parsed.Method == http.MethodHead, rawQuery: parsed.URL.RawQuery}
		c.beginResponse(time.Now(), c.request.isHead)
		g.dispatch(matched, &c.request, path)
		if !c.finishResponse() || c.server.draining.Err() != nil {
			return false
		}
		if now := time.Now(); now.Sub(c.idleDeadlineAt) > idleTimeout/deadlineSlackDivisor {
			if c.idleDeadlineAt = now; c.setReadTimeout(idleTimeout) != nil {
				return false
			}
		}
	}
}

func isSimple(request *http.Request) bool {
	// http.ReadRequest accepts a space in a field name, and leaves the refusal to http.Server.
	for name := range request.Header {
		if strings.Contains(name, " ") {
			return false
		}
	}
	return (request.Method == http.MethodGet || request.Method == http.MethodHead) && request.Proto == "HTTP/1.1" &&
		request.Body == http.NoBody && !request.Close && request.Host != "" && request.Header["Expect"] == nil
}

// setReadTimeout fails if the server is draining, whose deadline it may have replaced.
func (c *connection) setReadTimeout(timeout time.Duration) error {
	return errors.Join(c.stream.SetReadDeadline(time.Now().Add(timeout)), c.server.draining.Err())
}

// Read supplies the parser, and keeps the bytes for a handover.
func (c *connection) Read(data []byte) (count int, err error) {
	if len(c.received) > maxSimpleHeaderBytes {
		return 0, errHeaderNotSimple
	}
	// The header's timeout starts once, when its first part turns out to be incomplete.
	if len(c.received) > 0 && !c.idleDeadlineAt.IsZero() && c.readError == nil {
		c.idleDeadlineAt, c.readError = time.Time{}, c.setReadTimeout(readHeaderTimeout)
	}
	if c.readError == nil {
		count, c.readError = c.stream.Read(data)
		c.received = append(c.received, data[:count]...)
	}
	return count, c.readError
}

func (c *connection) requestHeader(name string) string { return strings.Join(c.header[name], ", ") }
