package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	// maxHeaderBytes is above the longest path with every byte percent-encoded.
	maxHeaderBytes    = 32 << 10
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	// writeTimeout bounds each write, which is at most one span.
	writeTimeout    = 10 * time.Minute
	shutdownTimeout = 3 * time.Second
)

// Serve answers requests on listener until ctx ends, then gives requests in
// progress 3 s to finish. It closes listener.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	defer g.copies.clear()
	defer g.openObjects.clear()
	if g.config.TLS != nil {
		listener = tls.NewListener(listener, g.config.TLS)
	}
	server := &http.Server{
		Handler:           g,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(g.config.Logger.Handler(), slog.LevelDebug),
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		_ = server.Close()
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		_ = server.Close()
	}
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// ServeHTTP serves the gateway's routes and passes the others to Config.Fallback.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	path := g.trimPathPrefix(httpRequest.URL.Path)
	r := &request{
		exchange: &netHTTPExchange{writer: writer, request: httpRequest},
		ctx:      httpRequest.Context(),
		isHead:   httpRequest.Method == http.MethodHead,
		rawQuery: httpRequest.URL.RawQuery,
	}
	switch matched := findRoute(path); {
	case path == "/files" || path != "" && path == g.pathPrefix:
		r.redirectToDirectory(path)
	case matched == nil && path != httpRequest.URL.Path:
		http.StripPrefix(g.pathPrefix, g.config.Fallback).ServeHTTP(writer, httpRequest)
	case matched == nil:
		g.config.Fallback.ServeHTTP(writer, httpRequest)
	case httpRequest.Method != http.MethodGet && !r.isHead:
		r.addHeader("Allow", "GET, HEAD")
		g.writeError(r, newStatusError(http.StatusMethodNotAllowed, "method %q is not allowed: use GET or HEAD", httpRequest.Method))
	default:
		g.dispatch(matched, r, path)
	}
}

// netHTTPExchange is the exchange of a net/http server.
type netHTTPExchange struct {
	writer  http.ResponseWriter
	request *http.Request
}

func (e *netHTTPExchange) requestHeader(name string) string {
	return strings.Join(e.request.Header[name], ", ")
}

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
	return copyFile(e, file, offset, length)
}

func (e *netHTTPExchange) bufferBody(data []byte) {
	_, _ = e.Write(data) // The write that follows fails too.
}

func (e *netHTTPExchange) extendWriteDeadline() {
	// Only a ResponseWriter that is not a connection lacks deadlines.
	_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}
