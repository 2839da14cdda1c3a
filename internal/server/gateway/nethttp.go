package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
)

// ServeHTTP serves the gateway's routes and passes the others to Config.Fallback.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	defer func() { // net/http would log the panic among its debug messages.
		if cause := recover(); cause != nil {
			if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
				g.logPanic(cause)
			}
			panic(http.ErrAbortHandler)
		}
	}()
	remoteAddress, err := netip.ParseAddrPort(httpRequest.RemoteAddr)
	path := g.trimPathPrefix(httpRequest.URL.Path)
	r := &request{
		exchange:      &netHTTPExchange{writer: writer, request: httpRequest, memory: &g.memory},
		ctx:           httpRequest.Context(),
		isHead:        httpRequest.Method == http.MethodHead,
		rawQuery:      httpRequest.URL.RawQuery,
		remoteAddress: remoteAddress,
	}
	r.socket, _ = r.ctx.Value(socketKey{}).(*clientSocket)
	if err == nil {
		httpRequest.RemoteAddr = g.findClientAddress(r).String()
	}
	matched := findRoute(path)
	if r.clientTraits = identifyClient(r.exchange); matched == nil && r.isS3Client {
		matched = &s3ServiceRoute
	}
	if matched != nil && (httpRequest.Method == http.MethodGet || r.isHead) {
		g.dispatch(matched, r, path)
		return
	}
	r.allowOtherOrigins()
	switch {
	case httpRequest.Method == http.MethodOptions:
		r.answerPreflight()
	case path != "" && path == g.pathPrefix:
		r.redirectToDirectory(path)
	case matched == nil:
		g.serveFallback(r, path, writer, httpRequest)
	default:
		r.addHeader("Allow", "GET, HEAD, OPTIONS")
		g.writeError(r, newStatusError(http.StatusMethodNotAllowed, "method %q is not allowed: use GET or HEAD", httpRequest.Method))
	}
}

// serveFallback paces the responses of Config.Fallback.
func (g *Gateway) serveFallback(r *request, path string, writer http.ResponseWriter, httpRequest *http.Request) {
	if class, isAdmitted := admittedRouteClasses[path]; isAdmitted && httpRequest.Method == http.MethodPost {
		writer = &admittedResponseWriter{writer, pacedExchange{exchange: r.exchange, ctx: r.ctx, limiter: g.config.Bandwidth, writeClass: class}}
	} else {
		g.startPacing(r, path)
		if err := g.admitMetadata(r); err != nil {
			g.writeError(r, err)
			return
		}
		paced := &pacedResponseWriter{ResponseWriter: writer, gateway: g, request: r}
		defer paced.finish()
		writer = paced
	}
	if r.socket != nil && path == protocol.UploadRoute {
		httpRequest = httpRequest.WithContext(inbound.WithAdmissionHook(r.ctx, r.socket.markStreaming))
	}
	if path != httpRequest.URL.Path {
		http.StripPrefix(g.pathPrefix, g.config.Fallback).ServeHTTP(writer, httpRequest)
		return
	}
	g.config.Fallback.ServeHTTP(writer, httpRequest)
}

// socketKey is the context key of a request's *clientSocket.
type socketKey struct{}

func attachSocket(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, connection.(*replayConnection).socket)
}

func trackConnectionState(connection net.Conn, state http.ConnState) {
	switch socket := connection.(*replayConnection).socket; state {
	case http.StateActive:
		socket.markBusy()
	case http.StateIdle:
		socket.markIdle()
	default:
	}
}

// netHTTPExchange is the exchange of a net/http server.
type netHTTPExchange struct {
	writer  http.ResponseWriter
	request *http.Request
	memory  *bandwidth.Memory
}

func (e *netHTTPExchange) requestHeader(name string) string {
	return strings.Join(e.request.Header[name], ", ")
}

func (*netHTTPExchange) getDate() time.Time { return time.Now() }

func (e *netHTTPExchange) addHeader(name, value string) { e.writer.Header().Add(name, value) }

func (e *netHTTPExchange) writeHeader(status int, contentLength int64) {
	if contentLength >= 0 {
		e.writer.Header().Set("Content-Length", strconv.FormatInt(contentLength, 10))
	}
	e.writer.WriteHeader(status)
}

func (e *netHTTPExchange) Write(data []byte) (int, error) {
	e.extendWriteDeadline()
	return e.writer.Write(data)
}

func (e *netHTTPExchange) writeFile(file *os.File, offset, length int64) error {
	return copyFile(e, e.memory, file, offset, length)
}

func (e *netHTTPExchange) bufferBody(data []byte) {
	_, _ = e.Write(data) // The write that follows fails too.
}

func (e *netHTTPExchange) flush() {
	_ = http.NewResponseController(e.writer).Flush() // The write that follows fails too.
}

func (e *netHTTPExchange) extendWriteDeadline() {
	// Only a ResponseWriter that is not a connection lacks deadlines.
	_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}
