package gateway

import (
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

// ServeHTTP serves the gateway's routes and passes the others to Config.Fallback.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	httpRequest.RemoteAddr = findClientAddress(httpRequest, g.config.TrustedProxies)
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
	return copyFile(e, file, offset, length)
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
