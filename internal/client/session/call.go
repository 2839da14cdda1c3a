package session

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// CallTimeout bounds one metadata request. It starts again with each callProgressBytes of the answer.
	CallTimeout       = 30 * time.Second
	callProgressBytes = 64 << 10
)

// ErrCallTimeout ends a request that exceeds [CallTimeout].
var ErrCallTimeout = fmt.Errorf("no complete answer within timeout=%v: %w", CallTimeout, os.ErrDeadlineExceeded)

// newHTTPClient takes no guard for a host that the user has named.
func newHTTPClient(options model.Options, guard *dialguard.Guard) *http.Client {
	findProxy := http.ProxyFromEnvironment
	if options.DialContext == nil && guard != nil {
		options.DialContext, findProxy = guard.WrapDialer(net.Dialer{}), guard.FindProxy
	}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy: findProxy, DialContext: options.DialContext, TLSClientConfig: options.TLS, DisableCompression: true,
			MaxIdleConns: descriptors.GetBudget().IdleConnectionCount, MaxIdleConnsPerHost: 16,
			IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: 16 << 10,
		},
	}
}

// CallServer sends one request that is safe to repeat, and returns a body of at most maxBytes.
// A status other than 200 is a *download.StatusError. The error does not name the server.
func (c *Client) CallServer(ctx context.Context, baseURL, method, route string, body []byte, maxBytes int64) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(CallTimeout, func() { cancel(ErrCallTimeout) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, method, baseURL+route, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if len(body) > 0 {
		request.Header.Set("Content-Type", protocol.ContentType)
		request.Header["Idempotency-Key"] = nil // Not sent; lets net/http retry on a closed idle connection.
	}
	response, err := c.HTTPClient.Do(request)
	if errors.Is(err, ErrCallTimeout) {
		c.HTTPClient.CloseIdleConnections() // After a change of the local address, all of them are dead.
	}
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		return nil, urlError.Err
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	response.Body = &timedBody{ReadCloser: response.Body, timer: timer}
	return download.ReadResponse(response, maxBytes)
}

// timedBody restarts timer after each callProgressBytes.
type timedBody struct {
	io.ReadCloser
	timer     *time.Timer
	byteCount int
}

func (b *timedBody) Read(data []byte) (int, error) {
	count, err := b.ReadCloser.Read(data)
	if b.byteCount += count; b.byteCount >= callProgressBytes {
		b.byteCount = 0
		b.timer.Reset(CallTimeout)
	}
	return count, err
}

// callQuery sends an encoded query and returns the encoded answer. A small one travels over the
// downloader's connections, on the calling goroutine: net/http would wake three more. A target without a URL is the site cache.
func (c *Client) callQuery(ctx context.Context, target *Server, query []byte, pending *PendingQuery) (answer []byte, relay *download.Relay, err error) {
	parameters, maxBytes := protocol.RoutingParameter, pending.query.GetMaxAnswerBytes()
	if pending.Nonce != nil {
		parameters = protocol.FormatNonceParameters(*pending.Nonce)
	}
	if target.URL == "" {
		answer, err = c.Site.SendQuery(ctx, query, maxBytes)
		return answer, nil, err
	}
	if len(query) > protocol.MaxSmallQueryBytes {
		answer, err = c.CallTarget(ctx, target, http.MethodPost, protocol.QueryRoute+"?"+parameters, query, maxBytes)
		return answer, nil, err
	}
	route := protocol.SmallQueryRoute + base64.RawURLEncoding.EncodeToString(query) + "?"
	if c.mayRelay(pending.Plan, target.Call.Mirror) {
		return target.Call.GetWithRelay(ctx, pending.Plan.relayLifetime, route+protocol.FormatRelayParameters(selectRelayFetchBytes(c)), maxBytes)
	}
	answer, err = target.Call.Get(ctx, route+parameters, maxBytes)
	return answer, nil, err
}

// CallTarget is CallServer for a request that the scheduler has chosen.
func (c *Client) CallTarget(ctx context.Context, target *Server, method, route string, body []byte, maxBytes int64) ([]byte, error) {
	return c.CallServer(target.Call.TraceHTTP(ctx), target.URL, method, route, body, maxBytes)
}
