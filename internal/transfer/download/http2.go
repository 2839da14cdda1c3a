package download

import (
	"context"
	"net/http"
	"strings"
)

func newHTTP2Transport(pool *connectionPool) *http.Transport {
	transport := &http.Transport{
		DialContext: pool.dialer, TLSClientConfig: pool.tlsConfig.Clone(), DisableCompression: true, Protocols: new(http.Protocols),
		HTTP2:           &http.HTTP2Config{MaxReadFrameSize: PieceSize, MaxReceiveBufferPerStream: 2 * PieceSize},
		MaxConnsPerHost: 1, ResponseHeaderTimeout: pool.stallTimeout,
	}
	transport.TLSClientConfig.NextProtos = []string{"h2"}
	transport.Protocols.SetHTTP2(true)
	return transport
}

// getOverHTTP2 is get over the one connection to the mirror. It has no stall timeout for the body.
func (p *connectionPool) getOverHTTP2(ctx context.Context, baseURL string, query outgoingRequest, consume consumer) error {
	route, _, _ := strings.Cut(string(query.appendRequest(nil, &endpoint{requestSuffix: " "})), " ")
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+route, http.NoBody)
	if err != nil {
		return err
	}
	response, err := p.http2.RoundTrip(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	header := responseHeader{status: response.StatusCode, contentLength: response.ContentLength}
	header.parseFields(response.Header.Get)
	return consume(header, response.Body)
}
