package pacing

import (
	"math"
	"time"
)

const (
	// A backlog below either bound is the normal content of a network path.
	minBacklogBytes    = 64 << 10
	minBacklogDuration = 200 * time.Millisecond
	// A delivery rate within this fraction of the paced rate was limited by the pacing, not by the link.
	pacingTolerance = 0.15
	// These multiply the capacity: while the link's queue drains, afterwards, and for each further second.
	drainGain, steadyGain, growthPerSecond = 0.5, 0.9, 1.1
	// After probeSpacing samples without saturation, or backloggedProbeSpacing if the sockets have a backlog, one sample is
	// paced at probeGain. If the link delivers more than the estimate, that rate replaces it, and a probe at startupGain follows.
	// If the link delivers that too, the estimate ends.
	probeSpacing, backloggedProbeSpacing = 2, 5
	probeGain, startupGain               = 1.5, 2.5
	// A right estimate saturates a busy link again within confirmationTime. After that the rate
	// doubles every second until estimateLifetime, which bounds the harm of a wrong one.
	confirmationTime, estimateLifetime = 4 * time.Second, 12 * time.Second
	// A first estimate needs confirmationCount saturated samples in a row. A burst of inbound bytes, or a
	// pause of the process, looks like saturation for a shorter time.
	confirmationCount = 4
	// A saturated sample below minSaturatedShare of the estimate contradicts it: the delay has another cause, or the link has
	// changed. maxContradictionCount of them end the estimate, so that a lower one comes only from samples without pacing.
	minSaturatedShare, maxContradictionCount = 0.75, 2
	// The peak rate is the highest mean of meanSampleCount consecutive samples among the last historySampleCount.
	meanSampleCount, historySampleCount = 4, 16
	// minCapacity, in bytes per second, keeps an outage from stopping all responses afterwards.
	minCapacity = 128 << 10
)

// Sample describes the public sockets during a short interval.
type Sample struct {
	// DeliveredBytesPerSecond counts the bytes that readers acknowledged.
	DeliveredBytesPerSecond float64
	// BacklogBytes was unacknowledged at both ends of the interval, on sockets that only their path limits.
	BacklogBytes int64
}

// hasBacklog reports whether a link of bytesPerSecond has more bytes queued than a network path holds.
func (s Sample) hasBacklog(bytesPerSecond float64) bool {
	return float64(s.BacklogBytes) >= max(bytesPerSecond*minBacklogDuration.Seconds(), minBacklogBytes)
}

// deliveryHistory holds the delivery rates of the last samples, oldest first.
type deliveryHistory [historySampleCount]float64

func (h *deliveryHistory) addRate(bytesPerSecond float64) {
	copy(h[:], h[1:])
	h[len(h)-1] = bytesPerSecond
}

// computePeakRate returns the highest rate that the link has delivered. A stall of the server, the path or
// the readers lowers single samples, and pacing lowers them all, but neither lowers the link's capacity.
func (h *deliveryHistory) computePeakRate() (peakRate float64) {
	sum := 0.0
	for index, rate := range h {
		sum += rate
		if index >= meanSampleCount {
			sum -= h[index-meanSampleCount]
		}
		peakRate = max(peakRate, sum/meanSampleCount)
	}
	return peakRate
}

// Estimator finds the capacity of a link whose rate is unknown or overstated. The link is
// saturated when public sockets have a backlog and round trips to peers are delayed as well:
// readers on slow links cause only the first, and other traffic only the second. The delivery
// rate of a saturated link is its capacity, unless the link has recently delivered more. The zero value has no estimate.
type Estimator struct {
	history        deliveryHistory
	capacity       float64
	saturatedAt    time.Time
	isDraining     bool
	saturatedCount int
	// contradictionCount samples have contradicted the estimate since one confirmed it.
	contradictionCount int
	// unsaturatedCount samples have followed the last saturated one or probe.
	unsaturatedCount int
	// gain is 0 unless the current sample is a probe.
	gain float64
}

// IsBacklogged reports whether sample suggests saturation, so that the peers have to be probed.
func (e *Estimator) IsBacklogged(now time.Time, sample Sample) bool {
	rate := float64(e.Rate(now))
	if math.Abs(sample.DeliveredBytesPerSecond-rate) < pacingTolerance*rate {
		return false
	}
	return sample.hasBacklog(max(sample.DeliveredBytesPerSecond, e.history.computePeakRate()))
}

// Observe applies sample. isSaturated means that IsBacklogged held and most peers were delayed.
func (e *Estimator) Observe(now time.Time, sample Sample, isSaturated bool) {
	e.history.addRate(sample.DeliveredBytesPerSecond)
	e.saturatedCount++
	if !isSaturated {
		e.saturatedCount = 0
	}
	isSaturated = isSaturated && (e.Rate(now) > 0 || e.saturatedCount >= confirmationCount)
	// A queue on the server's own link keeps that link at its capacity, however slowly the server paces.
	if isSaturated && e.Rate(now) > 0 && sample.DeliveredBytesPerSecond < minSaturatedShare*e.capacity {
		e.contradictionCount++
		if e.contradictionCount >= maxContradictionCount {
			*e = Estimator{history: e.history}
		}
		return
	}
	if isSaturated {
		e.contradictionCount = 0
		capacity := max(sample.DeliveredBytesPerSecond, minCapacity)
		if e.isDraining {
			// Acknowledgements arrive in bursts while lost packets are recovered.
			capacity = (capacity + e.capacity) / 2
		}
		e.capacity = max(capacity, e.history.computePeakRate())
		e.saturatedAt = now
	}
	e.isDraining = isSaturated
	e.updateProbe(sample, isSaturated)
}

// updateProbe evaluates a probe that has ended with sample, and sets the gain of the next sample.
func (e *Estimator) updateProbe(sample Sample, isSaturated bool) {
	e.unsaturatedCount++
	switch {
	case !isSaturated && e.gain == startupGain && sample.DeliveredBytesPerSecond > (1-pacingTolerance)*startupGain*e.capacity:
		*e = Estimator{history: e.history}
	case !isSaturated && e.gain > 0 && sample.DeliveredBytesPerSecond > (1+pacingTolerance)*e.capacity:
		e.capacity, e.gain = sample.DeliveredBytesPerSecond, startupGain
	case isSaturated || e.gain > 0:
		e.gain, e.unsaturatedCount = 0, 0
	case e.unsaturatedCount >= backloggedProbeSpacing || (e.unsaturatedCount >= probeSpacing && !sample.hasBacklog(sample.DeliveredBytesPerSecond)):
		e.gain = probeGain
	}
}

// Rate returns the bytes per second at which to pace, or 0 without an estimate.
func (e *Estimator) Rate(now time.Time) int64 {
	age := now.Sub(e.saturatedAt)
	switch {
	case age > estimateLifetime:
		return 0
	case e.isDraining:
		return int64(e.capacity * drainGain)
	default:
		gain := steadyGain * math.Pow(growthPerSecond, min(age, confirmationTime).Seconds()) * math.Exp2(max(age-confirmationTime, 0).Seconds())
		return int64(e.capacity * max(gain, e.gain))
	}
}
