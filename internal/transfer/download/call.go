package download

import (
	"context"
	"io"
)

// routeRequest is a GET of a fixed route.
type routeRequest struct {
	route    string
	maxBytes int64
}

func (r routeRequest) appendRequest(request []byte, target *endpoint) []byte {
	request = append(append(append(request, target.requestPrefix...), r.route...), target.requestSuffix...)
	return append(request, "User-Agent: mirrormesh\r\nAccept-Encoding: identity\r\n\r\n"...)
}

func (r routeRequest) maxBodyLength() int64 { return r.maxBytes }

// Get sends a GET of route, which needs no escaping, over the connections that reads use, and
// passes the response to consume on the calling goroutine. It makes one attempt and verifies
// nothing. contentLength is negative if it is unknown, and body is valid only during the call.
func (d *Downloader) Get(ctx context.Context, baseURL, route string, maxBytes int64, consume func(status int, contentLength int64, body io.Reader) error) error {
	return d.pool.get(ctx, baseURL, routeRequest{route, maxBytes}, func(header responseHeader, body io.Reader) error {
		return consume(header.status, header.contentLength, body)
	})
}
