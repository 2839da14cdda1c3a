package download

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxTrackedMirrors bounds the table; it is cleared when the limit is reached.
	maxTrackedMirrors = 1 << 14
	initialBackoff    = time.Second
	maxBackoff        = time.Minute
	wrongBytesBackoff = 10 * time.Minute
	// explorationInterval is how often a read ignores which mirrors are connected, so that faster ones are found.
	explorationInterval = time.Second
	// maxPreferredInFlight is the number of requests from which a connected mirror loses its preference.
	maxPreferredInFlight = 4
)

// mirrorHealth is what one mirror has done recently.
type mirrorHealth struct {
	inFlight     atomic.Int32
	failureCount atomic.Int32
	// latency is a moving average in nanoseconds; zero means unknown.
	latency atomic.Int64
	// avoidUntil and succeededAt are in Unix nanoseconds.
	avoidUntil, succeededAt atomic.Int64
	silence                 silence
}

// isConnected reports whether the pool probably has a connection to the mirror, and the mirror is not busy.
func (h *mirrorHealth) isConnected(now time.Time) bool {
	return time.Duration(now.UnixNano()-h.succeededAt.Load()) < idleSweepInterval && h.inFlight.Load() < maxPreferredInFlight
}

func (h *mirrorHealth) addLatency(sample time.Duration) {
	if average := h.latency.Load(); average > 0 {
		sample = (3*time.Duration(average) + sample) / 4
	}
	h.latency.Store(int64(sample))
}

func (h *mirrorHealth) avoidFor(duration time.Duration) {
	h.succeededAt.Store(0)
	h.avoidUntil.Store(max(h.avoidUntil.Load(), time.Now().Add(duration).UnixNano()))
}

func (h *mirrorHealth) isAvoided(now time.Time) bool { return now.UnixNano() < h.avoidUntil.Load() }

// backOff avoids the mirror for a time that doubles with each failure in a row.
// Requests that fail together count once.
func (h *mirrorHealth) backOff() {
	if !h.isAvoided(time.Now()) {
		h.avoidFor(min(initialBackoff<<min(h.failureCount.Add(1)-1, 10), maxBackoff))
	}
}

// computeCost is the expected wait. An unknown mirror costs nothing while it is
// idle, so that it is measured.
func (h *mirrorHealth) computeCost() int64 {
	inFlight, latency := int64(h.inFlight.Load()), h.latency.Load()
	if latency == 0 {
		return inFlight * int64(time.Second)
	}
	return (inFlight + 1) * latency
}

// healthTable holds a mirrorHealth for each mirror URL.
type healthTable struct {
	mutex   sync.RWMutex
	mirrors map[string]*mirrorHealth
	// exploredAt is in Unix nanoseconds.
	exploredAt atomic.Int64
}

func (t *healthTable) lookup(url string) *mirrorHealth {
	t.mutex.RLock()
	health := t.mirrors[url]
	t.mutex.RUnlock()
	if health != nil {
		return health
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.mirrors == nil || len(t.mirrors) >= maxTrackedMirrors {
		t.mirrors = make(map[string]*mirrorHealth)
	}
	if t.mirrors[url] == nil {
		t.mirrors[url] = new(mirrorHealth)
	}
	return t.mirrors[url]
}

// startExploration returns true once in each explorationInterval.
func (t *healthTable) startExploration(now time.Time) bool {
	last := t.exploredAt.Load()
	return time.Duration(now.UnixNano()-last).Abs() >= explorationInterval && t.exploredAt.CompareAndSwap(last, now.UnixNano())
}

// selectBest returns one of the non-empty candidates and counts it as in flight.
// It takes the cheaper of two random mirrors of the best tier: verified, then
// unverified, then the same among those that are being avoided, then among those that
// do not answer. prefersConnected splits each tier, because a new connection costs more
// than a small read.
// Only a first attempt tests whether a silent mirror has recovered.
func (t *healthTable) selectBest(candidates []Mirror, now time.Time, prefersConnected, isFirst bool) (Mirror, *mirrorHealth) {
	type choice struct {
		index, tier int
		tieBreaker  uint32
		health      *mirrorHealth
	}
	precedes := func(a, b choice) bool {
		return b.health == nil || a.tier < b.tier || a.tier == b.tier && a.tieBreaker < b.tieBreaker
	}
	var best, second choice
	for index := range candidates {
		next := choice{index: index, tieBreaker: rand.Uint32(), health: t.lookup(candidates[index].URL)}
		if prefersConnected && !next.health.isConnected(now) {
			next.tier++
		}
		if !candidates[index].Verified {
			next.tier += 2
		}
		isAvoided, silence := next.health.isAvoided(now), &next.health.silence
		if silence.isSuspected() && (isAvoided || next.health.inFlight.Load() > 0 || !isFirst && silence.isConfirmed.Load()) {
			next.tier += 8
		} else if isAvoided {
			next.tier += 4
		}
		if precedes(next, best) {
			best, second = next, best
		} else if precedes(next, second) {
			second = next
		}
	}
	if second.health != nil && second.tier == best.tier && second.health.computeCost() < best.health.computeCost() {
		best = second
	}
	best.health.inFlight.Add(1)
	return candidates[best.index], best.health
}

func (d *Downloader) recordSuccess(done *attempt) {
	length := done.query.Span.Length
	d.counters.verifiedBytes.Add(length)
	done.health.failureCount.Store(0)
	done.health.succeededAt.Store(done.start.UnixNano())
	if done.spreadWidth > 0 && d.options.AllMirrors != nil && done.query.IsSpreadable() {
		d.spreads.update(done.query.Object.ID, done.spreadWidth, d.options.AllMirrors)
	}
	done.health.addLatency(done.latency + done.transferTime)
	d.timing.addLatency(done.start, done.latency, done.health.silence.endedAt.Load() >= done.start.UnixNano())
	if length >= minTransferSample {
		d.timing.timePerKiB.add(done.transferTime / time.Duration(length>>10))
	}
}

func (d *Downloader) recordFailure(done *attempt) {
	d.counters.failureCount.Add(1)
	d.counters.wastedBytes.Add(done.receivedBytes.Load())
	if wrongBytes, ok := errors.AsType[*wrongBytesError](done.err); ok {
		done.health.avoidFor(wrongBytesBackoff)
		if d.options.OnWrongBytes != nil {
			d.options.OnWrongBytes(done.mirror, done.query.Object, wrongBytes.offset)
		}
		return
	}
	if errors.Is(done.err, syscall.EMFILE) {
		return // The cause is in this process.
	} else if isTimeout(done.err) {
		d.recordTimeout(done, time.Now())
	} else if !done.hasResponse.Load() {
		done.health.silence.recordResponse(time.Now()) // A refused connection costs no wait.
	}
	status, ok := errors.AsType[*statusError](done.err)
	switch {
	case ok && status.concernsObject():
	case ok && status.retryAfter > 0:
		done.health.avoidFor(min(status.retryAfter, maxBackoff))
	default:
		done.health.backOff()
	}
}

// recordTimeout accounts for an attempt that is late at now.
func (d *Downloader) recordTimeout(late *attempt, now time.Time) {
	if late.hasResponse.Load() || d.starvation.isActive(now) && now.Sub(late.start) < maxUnbudgetedDelay {
		return
	}
	silence := &late.health.silence
	silence.recordTimeout(late.start, now, d.computeSilenceThreshold())
	if silence.isConfirmed.Load() {
		late.health.backOff()
	}
}

// recordLoser accounts for an attempt that was still running when the race
// ended. One that a later attempt overtook is slow, paused or trickling.
func (d *Downloader) recordLoser(loser, winner *attempt) {
	if errors.Is(loser.err, ErrVerification) {
		d.recordFailure(loser)
		return
	}
	d.counters.wastedBytes.Add(loser.receivedBytes.Load())
	if winner != nil && loser.start.Before(winner.start) {
		loser.health.addLatency(time.Since(loser.start))
		loser.health.backOff()
		d.recordTimeout(loser, time.Now())
	}
}

type counters struct {
	verifiedBytes, wastedBytes, hedgeCount, failureCount, searchCount atomic.Int64
}

// Statistics holds a Downloader's totals.
type Statistics struct {
	// VerifiedBytes arrived in segments that were used.
	VerifiedBytes int64
	// WastedBytes arrived in requests that failed or were overtaken.
	WastedBytes int64
	// HedgeCount is the number of requests started beside a slow one.
	HedgeCount int64
	// FailureCount is the number of requests that failed.
	FailureCount int64
	// SearchCount is the number of segments that started or joined a search of all servers.
	SearchCount int64
}

// Statistics returns the totals since New.
func (d *Downloader) Statistics() Statistics {
	return Statistics{
		VerifiedBytes: d.counters.verifiedBytes.Load(),
		WastedBytes:   d.counters.wastedBytes.Load(),
		HedgeCount:    d.counters.hedgeCount.Load(),
		FailureCount:  d.counters.failureCount.Load(),
		SearchCount:   d.counters.searchCount.Load(),
	}
}
