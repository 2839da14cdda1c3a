package gateway

import (
	"context"
	"net"
	"net/url"
	"os"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"
)

const (
	idleTimeout     = 2 * time.Minute
	writeTimeout    = 10 * time.Minute
	shutdownTimeout = 3 * time.Second
	deadlineSlack   = time.Second
)

// Serve answers requests on listener with fasthttp until ctx ends.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	defer g.copies.clear()
	defer g.openObjects.clear()
	fallback := fasthttpadaptor.NewFastHTTPHandler(g)
	server := &fasthttp.Server{
		IdleTimeout: idleTimeout, NoDefaultServerHeader: true, StreamRequestBody: true, MaxRequestBodySize: 1 << 30,
		ReadBufferSize: 16 << 10, WriteBufferSize: 2 * maxCoalescedBytes,
		Handler: func(call *fasthttp.RequestCtx) {
			path, err := url.PathUnescape(string(call.URI().PathOriginal()))
			path = g.trimPathPrefix(path)
			matched := findRoute(path)
			if err != nil || matched == nil || !call.IsGet() && !call.IsHead() {
				fallback(call)
				return
			}
			e := &fastExchange{call: call, connection: call.Conn().(*fastConnection)}
			g.dispatch(matched, &request{exchange: e, ctx: ctx, isHead: call.IsHead(), rawQuery: string(call.URI().QueryString())}, path)
			if e.isDirect && !e.connection.writer.finishResponse() || !e.isDirect && !call.IsHead() && e.remainingBytes > 0 {
				_ = e.connection.Close()
			}
			e.connection.discardsWrite = e.isDirect
		},
	}
	context.AfterFunc(ctx, func() {
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		_ = server.ShutdownWithContext(shutdownContext)
		_ = listener.Close()
	})
	return server.Serve(fastListener{listener, g})
}

type fastListener struct {
	net.Listener
	gateway *Gateway
}

func (l fastListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	writer := newResponseWriter(socket, l.gateway.config.TLS)
	return &fastConnection{Conn: writer.stream, writer: writer}, nil
}

// fastConnection drops fasthttp's own response after one that was sent directly.
type fastConnection struct {
	net.Conn
	writer        responseWriter
	discardsWrite bool
}

func (c *fastConnection) Write(data []byte) (int, error) {
	if c.discardsWrite {
		c.discardsWrite = false
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// fastExchange buffers a small body in fasthttp's response. fasthttp pulls a large
// body after the handler has returned, and cannot send from a shared descriptor,
// so a large one goes directly to the socket.
type fastExchange struct {
	call           *fasthttp.RequestCtx
	connection     *fastConnection
	isDirect       bool
	remainingBytes int64
}

func (e *fastExchange) requestHeader(name string) (joined string) {
	separator := ""
	for _, value := range e.call.Request.Header.PeekAll(name) {
		joined, separator = joined+separator+string(value), ", "
	}
	return joined
}

func (e *fastExchange) addHeader(name, value string) { e.call.Response.Header.Add(name, value) }

func (e *fastExchange) writeHeader(status int, contentLength int64) {
	e.call.SetStatusCode(status)
	e.call.Response.Header.SetContentLength(int(max(contentLength, 0)))
	e.remainingBytes = contentLength
	if e.isDirect = contentLength > maxCoalescedBytes && !e.call.IsHead(); e.isDirect {
		writer := &e.connection.writer
		writer.beginResponse(e.call.Time(), false)
		writer.pending, writer.remainingBytes = e.call.Response.Header.AppendBytes(writer.pending[:0]), contentLength
		e.call.Response.Header.SetContentLength(0)
	}
}

func (e *fastExchange) bufferBody(data []byte) {
	if e.isDirect {
		e.connection.writer.bufferBody(data)
	} else {
		_, _ = e.Write(data)
	}
}

func (e *fastExchange) Write(data []byte) (int, error) {
	if e.isDirect {
		return e.connection.writer.Write(data)
	}
	e.remainingBytes -= int64(len(data))
	return e.call.Write(data)
}

func (e *fastExchange) writeFile(file *os.File, offset, length int64) error {
	if e.isDirect {
		return e.connection.writer.writeFile(file, offset, length)
	}
	return copyFile(e, file, offset, length)
}
