package gossip

import (
	"slices"
	"time"
)

// VoterClock tells the voters' time to freshness certificates, which tolerate an error of only a second.
type VoterClock struct{ clock *meshClock }

// ReadBounds returns the median of 2f+1 or more voters' clocks twice, without the dead band of voter time. With fewer
// samples f liars can move voter time, so it returns that time and the local clock, the earlier one first.
func (v VoterClock) ReadBounds() (earliest, latest time.Time) {
	local := v.clock.readLocal().Round(0)
	if offset := v.clock.boundedOffset.Load(); offset != nil {
		return local.Add(*offset), local.Add(*offset)
	}
	offset := time.Duration(v.clock.voterOffset.Load())
	return local.Add(min(offset, 0)), local.Add(max(offset, 0))
}

// computeBoundedOffset returns the median of offsets if that lies between two correct voters' clocks, and otherwise nil.
func computeBoundedOffset(offsets []time.Duration, voterCount int) *time.Duration {
	if faultCount := (voterCount - 1) / 3; len(offsets) < max(2*faultCount+1, minOutvotingClockCount) {
		return nil
	}
	return new(computeMedian(offsets))
}

// computeMedian sorts offsets. Of an even count it returns the midpoint, so that two equal groups of clocks agree on one time.
func computeMedian(offsets []time.Duration) time.Duration {
	slices.Sort(offsets)
	return (offsets[(len(offsets)-1)/2] + offsets[len(offsets)/2]) / 2
}
