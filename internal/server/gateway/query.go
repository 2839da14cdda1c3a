package gateway

import (
	"net/http"
	"net/url"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// serveQuery passes a lookup to Config.Fallback without leaving the gateway's own connection loop,
// so that a client sends its lookups and its reads over the same connections.
func (g *Gateway) serveQuery(r *request, encodedQuery string) error {
	forwarded := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: protocol.SmallQueryRoute + encodedQuery, RawQuery: r.rawQuery}, Header: http.Header{}, Body: http.NoBody}
	response := &bufferedResponse{header: http.Header{}, status: http.StatusOK}
	g.config.Fallback.ServeHTTP(response, forwarded.WithContext(r.ctx))
	body, err := r.retainBody(response.body)
	if err != nil {
		return err
	}
	defer body.release()
	response.body = nil
	if response.status == http.StatusOK && body.file == nil && g.relayAfterAnswer(r, body.data) {
		return nil
	}
	delete(response.header, "Content-Length")
	for name, values := range response.header {
		r.addHeader(name, values[0])
	}
	r.writeHeader(response.status, body.length)
	if !r.isHead {
		_ = body.send(r) // The server closes a broken connection.
	}
	return nil
}

// bufferedResponse is an [http.ResponseWriter] that keeps the response.
type bufferedResponse struct {
	header http.Header
	status int
	body   []byte
}

func (b *bufferedResponse) Header() http.Header    { return b.header }
func (b *bufferedResponse) WriteHeader(status int) { b.status = status }

func (b *bufferedResponse) Write(data []byte) (int, error) {
	b.body = append(b.body, data...)
	return len(data), nil
}
