package download

import (
	"errors"
	"slices"
	"time"
)

const (
	// maxWaveSize bounds the attempts that a race starts at one time.
	maxWaveSize = 128
	// maxRetryCount bounds how often one race repeats a request to a busy mirror.
	maxRetryCount = 16
	// maxWakeInterval is how often a waiting race checks which mirrors are silent, deferred or busy.
	maxWakeInterval = minSilenceTime / 2
)

// retry is a mirror that answered with Retry-After. A race that is still waiting for other
// mirrors at dueAt asks it again.
type retry struct {
	mirror Mirror
	dueAt  time.Time
}

// addMirrors appends the mirrors that are new to the race to untried.
func (r *race) addMirrors(mirrors []Mirror) {
	for _, mirror := range mirrors {
		if !r.listed[mirror.URL] && !r.isBlocked(mirror) {
			r.untried = append(r.untried, mirror)
		}
		r.listed[mirror.URL] = true
	}
}

// coordinate asks more mirrors whenever all running attempts have failed or are behind schedule.
// It returns after every attempt has ended.
func (r *race) coordinate() (winner *attempt, err error) {
	admissionTimeout := time.NewTimer(maxAdmissionTime)
	defer admissionTimeout.Stop()
	defer func() {
		r.admission.release() // The first attempt may be blocked in a slow output.
		r.cancel()
		r.finishFallback(winner)
		for range r.running {
			loser := <-r.finished
			r.recordLoser(loser, winner)
			loser.release()
		}
	}()
	for r.ctx.Err() == nil {
		timeout, isOver := r.startDueRequests()
		if isOver {
			return nil, r.buildError(nil)
		}
		select {
		case dueAt := <-timeout:
			r.starvation.recordTimer(dueAt)
		case dueAt := <-admissionTimeout.C:
			r.starvation.recordTimer(dueAt)
			if r.starvation.isActive(time.Now()) && time.Since(r.first.start) < maxUnbudgetedDelay {
				admissionTimeout.Reset(maxAdmissionTime)
			} else {
				r.admission.release()
			}
		case step := <-r.fallback.steps:
			r.applyFallbackStep(step)
		case done := <-r.finished:
			r.running = slices.DeleteFunc(r.running, func(other *attempt) bool { return other == done })
			if done.err == nil {
				r.recordSuccess(done)
				return done, nil
			}
			if err := r.handleFailure(done); err != nil {
				return nil, err
			}
		}
	}
	return nil, describeInterruption(r.ctx, *r.buildError(r.running))
}

// buildError describes every mirror that has failed, is deferred or is among unfinished.
func (r *race) buildError(unfinished []*attempt) *Error {
	var failures []Failure
	for _, current := range unfinished {
		failures = append(failures, Failure{current.mirror, errUnfinished})
	}
	// The listed mirrors precede those of a search.
	count := min(len(r.deferred), len(r.sources.mirrors))
	for _, mirror := range r.deferred[:count] {
		failures = append(failures, Failure{mirror, errDeferred})
	}
	failures = append(failures, r.failures...)
	for _, mirror := range r.deferred[count:] {
		failures = append(failures, Failure{mirror, errDeferred})
	}
	return &Error{ID: r.query.Object.ID, Failures: failures, SearchError: r.fallback.err}
}

// deferSaturated moves the saturated mirrors from untried to deferred, and the others back.
func (r *race) deferSaturated() {
	r.untried, r.deferred = slices.Insert(r.untried, 0, r.deferred...), r.deferred[:0]
	r.untried = slices.DeleteFunc(r.untried, func(mirror Mirror) bool {
		health := r.health.lookup(mirror.URL)
		isSaturated := r.isSaturated(health, health.inFlight.Load(), len(r.running) > 0)
		if isSaturated {
			r.deferred = append(r.deferred, mirror)
		}
		return isSaturated
	})
}

// listUndecided returns the mirrors that have neither delivered nor denied the object.
func (r *race) listUndecided() (undecided []Mirror) {
	for index, failure := range r.failures {
		if findRetryDelay(r.failures[index:index+1], 0) > 0 {
			undecided = append(undecided, failure.Mirror)
		}
	}
	for _, current := range r.running {
		undecided = append(undecided, current.mirror)
	}
	return slices.DeleteFunc(append(undecided, r.deferred...), func(mirror Mirror) bool { return slices.Contains(r.sources.mirrors, mirror) })
}

// handleFailure returns an error if the failure of done ends the race.
func (r *race) handleFailure(done *attempt) error {
	done.release()
	if r.ctx.Err() != nil {
		return describeInterruption(r.ctx, *r.buildError(append([]*attempt{done}, r.running...)))
	}
	if _, isOutputError := errors.AsType[*outputError](done.err); isOutputError {
		return done.err
	}
	if done == &r.first && r.isFirstLocated {
		r.searches.deleteLocation(r.query.Object.ID, done.mirror)
	}
	if errors.Is(done.err, ErrStale) {
		return done.err
	}
	r.recordFailure(done)
	r.failures = slices.DeleteFunc(r.failures, func(earlier Failure) bool { return earlier.Mirror.URL == done.mirror.URL })
	r.failures = append(r.failures, Failure{Mirror: done.mirror, Err: done.err})
	if delay := findRetryDelay(r.failures[len(r.failures)-1:], 0); delay > 0 && r.retryCount < maxRetryCount {
		r.retries, r.retryCount = append(r.retries, retry{done.mirror, time.Now().Add(delay)}), r.retryCount+1
	}
	return nil
}

// startDueRequests starts the attempts and fallback steps that are due. It returns a timeout
// for the next ones, or that the race has nothing left to wait for.
func (r *race) startDueRequests() (timeout <-chan time.Time, isOver bool) {
	for len(r.finished) == 0 {
		now := time.Now()
		due, start := now.Add(maxWakeInterval), func() {}
		r.retries = slices.DeleteFunc(r.retries, func(busy retry) bool {
			if !busy.dueAt.After(now) {
				r.untried = append(r.untried, busy.mirror)
			}
			return !busy.dueAt.After(now)
		})
		hedgeTime := r.computeHedgeTime(r.running)
		isLate := !hedgeTime.After(now)
		for _, current := range r.running {
			if isLate && !current.isLastResort || now.Sub(current.start) >= minSilenceTime {
				r.recordTimeout(current, now)
			}
		}
		if isLate {
			r.deferSaturated()
		}
		r.shareFailedSearch()
		if len(r.untried) > 0 {
			due, start = hedgeTime, r.startWave
		} else if isLate && r.shouldStopAtRetirement() {
			return nil, true
		} else if fallbackTime, ok := r.findFallbackTime(hedgeTime); ok {
			due, start = fallbackTime, r.startFallbackStep
		} else if len(r.running) == 0 && r.fallback.runningCount == 0 {
			return nil, true
		}
		if due.After(now) {
			return time.After(min(due.Sub(now), maxWakeInterval)), false
		}
		start()
	}
	return nil, false
}

func (r *race) shouldStopAtRetirement() bool {
	return r.sources.stopsAtRetirement && slices.ContainsFunc(r.failures, func(failure Failure) bool { return errors.Is(failure.Err, ErrRetired) })
}

// startWave asks as many further mirrors as have so far refused, lacked the object or, beside a
// silent one, not answered. The time to find the one that delivers then grows with the logarithm
// of their number. Mirrors that are only late or busy are replaced one at a time.
func (r *race) startWave() {
	waveSize, hasSilentMirror := 0, slices.ContainsFunc(r.running, (*attempt).isSilent)
	for _, current := range r.running {
		if hasSilentMirror && !current.hasResponse.Load() && !current.isLastResort {
			waveSize++
		}
	}
	for _, failure := range r.failures {
		if status, ok := errors.AsType[*statusError](failure.Err); !ok || status.concernsObject() {
			waveSize++
		}
	}
	r.chargeHedges()
	for range min(max(waveSize, 1), maxWaveSize, len(r.untried)) {
		r.startAttempt()
	}
}

// chargeHedges accounts for asking beyond the running attempts. A hedge beside a silent mirror
// adds no load to the mesh, and is free.
func (r *race) chargeHedges() {
	for _, current := range r.running {
		if current.isHedged {
			continue
		}
		current.isHedged = true
		r.counters.hedgeCount.Add(1)
		if !current.isSilent() {
			r.hedges.spend(r.query.Span.Length)
		}
	}
}

func (r *race) startAttempt() {
	next := &attempt{query: r.query, start: time.Now(), onProgress: r.sources.onProgress}

	candidates := r.untried[:min(len(r.untried), maxWaveSize)] // The rest of a search waits in its order.
	next.assignMirror(r.health.selectBest(candidates, next.start, r.first.output != nil, false))
	index := slices.Index(candidates, next.mirror)
	r.untried, r.running = slices.Delete(r.untried, index, index+1), append(r.running, next)
	go func() {
		next.err = r.runAttempt(r.attemptContext, next)
		next.health.inFlight.Add(-1)
		r.finished <- next
	}()
}
