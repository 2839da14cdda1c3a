package client

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// callTimeout bounds one metadata request, its body included.
	callTimeout       = 30 * time.Second
	maxErrorTextBytes = 1 << 10
	// maxPreallocatedBytes bounds the memory that a Content-Length alone can reserve.
	maxPreallocatedBytes = 2 << 20
)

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

// statusError is a response other than 200.
type statusError struct {
	status int
	text   string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP %d: %q", e.status, e.text) }

// callServer sends one request that is safe to repeat, and returns a body of at most maxBytes.
// A status other than 200 is a *statusError. The error does not name the server.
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
	return readResponse(response.StatusCode, response.ContentLength, response.Body, maxBytes)
}

func readResponse(status int, contentLength int64, body io.Reader, maxBytes int64) ([]byte, error) {
	if status != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(body, maxErrorTextBytes)) // The status is the error.
		return nil, &statusError{status, string(bytes.TrimSpace(text))}
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(contentLength, maxPreallocatedBytes)+bytes.MinRead+1))
	if _, err := buffer.ReadFrom(io.LimitReader(body, maxBytes+1)); err != nil {
		return nil, err
	}
	if int64(buffer.Len()) > maxBytes {
		return nil, fmt.Errorf("the answer exceeds maxBytes=%d", maxBytes)
	}
	return buffer.Bytes(), nil
}

// callQuery sends an encoded query and returns the encoded answer. A small one travels over the
// downloader's connections, on the calling goroutine: net/http would wake three more.
func (c *Client) callQuery(ctx context.Context, target *server, query []byte) (answer []byte, err error) {
	if len(query) > protocol.MaxSmallQueryBytes {
		return c.callServer(ctx, target.url, http.MethodPost, protocol.QueryRoute, query, protocol.MaxAnswerBytes)
	}
	route := protocol.SmallQueryRoute + base64.RawURLEncoding.EncodeToString(query)
	err = c.downloader.Get(ctx, target.url, route, protocol.MaxAnswerBytes, func(status int, contentLength int64, body io.Reader) (err error) {
		target.respondedAt.Store(time.Now().UnixNano())
		answer, err = readResponse(status, contentLength, body, protocol.MaxAnswerBytes)
		return err
	})
	return answer, err
}
