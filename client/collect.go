package client

import (
	"context"
	"slices"
	"time"
)

const (
	// furtherAnswerTimeout bounds the wait for further answers after the first valid one.
	furtherAnswerTimeout = 3 * time.Second
	// maxAskCount bounds the servers that one request is sent to, unless it is the pool's sweep. It
	// then bounds those that refuse the request or answer it wrongly.
	maxAskCount = 32
	// outageAskCount replaces maxAskCount for outageLifetime after a request has reached no server,
	// and no sweep starts in that time. Otherwise an outage costs maxAskCount calls for each read.
	outageAskCount = 2
	outageLifetime = time.Second
	// A request that is unanswered after sweepDelay becomes the pool's sweep, if there is none: it
	// doubles its running calls in each askPlan.sweepInterval, up to maxSweepCallCount. Most servers may be
	// paused or cut off, and one more call for each hedge delay would not find the others in time.
	sweepDelay          = time.Second
	lookupSweepInterval = 250 * time.Millisecond
	// pollSweepInterval is longer, because a server may take seconds to check with its peers.
	pollSweepInterval = time.Second
	maxSweepCallCount = 1024
)

// collection is the calls of one request to several servers.
type collection[T any] struct {
	pool    *serverPool
	plan    askPlan
	call    func(context.Context, *server) (T, error)
	results chan askResult[T]
	// tried is in the order of the calls.
	tried    []*server
	running  map[*server]time.Time
	failures []serverFailure
	// refusalCount counts the failures of servers that were reached.
	refusalCount int
	hedgeCount   int
	hasAskedAll  bool
	// extraAskCount is added to the limit of a request that has waited for another's sweep.
	extraAskCount int
	// finishSweep is set while this request is the sweep, and otherSweepEnded while it waits for one.
	finishSweep     func()
	otherSweepEnded <-chan struct{}
}

// collectAnswers runs call on servers and passes each valid answer to accept, which returns how
// many more it needs. It succeeds with fewer if it has one and no other server answers in time.
func collectAnswers[T any](ctx context.Context, pool *serverPool, plan askPlan, call func(context.Context, *server) (T, error), accept func(T) int) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if plan.isSmall {
		plan.sweepInterval = lookupSweepInterval
	}
	c := &collection[T]{pool: pool, plan: plan, call: call, results: make(chan askResult[T]), running: map[*server]time.Time{}}
	sweepTime := time.Now().Add(sweepDelay)
	if plan.first != nil {
		c.tried, sweepTime = append(c.tried, plan.first), plan.startTime.Add(sweepDelay)
	}
	hedgeDelay := pool.computeHedgeDelay(plan)
	hedgeTimeout := time.After(hedgeDelay)
	var sweepTimeout, furtherAnswerDeadline <-chan time.Time
	if plan.sweepInterval > 0 {
		sweepTimeout = time.After(max(time.Until(sweepTime), hedgeDelay))
	}
	defer func() {
		if c.finishSweep != nil {
			c.finishSweep()
		}
	}()
	for neededCount := plan.answerCount; ; {
		c.startCalls(callContext, neededCount+c.hedgeCount)
		if len(c.running) == 0 && furtherAnswerDeadline != nil {
			return nil
		} else if len(c.running) == 0 && c.otherSweepEnded == nil {
			failure := &askError{failures: c.failures, hasAskedAll: c.hasAskedAll}
			if plan.first == nil {
				pool.recordFailure(failure)
			}
			return failure
		}
		select {
		case <-hedgeTimeout:
			if hedgeDelay >= maxHedgeDelay || pool.takeHedgeToken() {
				c.hedgeCount++
			}
			hedgeDelay = min(2*hedgeDelay, furtherAnswerTimeout)
			hedgeTimeout = time.After(hedgeDelay)
		case <-sweepTimeout:
			sweepTimeout = time.After(max(plan.sweepInterval, pool.computeHedgeDelay(plan)))
			if c.countResponding() >= neededCount {
				continue // The answers are only slow or large.
			}
			if c.startSweep() {
				c.hedgeCount = min(c.hedgeCount+len(c.running), maxSweepCallCount)
			}
		case <-c.otherSweepEnded:
			c.otherSweepEnded = nil
			if pool.isInOutage() && len(c.running) == 0 {
				return &askError{failures: c.failures}
			}
			// That sweep has probably made a responsive server the preferred one.
			c.extraAskCount += maxAskCount
			if preferred := pool.findPreferred(); preferred != nil && !slices.Contains(c.tried, preferred) {
				c.hedgeCount++
			}
		case <-furtherAnswerDeadline:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case result := <-c.results:
			if ctx.Err() != nil {
				return ctx.Err()
			}
			c.recordResult(result)
			if result.err != nil {
				continue
			}
			neededCount = accept(result.value)
			if neededCount == 0 {
				return nil
			}
			if furtherAnswerDeadline == nil {
				furtherAnswerDeadline = time.After(furtherAnswerTimeout)
			}
		}
	}
}

// countResponding returns the number of calls whose server has sent any answer since their start.
func (c *collection[T]) countResponding() (count int) {
	if first := c.plan.first; first != nil && first.hasRespondedSince(c.plan.startTime) && !first.hasRecentFailure() {
		count++
	}
	for target, startTime := range c.running {
		if target.hasRespondedSince(startTime) {
			count++
		}
	}
	return count
}

// startSweep reports whether this request is the pool's sweep, and makes it so if it can.
func (c *collection[T]) startSweep() bool {
	if c.finishSweep == nil && c.otherSweepEnded == nil && c.plan.sweepInterval > 0 && !c.pool.isInOutage() {
		c.finishSweep, c.otherSweepEnded = c.pool.startSweep()
	}
	return c.finishSweep != nil
}

// startCalls asks further servers until runningCount calls run or none is left.
func (c *collection[T]) startCalls(ctx context.Context, runningCount int) {
	askLimit := maxAskCount
	if c.plan.sweepInterval > 0 && c.pool.isInOutage() {
		askLimit = outageAskCount
	}
	for len(c.running) < runningCount && c.refusalCount < maxAskCount {
		if len(c.tried) >= askLimit+c.extraAskCount && !c.startSweep() {
			return
		}
		next := c.pool.selectNext(c.tried, !c.plan.isRandom || len(c.tried) > 0)
		c.hasAskedAll = next == nil
		if c.hasAskedAll {
			return
		}
		c.tried, c.running[next] = append(c.tried, next), time.Now()
		go func() {
			value, err := c.call(ctx, next)
			select {
			case c.results <- askResult[T]{next, value, err}:
			case <-ctx.Done():
			}
		}()
	}
}

// recordResult marks a server that failed, or the silent ones that a later call has overtaken.
func (c *collection[T]) recordResult(result askResult[T]) {
	startTime := c.running[result.server]
	delete(c.running, result.server)
	if result.err != nil {
		result.server.markFailed()
		c.failures = append(c.failures, serverFailure{result.server.url, result.err})
		if isRefusal(result.err) {
			c.refusalCount++
		}
		return
	}
	c.pool.endOutage()
	for other, otherStartTime := range c.running {
		if startTime.Sub(otherStartTime) >= minHedgeDelay && !other.hasRespondedSince(otherStartTime) {
			other.markFailed()
		}
	}
}
