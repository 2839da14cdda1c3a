package client

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// probeSpacing is the time between the probes of two servers.
	probeSpacing = 2 * time.Millisecond
	// minProbeInterval is the shortest time between two probes of one server.
	minProbeInterval = 250 * time.Millisecond
	// maxStartupWait bounds a round in which a server answers 503. Its reads then proceed.
	maxStartupWait = 10 * time.Second
)

// circuitBreaker holds new reads while every server seems to refuse connections or to be starting.
// A read that tries its holders, a lookup and a poll costs many times a successful one, so without
// it the backlog of an outage outlasts the outage. See journal/outage-recovery.md.
type circuitBreaker struct {
	mutex sync.Mutex
	// next is the round that waiting reads have joined, or nil. It has not started.
	next      *probeRound
	isProbing bool
}

// probeRound is one probe of every known server, shared by the reads that began before it.
type probeRound struct {
	// done is closed when err is set. err is nil if the reads may proceed.
	done chan struct{}
	err  error
}

// waitForReachableServer returns at once unless an outage is suspected. It then returns nil when a
// server is ready, or an error when every known server has failed a probe after this call began.
func (c *Client) waitForReachableServer(ctx context.Context) error {
	if !c.downloader.SuspectsOutage() {
		return nil
	}
	round := c.joinProbeRound()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return fmt.Errorf("wait for any server to respond: %w", ctx.Err())
	case <-c.lifetime.Done():
		return nil
	}
}

func (c *Client) joinProbeRound() *probeRound {
	breaker := &c.breaker
	breaker.mutex.Lock()
	defer breaker.mutex.Unlock()
	if breaker.next == nil {
		breaker.next = &probeRound{done: make(chan struct{})}
	}
	if !breaker.isProbing {
		breaker.isProbing = true
		c.startBackground(c.runProbeRounds)
	}
	return breaker.next
}

// takeRound returns the next round. If it returns nil, the caller must stop probing.
func (b *circuitBreaker) takeRound() (round *probeRound) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	round, b.next, b.isProbing = b.next, nil, b.next != nil
	return round
}

// runProbeRounds returns when no read waits.
func (c *Client) runProbeRounds(ctx context.Context) {
	for round := c.breaker.takeRound(); round != nil; round = c.breaker.takeRound() {
		startTime := time.Now()
		if c.downloader.SuspectsOutage() {
			round.err = c.probeServers(ctx)
			c.pacer.recordOutage()
		}
		close(round.done)
		if round.err != nil {
			_ = wakeup.Sleep(ctx, minProbeInterval-time.Since(startTime)) // After ctx ends, a round returns at once.
		}
	}
}

// probeServers returns an error once the latest probe of every server got no response, and
// otherwise nil when the outage or ctx ends. It repeats the probes while a server is silent or starting.
func (c *Client) probeServers(ctx context.Context) error {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	urls, results := c.listKnownURLs(), make(chan serverFailure)
	interval := max(minProbeInterval, time.Duration(len(urls))*probeSpacing)
	for index, url := range urls {
		probes.Go(func() {
			for delay := time.Duration(index) * probeSpacing; wakeup.Sleep(ctx, delay) == nil; delay = interval {
				select {
				case results <- serverFailure{url, c.probeServer(ctx, url)}:
				case <-ctx.Done():
				}
			}
		})
	}
	failures := map[string]serverFailure{}
	for startTime := time.Now(); len(failures) < len(urls); {
		select {
		case <-ctx.Done():
			return nil
		case result := <-results:
			if ctx.Err() != nil || result.err == nil || !c.downloader.SuspectsOutage() {
				c.servers.endOutage()
				return nil
			} else if !isRefusal(result.err) {
				failures[result.url] = result
			} else if delete(failures, result.url); time.Since(startTime) >= maxStartupWait {
				return nil
			}
		}
	}
	return &askError{failures: slices.Collect(maps.Values(failures))}
}

// probeServer returns nil for any response but 503.
func (c *Client) probeServer(ctx context.Context, url string) error {
	return c.downloader.Get(ctx, url, protocol.EpochRoute, 0, func(status int, _ int64, _ io.Reader) error {
		if status == http.StatusServiceUnavailable {
			return &statusError{status: status}
		}
		return nil
	})
}

// listKnownURLs returns, in random order, every server that a read could reach without the answer of another.
func (c *Client) listKnownURLs() []string {
	isKnown := map[string]bool{}
	for _, url := range slices.Concat(c.servers.listURLs(), c.downloader.ListMeasuredURLs()) {
		isKnown[url] = true
	}
	for _, mirror := range c.locator.loadDirectory() {
		isKnown[mirror.URL] = true
	}
	urls := slices.Collect(maps.Keys(isKnown))
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls
}
