package download

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
)

const (
	maxIdleConnectionsPerMirror = 64
	idleConnectionTimeout       = 60 * time.Second
	maxResponseHeaderBytes      = 16 << 10
)

// transport sends requests with net/http. It honours HTTP_PROXY, HTTPS_PROXY
// and NO_PROXY, and never follows a redirect.
type transport struct {
	roundTripper *http.Transport
	stallTimeout time.Duration
}

func newTransport(options Options) *transport {
	return &transport{stallTimeout: options.StallTimeout, roundTripper: &http.Transport{
		Proxy:                  http.ProxyFromEnvironment,
		TLSClientConfig:        options.TLS,
		DisableCompression:     true,
		MaxIdleConnsPerHost:    maxIdleConnectionsPerMirror,
		IdleConnTimeout:        idleConnectionTimeout,
		TLSHandshakeTimeout:    options.StallTimeout,
		MaxResponseHeaderBytes: maxResponseHeaderBytes,
	}}
}

func (t *transport) close() { t.roundTripper.CloseIdleConnections() }

// get sends query to the mirror at baseURL and passes the response to consume.
func (t *transport) get(ctx context.Context, baseURL string, query *ObjectQuery, consume func(responseHeader, io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(t.stallTimeout, func() { cancel(errStalled) })
	defer watchdog.Stop()
	target := query.AppendTarget([]byte(strings.TrimRight(baseURL, "/")))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, string(target), nil)
	if err != nil {
		return err
	}
	response, err := t.roundTripper.RoundTrip(request)
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		err = urlError.Err
	}
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	header := responseHeader{status: response.StatusCode, contentLength: response.ContentLength}
	header.epoch, _ = strconv.ParseUint(response.Header.Get(EpochHeader), 10, 64)
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 31); err == nil {
		header.retryAfter = time.Duration(seconds) * time.Second
	}
	return consume(header, &progressReader{reader: response.Body, onGroup: func() { watchdog.Reset(t.stallTimeout) }})
}

// progressReader calls onGroup whenever another group's worth of bytes has arrived.
type progressReader struct {
	reader       io.Reader
	onGroup      func()
	pendingBytes int
}

func (r *progressReader) Read(data []byte) (int, error) {
	count, err := r.reader.Read(data)
	if r.pendingBytes += count; r.pendingBytes >= content.GroupSize {
		r.pendingBytes = 0
		r.onGroup()
	}
	return count, err
}
