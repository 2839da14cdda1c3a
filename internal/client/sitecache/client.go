package sitecache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// A request without progress for healthInterval asks whether the gateway is alive, and waits healthTimeout for that answer.
	// A gateway that is alive may be waiting for its own link, which its readers would only load further. It has stallTimeout.
	healthInterval, healthTimeout, stallTimeout = time.Second, 2 * time.Second, 30 * time.Second
	restartTimeout, restartPollInterval         = 3 * time.Second, 100 * time.Millisecond
	// After a failure the gateway is avoided for a doubling delay, or lostTimeFactor times the wait for that failure if that is longer.
	firstRetryDelay, maxRetryDelay, lostTimeFactor = 250 * time.Millisecond, 8 * time.Second, 10
	// distrustDuration takes its place after a wrong byte.
	distrustDuration = 10 * time.Minute
)

var errStalled = errors.New("it does not answer")

// Config configures a Client.
type Config struct {
	// URL has no trailing slash.
	URL       string
	ArchiveID signing.Hash
	Transport *http.Transport
	// StateDirectory, if not empty, is shared with the user's other processes.
	StateDirectory string
	// OnError, if set, is called with the first failure since the last success.
	OnError func(error)
}

// Client is safe for concurrent use.
type Client struct {
	config Config
	// readAheadSlots bounds the pieces in memory beyond the first of each read.
	readAheadSlots *semaphore.Weighted
	outage         *outageMarker
	// retryAt is nil while the gateway works.
	retryAt atomic.Pointer[time.Time]
	// mutex guards failureCount and the changes of retryAt.
	mutex        sync.Mutex
	failureCount int

	// healthSlot guards checkedAt and isAlive.
	healthSlot chan struct{}
	checkedAt  time.Time
	isAlive    bool
}

// New returns a Client, which owns config.Transport.
func New(config Config) *Client {
	config.Transport.MaxIdleConns, config.Transport.MaxIdleConnsPerHost = 0, 2*maxRequestCount
	return &Client{
		config: config, readAheadSlots: semaphore.NewWeighted(maxWindowCount), healthSlot: make(chan struct{}, 1),
		outage: newOutageMarker(config.StateDirectory, config.URL),
	}
}

// URL returns that of the gateway.
func (c *Client) URL() string { return c.config.URL }

// IsUsable reports whether the next request should go to the gateway. c may be nil.
func (c *Client) IsUsable() bool {
	if c == nil {
		return false
	}
	retryAt := c.retryAt.Load()
	return retryAt == nil || time.Now().After(*retryAt)
}

// Close closes the idle connections. c may be nil.
func (c *Client) Close() {
	if c != nil {
		c.config.Transport.CloseIdleConnections()
	}
}

// recordResult takes the end of a request that has waited lostTime for nothing. Requests that fail together count once.
func (c *Client) recordResult(err error, lostTime time.Duration) {
	if err == nil && c.retryAt.Load() == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isNew := c.IsUsable()
	if err == nil {
		if isNew {
			c.failureCount = 0
			c.retryAt.Store(nil)
		}
		return
	}
	delay := max(backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, c.failureCount), lostTimeFactor*lostTime)
	if errors.Is(err, errWrongBytes) {
		delay = distrustDuration
	}
	if retryAt := time.Now().Add(delay); isNew || retryAt.After(*c.retryAt.Load()) {
		c.retryAt.Store(&retryAt)
	}
	if isNew {
		if c.failureCount++; c.failureCount == 1 && c.config.OnError != nil {
			c.config.OnError(fmt.Errorf("reading from the mirrors, since the site cache at url=%s failed: %w", c.config.URL, err))
		}
	}
}

// checkHealth shares one request among the stalled ones.
func (c *Client) checkHealth(maxAge time.Duration) bool {
	c.healthSlot <- struct{}{}
	defer func() { <-c.healthSlot }()
	if time.Since(c.checkedAt) >= maxAge {
		client := http.Client{Transport: c.config.Transport, Timeout: healthTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
		response, err := client.Head(c.config.URL + "/healthz")
		c.isAlive, c.checkedAt = err == nil && response.Body.Close() == nil, time.Now()
	}
	return c.isAlive
}

// exchange is one request. consume calls recordProgress for each part of the response that it has verified.
type exchange struct {
	method string
	// getRoute is called again for a repetition.
	getRoute func() string
	body     []byte
	consume  func(response *http.Response, recordProgress func()) error
}

// sendRequest repeats a request once if the gateway has lost its connection, and is alive within restartTimeout.
// Otherwise all of its readers would download the same bytes during each restart.
func (c *Client) sendRequest(ctx context.Context, e exchange) error {
	lostTime, err := c.sendOnce(ctx, e)
	_, isNetworkError := errors.AsType[net.Error](err)
	if isLost := isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); isLost && !c.outage.isSet() {
		for deadline := time.Now().Add(restartTimeout); c.retryAt.Load() == nil && wakeup.Sleep(ctx, restartPollInterval) == nil; {
			if c.checkHealth(restartPollInterval) {
				lostTime, err = c.sendOnce(ctx, e)
				break
			}
			if !time.Now().Before(deadline) {
				c.outage.set()
				break
			}
		}
	}
	if err == nil {
		c.outage.clear()
	}
	if ctx.Err() == nil {
		c.recordResult(err, lostTime)
	}
	return err
}

// sendOnce returns the time for which the request has stalled, if that has ended it.
func (c *Client) sendOnce(ctx context.Context, e exchange) (lostTime time.Duration, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var progressAt atomic.Pointer[time.Time]
	recordProgress := func() { progressAt.Store(new(time.Now())) }
	recordProgress()
	defer time.AfterFunc(healthInterval, func() { c.watchProgress(ctx, &progressAt, cancel) }).Stop()
	request, err := http.NewRequestWithContext(ctx, e.method, c.config.URL+e.getRoute()+"?"+ArchiveParameter+"="+c.config.ArchiveID.String(), bytes.NewReader(e.body))
	if err != nil {
		return 0, err
	}
	request.Header["Idempotency-Key"] = nil // Not sent; lets net/http retry on a closed idle connection.
	response, err := c.config.Transport.RoundTrip(request)
	if err == nil {
		err = e.consume(response, recordProgress)
		_ = response.Body.Close() // The result is known.
	}
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return time.Since(*progressAt.Load()), errStalled
	}
	return 0, err
}

// watchProgress cancels a request that has stalled. It returns when ctx ends.
func (c *Client) watchProgress(ctx context.Context, progressAt *atomic.Pointer[time.Time], cancel context.CancelCauseFunc) {
	for {
		if stall := time.Since(*progressAt.Load()); stall >= stallTimeout || (stall >= healthInterval && !c.checkHealth(healthInterval)) {
			cancel(errStalled)
		}
		select {
		case <-time.After(healthInterval):
		case <-ctx.Done():
			return
		}
	}
}

// SendQuery returns the unverified answer to an encoded query. A gateway that has none is not avoided for that.
func (c *Client) SendQuery(ctx context.Context, query []byte, maxBytes int64) (answer []byte, err error) {
	sendErr := c.sendRequest(ctx, exchange{http.MethodPost, func() string { return QueryRoute }, query, func(response *http.Response, _ func()) error {
		if answer, err = download.ReadResponse(response, maxBytes); response.StatusCode == http.StatusBadGateway {
			return nil
		}
		return err
	}})
	return answer, errors.Join(sendErr, err)
}
