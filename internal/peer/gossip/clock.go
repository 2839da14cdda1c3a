package gossip

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// minClockOffset is the smallest correction. It leaves a correct clock untouched by noise.
	minClockOffset = 500 * time.Millisecond
	// maxClockOffset bounds a sample, so that sums of offsets cannot overflow.
	maxClockOffset = 100 * 365 * 24 * time.Hour
	// maxSampleRoundTrip bounds the error of a sample, which is at most its round trip.
	maxSampleRoundTrip = 4 * time.Second
	sampleLifetime     = time.Hour
	// clockStepThreshold is the jump of the local clock that invalidates the samples.
	clockStepThreshold = 2 * time.Second
	// maxRequiredClockCount bounds the voters' clocks that a server waits for, and keeps sampling.
	maxRequiredClockCount = 7
	// minOutvotingClockCount is the fewest clocks whose median one wrong clock cannot move.
	minOutvotingClockCount = 3
)

// meshClock corrects the local clock by the median offset of the voters, since only their faults
// are bounded. It samples only peers that this node chose, so contacting it gains no influence.
type meshClock struct {
	readLocal func() time.Time
	self      signing.PublicKey
	// samplingTimeout is how long after a start or a step a missing sample is waited for.
	samplingTimeout time.Duration
	// offset gives mesh time, and voterOffset the time of headers. They differ only with fewer than three voters' samples.
	offset, voterOffset atomic.Int64
	// reportedOffset is added to the local clock in this server's own sample. It is majorityOffset while
	// too few clocks answer for a new one, so that a corrected clock stays corrected, and otherwise 0.
	reportedOffset atomic.Int64
	// boundedOffset is the last result of computeBoundedOffset.
	boundedOffset atomic.Pointer[time.Duration]

	mutex             sync.Mutex
	samples           map[signing.PublicKey]clockSample
	samplingStartedAt time.Time
	// majorityOffset is the last median of at least minOutvotingClockCount clocks, taken at majorityAt.
	majorityOffset time.Duration
	majorityAt     time.Time
	// A step shows as a difference between the local and the monotonic time since the last check.
	checkedLocal, checkedMonotonic time.Time
}

type clockSample struct {
	offset  time.Duration
	takenAt time.Time
}

func newMeshClock(readLocal func() time.Time, self signing.PublicKey, samplingTimeout time.Duration) *meshClock {
	return &meshClock{
		readLocal: readLocal, self: self, samplingTimeout: samplingTimeout, samples: map[signing.PublicKey]clockSample{},
		samplingStartedAt: time.Now(), checkedLocal: readLocal().Round(0), checkedMonotonic: time.Now(),
	}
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
		c.voterOffset.Add(-int64(step))
	} else {
		// No peer may answer for a long time, so a suspension must not be absorbed.
		absorbCorrectingStep(&c.offset, step)
		absorbCorrectingStep(&c.voterOffset, step)
	}
	// Two suspended servers that reported the absorbed step would confirm each other's error.
	absorbCorrectingStep(&c.reportedOffset, step)
	if !c.majorityAt.IsZero() {
		c.majorityOffset -= step
	}
	clear(c.samples)
	c.boundedOffset.Store(nil)
	c.samplingStartedAt = monotonic
	return true
}

// absorbCorrectingStep subtracts step from offset if that brings offset closer to zero.
func absorbCorrectingStep(offset *atomic.Int64, step time.Duration) {
	if previous := time.Duration(offset.Load()); (previous - step).Abs() < previous.Abs() {
		storeMedian(offset, []time.Duration{previous - step})
	}
}

// estimateOffset returns a peer's clock minus the local one. The peer read remote, truncated to
// milliseconds, at an unknown point of the roundTrip that ended at the local time receivedAt.
func estimateOffset(remote, receivedAt time.Time, roundTrip time.Duration) time.Duration {
	minOffset := max(-maxClockOffset, min(maxClockOffset, remote.Sub(receivedAt)))
	if minOffset <= 0 && minOffset+roundTrip+time.Millisecond >= 0 {
		return 0 // A delay in one direction, such as a handshake or a paused process, explains the sample.
	}
	return minOffset + roundTrip/2
}

// addSample records a peer's time from the response to a request sent at sentAt, and updates the offset.
func (c *meshClock) addSample(members *membership.Membership, peer signing.PublicKey, remote, sentAt time.Time) {
	if time.Since(sentAt) > maxSampleRoundTrip {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectStepLocked()
	c.samples[peer] = clockSample{estimateOffset(remote, c.checkedLocal, c.checkedMonotonic.Sub(sentAt)), time.Now()}
	maps.DeleteFunc(c.samples, func(_ signing.PublicKey, sample clockSample) bool { return time.Since(sample.takenAt) > sampleLifetime })
	c.updateOffsets(members)
}

func (c *meshClock) updateOffsets(members *membership.Membership) {
	voterCount, offsets := len(members.VoterSet()), c.selectVoterOffsets(members, 0)
	c.boundedOffset.Store(computeBoundedOffset(offsets, voterCount))
	if len(offsets) >= minOutvotingClockCount {
		c.storeMajority(offsets)
		storeMedian(&c.voterOffset, offsets)
		return
	}
	// Two voters cannot outvote a wrong clock, and audits go on without any, so the other operators count too.
	prefixOffsets := c.selectPrefixOffsets(members)
	if prefixOffsets == nil || (voterCount >= minOutvotingClockCount && !c.hasSamplingTimedOut()) {
		c.updateWithoutMajority(members)
		return
	}
	c.storeMajority(prefixOffsets)
	if len(offsets) == 2 {
		// The prefixes are a third clock, which cannot move two voters that agree.
		storeMedian(&c.voterOffset, append(offsets, c.majorityOffset))
	} else if voterCount <= minOutvotingClockCount {
		storeMedian(&c.voterOffset, prefixOffsets)
	}
}

func (c *meshClock) storeMajority(offsets []time.Duration) {
	storeMedian(&c.offset, offsets)
	c.majorityOffset, c.majorityAt = time.Duration(c.offset.Load()), time.Now()
	c.reportedOffset.Store(0)
}

// updateWithoutMajority makes one or two voters agree on a time, although neither can tell which clock is wrong.
func (c *meshClock) updateWithoutMajority(members *membership.Membership) {
	if len(members.VoterSet()) > minOutvotingClockCount {
		return
	}
	if c.isLocalClockConfirmed(members.VoterSet()) {
		c.majorityOffset = 0
	}
	c.reportedOffset.Store(int64(c.majorityOffset))
	// A peer reports its uncorrected clock until it has lost the majority too.
	if time.Since(c.majorityAt) < c.samplingTimeout {
		return
	}
	offsets, hasThirdClock := c.selectVoterOffsets(members, c.majorityOffset), members.StoringOperatorCount() >= minOutvotingClockCount
	if !hasThirdClock || c.hasSamplingTimedOut() {
		storeMedian(&c.offset, offsets)
	}
	if len(offsets) == 2 && len(members.VoterSet()) == 2 {
		// A retirement that is dated in the past would shorten the retention period.
		offsets = []time.Duration{slices.Max(offsets)}
	}
	storeMedian(&c.voterOffset, offsets)
}

// isLocalClockConfirmed reports whether every sample of a voter is closer to the local clock than to
// majorityOffset, as after a suspension or a gradual correction. For a sole voter, every peer's sample counts.
func (c *meshClock) isLocalClockConfirmed(voters membership.VoterSet) bool {
	isSoleVoter, isConfirmed := len(voters) == 1 && voters[0] == c.self, false
	for peer, sample := range c.samples {
		if !isSoleVoter && !slices.Contains(voters, peer) {
			continue
		}
		if sample.offset.Abs() >= (sample.offset - c.majorityOffset).Abs() {
			return false
		}
		isConfirmed = true
	}
	return isConfirmed
}

// readReportedTime returns the time that peers take as a sample.
func (c *meshClock) readReportedTime() time.Time {
	return c.readLocal().Add(time.Duration(c.reportedOffset.Load()))
}

// removeSample discards the sample of a peer that does not answer, since a server that starts now cannot take one.
func (c *meshClock) removeSample(peer signing.PublicKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.samples, peer)
}

// removeUnreachable is removeSample for each peer that isReachable rejects.
func (c *meshClock) removeUnreachable(isReachable func(signing.PublicKey) bool) {
	c.mutex.Lock()
	peers := slices.Collect(maps.Keys(c.samples))
	c.mutex.Unlock()
	for _, peer := range slices.DeleteFunc(peers, isReachable) {
		c.removeSample(peer)
	}
}

func (c *meshClock) hasSamplingTimedOut() bool {
	return time.Since(c.samplingStartedAt) >= c.samplingTimeout
}

// storeMedian leaves target as it is if offsets is empty.
func storeMedian(target *atomic.Int64, offsets []time.Duration) {
	if len(offsets) == 0 {
		return
	}
	median := computeMedian(offsets)
	if median.Abs() < minClockOffset {
		median = 0
	}
	if (median-time.Duration(target.Load())).Abs() >= minClockOffset || median == 0 {
		target.Store(int64(median))
	}
}

// selectVoterOffsets returns the offsets of the voters' clocks, or nil while too few are known.
func (c *meshClock) selectVoterOffsets(members *membership.Membership, ownOffset time.Duration) []time.Duration {
	voters := members.VoterSet()
	var offsets []time.Duration
	for _, voter := range voters {
		if sample, isSampled := c.samples[voter]; voter == c.self {
			offsets = append(offsets, ownOffset)
		} else if isSampled {
			offsets = append(offsets, sample.offset)
		}
	}
	requiredCount, minCount := min(voters.QuorumSize(), maxRequiredClockCount), minOutvotingClockCount
	if len(voters) <= minOutvotingClockCount {
		minCount = 1 // So few voters tolerate no fault.
	}
	if len(offsets) < requiredCount && (len(offsets) < minCount || !c.hasSamplingTimedOut()) {
		return nil
	}
	return offsets
}

// selectPrefixOffsets returns the latest offset of each network prefix, or nil while too few are known.
func (c *meshClock) selectPrefixOffsets(members *membership.Membership) (offsets []time.Duration) {
	latest := map[string]clockSample{}
	for peer, sample := range c.samples {
		if index := members.FindAccount(peer); index != membership.UnknownOperator && sample.takenAt.After(latest[members.Operators[index].Prefix].takenAt) {
			latest[members.Operators[index].Prefix] = sample
		}
	}
	if index := members.FindServerOperator(c.self); index != membership.UnknownOperator {
		latest[members.Operators[index].Prefix] = clockSample{}
	}
	if len(latest) < minOutvotingClockCount {
		return nil
	}
	for _, sample := range latest {
		offsets = append(offsets, sample.offset)
	}
	return offsets
}

// listUnsampled returns the voters other than this server without a sample from the last maxAge.
func (c *meshClock) listUnsampled(voters membership.VoterSet, maxAge time.Duration) []signing.PublicKey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(voters), func(voter signing.PublicKey) bool {
		return voter == c.self || time.Since(c.samples[voter].takenAt) < maxAge
	})
}

// Now returns mesh time: the local clock plus [Service.ClockOffset]. It has no monotonic reading.
func (s *Service) Now() time.Time { return s.clock.readLocal().Round(0).Add(s.ClockOffset()) }

// GetVoterTime returns the time of headers. Other operators cannot move it while two or more voters agree.
func (s *Service) GetVoterTime() time.Time {
	return s.clock.readLocal().Round(0).Add(time.Duration(s.clock.voterOffset.Load()))
}

// ClockOffset returns mesh time minus the local clock, or zero
// if that is below half a second.
func (s *Service) ClockOffset() time.Duration { return time.Duration(s.clock.offset.Load()) }
