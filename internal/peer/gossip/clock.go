package gossip

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minClockOffset is the smallest correction. It leaves a correct clock untouched by noise.
	minClockOffset = 500 * time.Millisecond
	// maxClockOffset bounds a sample, so that sums of offsets cannot overflow.
	maxClockOffset = 100 * 365 * 24 * time.Hour
	// maxSampleRoundTrip bounds the error of a sample, which is half its round trip.
	maxSampleRoundTrip = 4 * time.Second
	sampleLifetime     = time.Hour
	// clockStepThreshold is the jump of the local clock that invalidates the samples.
	clockStepThreshold = 2 * time.Second
)

// meshClock corrects the local clock by the median offset of the network prefixes, its own
// included. It samples only peers that this node chose, so contacting it gains no influence.
type meshClock struct {
	readLocal func() time.Time
	offset    atomic.Int64

	mutex   sync.Mutex
	samples map[string]clockSample // By prefix.
	// A step shows as a difference between the local and the monotonic time since the last check.
	checkedLocal, checkedMonotonic time.Time
}

type clockSample struct {
	offset  time.Duration
	takenAt time.Time
}

func newMeshClock(readLocal func() time.Time) *meshClock {
	return &meshClock{readLocal: readLocal, samples: map[string]clockSample{}, checkedLocal: readLocal().Round(0), checkedMonotonic: time.Now()}
}

// detectStep reports whether the local clock jumped, and then discards the samples. The
// offset absorbs the jump until new samples show whether the clock or the machine paused.
func (c *meshClock) detectStep() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.detectStepLocked()
}

func (c *meshClock) detectStepLocked() bool {
	local, monotonic := c.readLocal().Round(0), time.Now()
	step := local.Sub(c.checkedLocal) - monotonic.Sub(c.checkedMonotonic)
	c.checkedLocal, c.checkedMonotonic = local, monotonic
	if step.Abs() < clockStepThreshold {
		return false
	}
	if len(c.samples) > 0 {
		c.offset.Add(-int64(step))
	}
	clear(c.samples)
	return true
}

// addSample records a peer's time from a response that just arrived. prefixCount is the
// number of prefixes in the mesh.
func (c *meshClock) addSample(prefix string, remote time.Time, roundTrip time.Duration, prefixCount int) {
	if roundTrip > maxSampleRoundTrip {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectStepLocked()
	offset := max(-maxClockOffset, min(maxClockOffset, remote.Sub(c.checkedLocal))) + roundTrip/2
	c.samples[prefix] = clockSample{offset, time.Now()}
	offsets := []time.Duration{0}
	for prefix, sample := range c.samples {
		if time.Since(sample.takenAt) > sampleLifetime {
			delete(c.samples, prefix)
		} else {
			offsets = append(offsets, sample.offset)
		}
	}
	if len(offsets) < min(3, prefixCount) {
		return
	}
	slices.Sort(offsets)
	lower, upper := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	median := max(lower, min(upper, 0)) // Of an even count, the value nearest the local clock.
	if prefixCount == 2 {
		median = (lower + upper) / 2 // Neither can outvote the other, so both meet halfway.
	}
	if median.Abs() < minClockOffset {
		median = 0
	}
	if (median-time.Duration(c.offset.Load())).Abs() >= minClockOffset || median == 0 {
		c.offset.Store(int64(median))
	}
}

// Now returns mesh time: the local clock plus [Service.ClockOffset]. It has no monotonic reading.
func (s *Service) Now() time.Time { return s.clock.readLocal().Round(0).Add(s.ClockOffset()) }

// ClockOffset returns the median of the other operators' clocks minus the local one, or zero
// if that is below half a second.
func (s *Service) ClockOffset() time.Duration { return time.Duration(s.clock.offset.Load()) }
