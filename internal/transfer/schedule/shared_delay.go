package schedule

import (
	"slices"
	"time"
)

const (
	// sharedDelayServerCount servers must all be late to show a delay at the reader.
	sharedDelayServerCount = 3
	// From minCongestedDelay the reader counts as congested.
	minCongestedDelay = 40 * time.Millisecond
	// Without a further header, a delay stands for twice its length and minSharedDelayLifetime.
	minSharedDelayLifetime = 250 * time.Millisecond
	// A delay that has lasted for maxCongestedTime may be a new path, so round trips include it from then on.
	maxCongestedTime = time.Minute
)

// sharedDelay measures the time by which the headers of all servers exceed their round trips. It is the queue
// before the reader's link or CPU, including that of other programs, which the reader's own bytes do not show.
type sharedDelay struct {
	// samples holds the last excess of each of the latest servers, oldest first.
	samples []delaySample
	// value is the least of them, or 0 below minCongestedDelay.
	value                     time.Duration
	sampledAt, congestedSince time.Time
	// hasBacklog keeps the reader congested while jobs wait for the reduced window. One timely header would otherwise admit them all.
	hasBacklog bool
}

type delaySample struct {
	source *server
	excess time.Duration
}

func (d *sharedDelay) isCongested() bool { return d.value > 0 || d.hasBacklog }

// recordLatency takes the time from a request on an open connection to its header.
func (d *sharedDelay) recordLatency(now time.Time, source *server, latency time.Duration) {
	if source.roundTrip == 0 && source.region.roundTrip == 0 {
		return
	}
	d.samples = slices.DeleteFunc(d.samples, func(other delaySample) bool { return other.source == source })
	d.samples = append(slices.Delete(d.samples, 0, max(len(d.samples)+1-sharedDelayServerCount, 0)), delaySample{source, latency - source.predictRoundTrip()})
	least := maxQueueDelay
	for _, sample := range d.samples {
		least = min(least, sample.excess)
	}
	if len(d.samples) < sharedDelayServerCount || least < minCongestedDelay {
		if d.value = 0; !d.hasBacklog {
			d.congestedSince = time.Time{}
		}
		return
	}
	if d.congestedSince.IsZero() {
		d.congestedSince = now
	}
	d.value, d.sampledAt = least, now
}

// expire forgets a delay that no recent header confirms.
func (d *sharedDelay) expire(now time.Time) {
	if d.value > 0 && now.Sub(d.sampledAt) > 2*d.value+minSharedDelayLifetime {
		d.value, d.samples = 0, d.samples[:0]
	}
}

// hidesDistance reports whether a long time to a header says nothing about its server's round trip.
func (d *sharedDelay) hidesDistance(now time.Time) bool {
	return d.isCongested() && now.Sub(d.congestedSince) < maxCongestedTime
}
