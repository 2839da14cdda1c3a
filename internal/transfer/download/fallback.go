package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxFallbackStepCount bounds the reads that wait for candidates, and those that wait for a search.
const maxFallbackStepCount = 256

var errFallbackBusy = fmt.Errorf("other servers were not asked: %d reads are already waiting for them", maxFallbackStepCount)

// fallback is the state of a race that has run out of mirrors. Each step runs in a goroutine and
// yields further mirrors: the Locator's candidates, then the search in two batches.
type fallback struct {
	steps chan fallbackStep
	// runningCount is the number of steps whose result has not been received.
	runningCount       int
	hasAskedCandidates bool
	candidatesAskedAt  time.Time
	// next is the search's next step. It is nil while one runs, and at the end.
	next             func(ctx context.Context, tried map[string]bool) fallbackStep
	hasStartedSearch bool
	// done identifies the search that this race leads, if any.
	done chan struct{}
	// err says why the search is incomplete.
	err error
}

type fallbackStep struct {
	mirrors  []Mirror
	isSearch bool
	next     func(ctx context.Context, tried map[string]bool) fallbackStep
	done     chan struct{}
	err      error
}

// startSearch is the first step of a search. If another read leads one, it waits for that result.
func (r *race) startSearch(ctx context.Context, tried map[string]bool) fallbackStep {
	r.counters.searchCount.Add(1)
	timeout := time.After(3 * r.options.StallTimeout)
	for {
		record, isLeader := r.searches.joinSearch(r.query.Object.ID, tried)
		switch {
		case isLeader:
			servers := r.sources.locator.ListServers(ctx, r.query.Object)
			if servers == nil {
				return fallbackStep{done: record.done, err: errNoServerList}
			}
			servers = slices.DeleteFunc(servers, func(server Mirror) bool { return tried[server.URL] })
			step := r.takeSearchBatch(ctx, r.orderServers(servers), firstSearchBatchSize)
			step.done = record.done
			return step
		case record.mirror.URL != "":
			return fallbackStep{mirrors: []Mirror{record.mirror}, next: r.startSearch}
		case record.done == nil:
			return fallbackStep{mirrors: record.undecided, err: errSearchFailedRecently}
		}
		select {
		case <-record.done:
		case <-timeout:
			return fallbackStep{err: errors.New("timeout: another read's search for the object has not ended")}
		case <-ctx.Done():
			return fallbackStep{err: ctx.Err()}
		}
	}
}

func (r *race) takeSearchBatch(ctx context.Context, servers []Mirror, batchSize int) fallbackStep {
	batchSize = min(batchSize, len(servers))
	if err := r.waitForSearchRate(ctx, servers[:batchSize]); err != nil {
		return fallbackStep{err: err}
	}
	step := fallbackStep{mirrors: servers[:batchSize]}
	if remaining := servers[batchSize:]; len(remaining) > 0 {
		step.next = func(ctx context.Context, _ map[string]bool) fallbackStep {
			return r.takeSearchBatch(ctx, remaining, len(remaining))
		}
	}
	return step
}

// findFallbackTime returns when the race takes its next fallback step, if it has one, given that
// its attempts are late from hedgeTime. Late mirrors cause a search only if all are silent, because
// a slow transfer or an overload must not send a request to every server.
func (r *race) findFallbackTime(hedgeTime time.Time) (due time.Time, ok bool) {
	state := &r.fallback
	switch {
	case r.sources.locator == nil:
		return due, false
	case !state.hasAskedCandidates:
		return hedgeTime, true
	case state.hasStartedSearch:
		return hedgeTime, state.next != nil
	case !r.maySearchWhileBusy && len(r.running) == 0 && findRetryDelay(r.failures, 0) > 0:
		return due, false
	}
	due = hedgeTime
	if state.runningCount > 0 {
		due = slices.MaxFunc([]time.Time{due, state.candidatesAskedAt.Add(r.computeSilenceThreshold())}, time.Time.Compare)
	}
	for _, current := range r.running {
		if current.hasResponse.Load() {
			return time.Now().Add(minSilenceTime), true // It may stall or fail later.
		}
		if silentAt := current.start.Add(r.computeSilenceThreshold()); silentAt.After(due) && !current.isSilent() {
			due = silentAt
		}
	}
	return due, true
}

func (r *race) startFallbackStep() {
	state := &r.fallback
	r.chargeHedges()
	if state.hasAskedCandidates {
		r.admission.release() // The wait for an unreachable object must not delay other reads.
	}
	run, slots, isSearch := state.next, r.searchSlots, state.hasAskedCandidates
	if isSearch {
		state.hasStartedSearch, state.next = true, nil
	} else {
		run, slots = r.findCandidates, r.candidateSlots
		state.hasAskedCandidates, state.candidatesAskedAt, state.next = true, time.Now(), r.startSearch
		state.steps = make(chan fallbackStep)
	}
	if !slots.TryAcquire(1) {
		state.err = errFallbackBusy
		return
	}
	state.runningCount++
	tried := maps.Clone(r.listed)
	go func() {
		step := run(r.attemptContext, tried)
		slots.Release(1)
		step.isSearch = isSearch
		state.steps <- step
	}()
}

func (r *race) findCandidates(ctx context.Context, _ map[string]bool) fallbackStep {
	return fallbackStep{mirrors: r.sources.locator.FindCandidates(ctx, r.query.Object)}
}

// shareFailedSearch ends the search that the race leads once only silent servers remain, so that
// the reads that wait for it do not wait for their timeouts too.
func (r *race) shareFailedSearch() {
	state := &r.fallback
	mayDeliver := func(current *attempt) bool {
		return !current.isSilent()
	}
	if state.done != nil && state.next == nil && state.runningCount == 0 && len(r.untried) == 0 && !slices.ContainsFunc(r.running, mayDeliver) {
		r.searches.finishSearch(r.query.Object.ID, state.done, state.err == nil, r.listUndecided())
		state.done = nil
	}
}

func (r *race) applyFallbackStep(step fallbackStep) {
	state := &r.fallback
	state.runningCount--
	if step.isSearch {
		state.next, state.err = step.next, cmp.Or(state.err, step.err)
	}
	if step.done != nil {
		state.done = step.done
	}
	r.addMirrors(step.mirrors)
}

// finishFallback waits for the cancelled steps, and shares the race's result with other reads.
func (r *race) finishFallback(winner *attempt) {
	state, id := &r.fallback, r.query.Object.ID
	for state.runningCount > 0 {
		r.applyFallbackStep(<-state.steps)
	}
	if winner != nil && state.hasAskedCandidates && !slices.Contains(r.sources.mirrors, winner.mirror) {
		r.searches.storeLocation(id, winner.mirror)
	}
	if state.done != nil {
		r.searches.finishSearch(id, state.done, false, nil)
	}
}
