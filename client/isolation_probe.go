package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// probeDelay is how long a lookup waits for a confirmation before it probes, and the delay between probes.
	probeDelay = 250 * time.Millisecond
	// probeTimeout is how long a probe waits for a server with a recent confirmation. It includes
	// a new connection to a distant server, and the 0.5 s for which that server waits for its voters.
	probeTimeout = 1250 * time.Millisecond
)

// runLookup calls lookUp, which waits for a confirmation unless isFailing is set. A server beside silent voters
// takes seconds to refuse one, and reads need no quorum. So if probes with query show that no server
// has a confirmation, runLookup cancels lookUp and calls it again with isFailing set.
func (c *Client) runLookup(ctx context.Context, query protocol.Query, lookUp func(ctx context.Context, isFailing bool) (*view, error)) (*view, error) {
	if c.isConfirmationFailing() {
		return lookUp(ctx, true)
	}
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var watcher sync.WaitGroup
	var isFailing bool
	watcher.Add(1)
	timer := time.AfterFunc(probeDelay, func() {
		defer watcher.Done()
		isFailing = c.waitForIsolation(attemptContext, query)
		cancel()
	})
	result, err := lookUp(attemptContext, false)
	cancel()
	if !timer.Stop() {
		watcher.Wait()
	}
	if err != nil && isFailing {
		return lookUp(ctx, true)
	}
	return result, err
}

// waitForIsolation returns true once a confirmation has failed, and false when ctx ends. Concurrent calls share their probes.
func (c *Client) waitForIsolation(ctx context.Context, query protocol.Query) bool {
	for ctx.Err() == nil {
		if c.isConfirmationFailing() {
			return true
		}
		done, finish := c.epochs.isolationProbe.join()
		if finish != nil {
			if c.detectIsolation(ctx, query) {
				c.markUnconfirmed()
			} else {
				_ = wakeup.Sleep(ctx, probeDelay) // The loop checks ctx.
			}
			finish()
			continue
		}
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
	return false
}

// probeResult summarizes the answers to one probe.
type probeResult struct {
	answerCount int
	// isUnconfirmed means that there are answers, all marked as unconfirmed.
	isUnconfirmed bool
	// mayBeSlow means that an answer lacks protocol.IsolatedHeader, so its server may still obtain a confirmation.
	mayBeSlow bool
	// isPartial means that the probe has not waited for every server.
	isPartial bool
}

// detectIsolation reports whether every server that answers lacks a recent confirmation. If enough servers answer to
// give one, the voters may only be slow to commit, so a second probe must agree unless the answers rule that out.
func (c *Client) detectIsolation(ctx context.Context, query protocol.Query) bool {
	voters := c.checkpoint().Voters
	var result probeResult
	// The probe of the discovered servers includes the seeds, so the one before it need not wait for silent seeds.
	c.askWithDiscovery(ctx, func() bool {
		result = c.probeServers(ctx, query, c.servers.learned.Load() == nil)
		return !result.isUnconfirmed
	})
	if result.isPartial {
		result = c.probeServers(ctx, query, false)
	}
	if result.isUnconfirmed && result.mayBeSlow && result.answerCount > max(len(voters)-voters.QuorumSize(), 1) {
		result = c.probeServers(ctx, query, false)
	}
	return result.isUnconfirmed
}

// probeServers looks up the path or the digest of query without Refresh, which a server answers within 0.5 s. Marked answers
// count after probeTimeout, or once every server has reported isolation or is down. The client adopts their newest epoch.
func (c *Client) probeServers(ctx context.Context, query protocol.Query, endsAtIsolatedServer bool) (result probeResult) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	pending := c.prepareQuery(protocol.Query{Paths: query.Paths, Digest: query.Digest, Newest: true}, c.checkpoint(), nil)
	var hasRefusal atomic.Bool
	call := func(ctx context.Context, target *server) (*view, error) {
		answer, err := c.sendQuery(ctx, target, pending)
		if _, isRefusal := errors.AsType[*download.StatusError](err); isRefusal {
			hasRefusal.Store(true) // A busy or starting server may confirm within probeTimeout.
		}
		return answer, err
	}
	plan, hasConfirmation := askPlan{answerCount: polledOperatorCount, isSettled: func() bool { return false }}, false
	_ = collectAnswers(probeContext, c.servers, plan, call, func(next *view) int { // The lookup reports failures.
		result.answerCount++
		result.mayBeSlow = result.mayBeSlow || !next.answer.IsIsolated
		hasConfirmation = !next.answer.IsUnconfirmed
		result.isPartial = endsAtIsolatedServer && !hasConfirmation && !result.mayBeSlow
		if hasConfirmation || result.isPartial {
			return 0
		}
		return polledOperatorCount
	})
	if hasConfirmation || result.answerCount == 0 {
		return result
	}
	if !result.isPartial && (result.mayBeSlow || hasRefusal.Load()) {
		<-probeContext.Done()
	}
	result.isUnconfirmed = ctx.Err() == nil
	return result
}
