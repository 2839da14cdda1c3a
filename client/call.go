package client

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// callTimeout bounds one metadata request, its body included.
const callTimeout = 30 * time.Second

var errCallTimeout = fmt.Errorf("no complete answer within timeout=%v", callTimeout)

func newHTTPClient(options Options) *http.Client {
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: options.DialContext, TLSClientConfig: options.TLS, DisableCompression: true,
			MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: 16 << 10,
		},
	}
}

// callServer sends one request that is safe to repeat, and returns a body of at most maxBytes.
// A status other than 200 is a *download.StatusError. The error does not name the server.
func (c *Client) callServer(ctx context.Context, baseURL, method, route string, body []byte, maxBytes int64) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, callTimeout, errCallTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, baseURL+route, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if len(body) > 0 {
		request.Header.Set("Content-Type", protocol.ContentType)
		request.Header["Idempotency-Key"] = nil // Not sent; lets net/http retry on a closed idle connection.
	}
	response, err := c.httpClient.Do(request)
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		return nil, urlError.Err
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return download.ReadResponse(response, maxBytes)
}

// callQuery sends an encoded query and returns the encoded answer. A small one travels over the
// downloader's connections, on the calling goroutine: net/http would wake three more.
func (c *Client) callQuery(ctx context.Context, target *server, query []byte, plan *relayPlan) (answer []byte, relay *download.Relay, err error) {
	if len(query) > protocol.MaxSmallQueryBytes {
		answer, err = c.callTarget(ctx, target, http.MethodPost, protocol.QueryRoute+"?"+protocol.RoutingParameter, query, protocol.MaxAnswerBytes)
		return answer, nil, err
	}
	route := protocol.SmallQueryRoute + base64.RawURLEncoding.EncodeToString(query) + "?"
	if plan != nil && c.mayRelay(target.call.Mirror) {
		return target.call.GetWithRelay(ctx, plan.lifetime, route+protocol.FormatRelayParameters(maxRelayFetchBytes), protocol.MaxAnswerBytes)
	}
	answer, err = target.call.Get(ctx, route+protocol.RoutingParameter, protocol.MaxAnswerBytes)
	return answer, nil, err
}

// callTarget is callServer for a request that the scheduler has chosen.
func (c *Client) callTarget(ctx context.Context, target *server, method, route string, body []byte, maxBytes int64) ([]byte, error) {
	return c.callServer(target.call.TraceHTTP(ctx), target.url, method, route, body, maxBytes)
}
