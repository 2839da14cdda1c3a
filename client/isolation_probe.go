package client

import (
	"context"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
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

// detectIsolation reports whether every server that answers lacks a recent confirmation. If enough
// servers answer to give one, the voters may only be slow to commit, so a second probe must agree.
func (c *Client) detectIsolation(ctx context.Context, query protocol.Query) bool {
	voters := c.checkpoint().Voters
	var answerCount int
	var isIsolated bool
	c.askWithDiscovery(ctx, func() bool {
		answerCount, isIsolated = c.probeServers(ctx, query)
		return !isIsolated
	})
	if isIsolated && answerCount > max(len(voters)-voters.QuorumSize(), 1) {
		_, isIsolated = c.probeServers(ctx, query)
	}
	return isIsolated
}

// probeServers looks up the path or the digest of query without Refresh, which a server answers within 0.5 s. isIsolated
// means that there are answers after probeTimeout, all marked as unconfirmed. The client adopts their newest epoch.
func (c *Client) probeServers(ctx context.Context, query protocol.Query) (answerCount int, isIsolated bool) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	pending := c.prepareQuery(protocol.Query{Paths: query.Paths, Digest: query.Digest, Newest: true}, c.checkpoint(), nil)
	call := func(ctx context.Context, target *server) (*view, error) { return c.sendQuery(ctx, target, pending) }
	plan, hasConfirmation := askPlan{answerCount: polledOperatorCount, isSettled: func() bool { return false }}, false
	_ = collectAnswers(probeContext, c.servers, plan, call, func(next *view) int { // The lookup reports failures.
		answerCount++
		if hasConfirmation = !next.answer.IsUnconfirmed; hasConfirmation {
			return 0
		}
		return polledOperatorCount
	})
	if hasConfirmation || answerCount == 0 {
		return answerCount, false
	}
	<-probeContext.Done()
	return answerCount, ctx.Err() == nil
}
