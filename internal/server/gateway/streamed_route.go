package gateway

import (
	"net/http"
	"net/url"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
)

// newStreamedRoute serves the GETs under prefix from handler. Unlike Config.Fallback, its responses are not held in memory.
func newStreamedRoute(prefix string, handler http.Handler) httpserver.Route {
	return httpserver.Route{Prefix: prefix, Handle: func(r *httpserver.Request, _ string) error {
		if r.IsHead {
			return httpserver.NewStatusError(http.StatusMethodNotAllowed, "method \"HEAD\" is not allowed: use GET")
		}
		response := &streamedResponse{request: r, header: http.Header{}, status: http.StatusOK}
		request := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: r.Path, RawQuery: r.RawQuery}, Header: http.Header{}, Body: http.NoBody}
		handler.ServeHTTP(response, request.WithContext(r.Context))
		_, _ = response.Write(nil) // The server closes a broken connection.
		return nil
	}}
}

// streamedResponse is an [http.ResponseWriter]. Without a Content-Length, the first write is the whole body.
type streamedResponse struct {
	request  *httpserver.Request
	header   http.Header
	status   int
	hasBegun bool
}

func (s *streamedResponse) Header() http.Header    { return s.header }
func (s *streamedResponse) WriteHeader(status int) { s.status = status }

func (s *streamedResponse) Write(data []byte) (int, error) {
	if !s.hasBegun {
		contentLength, err := strconv.ParseInt(s.header.Get("Content-Length"), 10, 64)
		if err != nil {
			contentLength = int64(len(data))
		}
		s.header.Del("Content-Length")
		for name, values := range s.header {
			s.request.AddHeader(name, values[0])
		}
		s.hasBegun = true
		s.request.WriteHeader(s.status, contentLength)
	}
	if len(data) == 0 {
		return 0, nil
	}
	return s.request.Write(data)
}
