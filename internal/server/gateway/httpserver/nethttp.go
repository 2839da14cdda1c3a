package httpserver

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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
)

// ServeHTTP serves Config.Routes, and passes other requests to Config.Fallback.
func (s *Server) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	defer func() { // net/http would log the panic among its debug messages.
		if cause := recover(); cause != nil {
			if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
				s.logPanic(cause)
			}
			panic(http.ErrAbortHandler)
		}
	}()
	socket, _ := httpRequest.Context().Value(socketKey{}).(*limits.Socket)
	if isRead := httpRequest.Method == http.MethodGet || httpRequest.Method == http.MethodHead; isRead && socket != nil && socket.DetectsDisconnect() {
		// The context of net/http also ends when the client only shuts down its sending side.
		httpRequest = httpRequest.WithContext(socket.Context())
	}
	remoteAddress, err := netip.ParseAddrPort(httpRequest.RemoteAddr)
	path := s.trimPathPrefix(httpRequest.URL.Path)
	r := &Request{
		exchange:      &netHTTPExchange{writer: writer, request: httpRequest, memory: s.config.Memory},
		server:        s,
		Context:       httpRequest.Context(),
		IsHead:        httpRequest.Method == http.MethodHead,
		Path:          path,
		RawQuery:      httpRequest.URL.RawQuery,
		remoteAddress: remoteAddress,
		Socket:        socket,
	}
	if err == nil {
		httpRequest.RemoteAddr = r.FindClientAddress().String()
	}
	r.identifyClient()
	matched := s.findRoute(path)
	if matched == nil {
		matched = s.config.FindOtherRoute(r)
	}
	if matched != nil && (httpRequest.Method == http.MethodGet || r.IsHead) {
		r.dispatch(matched)
		return
	}
	r.allowOtherOrigins()
	switch {
	case httpRequest.Method == http.MethodOptions:
		r.answerPreflight()
	case path != "" && path == s.pathPrefix:
		r.RedirectToDirectory(path, "")
	case matched == nil:
		s.serveFallback(r, writer, httpRequest)
	default:
		r.AddHeader("Allow", "GET, HEAD, OPTIONS")
		r.writeError(NewStatusError(http.StatusMethodNotAllowed, "method %q is not allowed: use GET or HEAD", httpRequest.Method))
	}
}

// serveFallback paces the responses of Config.Fallback.
func (s *Server) serveFallback(r *Request, writer http.ResponseWriter, httpRequest *http.Request) {
	if write, isAdmitted := admittedRoutes[r.Path]; isAdmitted && httpRequest.Method == http.MethodPost {
		writer = &admittedResponseWriter{writer, pacedExchange{exchange: r.exchange, ctx: r.Context, limiter: s.config.Bandwidth, write: write}}
	} else {
		r.startPacing()
		if err := r.admitMetadata(); err != nil {
			r.writeError(err)
			return
		}
		paced := &pacedResponseWriter{ResponseWriter: writer, request: r}
		defer paced.finish()
		writer = paced
	}
	if r.Socket != nil && (r.Path == protocol.UploadRoute || r.Path == protocol.RelayRoute) {
		httpRequest = httpRequest.WithContext(inbound.WithAdmissionHook(r.Context, r.Socket.MarkStreaming))
	}
	if r.Path != httpRequest.URL.Path {
		http.StripPrefix(s.pathPrefix, s.config.Fallback).ServeHTTP(writer, httpRequest)
		return
	}
	s.config.Fallback.ServeHTTP(writer, httpRequest)
}

// socketKey is the context key of a request's *clientSocket.
type socketKey struct{}

// attachSocket makes the requests of connection end when it is closed, which net/http notices only after their bodies.
func attachSocket(_ context.Context, connection net.Conn) context.Context {
	socket := connection.(*replayConnection).socket
	return context.WithValue(socket.Context(), socketKey{}, socket)
}

func trackConnectionState(connection net.Conn, state http.ConnState) {
	switch socket := connection.(*replayConnection).socket; state {
	case http.StateActive:
		socket.MarkBusy()
	case http.StateIdle:
		socket.MarkIdle()
	default:
	}
}

// netHTTPExchange is the exchange of a net/http server.
type netHTTPExchange struct {
	writer  http.ResponseWriter
	request *http.Request
	memory  *bandwidth.Memory
}

func (e *netHTTPExchange) GetHeader(name string) string {
	return strings.Join(e.request.Header[name], ", ")
}

func (*netHTTPExchange) GetDate() time.Time { return time.Now() }

func (e *netHTTPExchange) AddHeader(name, value string) { e.writer.Header().Add(name, value) }

func (e *netHTTPExchange) WriteHeader(status int, contentLength int64) {
	if contentLength >= 0 {
		e.writer.Header().Set("Content-Length", strconv.FormatInt(contentLength, 10))
	}
	e.writer.WriteHeader(status)
}

func (e *netHTTPExchange) Write(data []byte) (int, error) {
	e.extendWriteDeadline()
	return e.writer.Write(data)
}

func (e *netHTTPExchange) WriteFile(file *os.File, offset, length int64) error {
	return copyFile(e, e.memory, file, offset, length)
}

func (e *netHTTPExchange) BufferBody(data []byte) {
	_, _ = e.Write(data) // The write that follows fails too.
}

func (e *netHTTPExchange) Flush() {
	_ = http.NewResponseController(e.writer).Flush() // The write that follows fails too.
}

func (e *netHTTPExchange) extendWriteDeadline() {
	// Only a ResponseWriter that is not a connection lacks deadlines.
	_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}
