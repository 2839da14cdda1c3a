package pacing

import (
	"math/rand/v2"
	"testing"
	"time"
)

const samplesPerSecond = 4

// runEstimator offers demand bytes a second for a minute to a link of the given capacity. It returns the
// delivered bytes per second and the largest backlog of the second half. Peers are delayed by the link's
// queue, or always with hasExternalDelay. readerBacklog is queued at readers' own links.
func runEstimator(capacity, demand float64, readerBacklog int64, hasExternalDelay bool) (meanRate, maxBacklog float64) {
	var estimator Estimator
	now, backlog := time.Unix(1000, 0), 0.0
	for index := range 60 * samplesPerSecond {
		offered := demand
		if rate := estimator.Rate(now); rate > 0 {
			offered = min(demand, float64(rate))
		}
		delivered := min(capacity, backlog*samplesPerSecond+offered)
		backlog += (offered - delivered) / samplesPerSecond
		now = now.Add(time.Second / samplesPerSecond)
		sample := Sample{DeliveredBytesPerSecond: delivered, BacklogBytes: int64(backlog) + readerBacklog}
		estimator.Observe(now, sample, estimator.IsBacklogged(now, sample) && (hasExternalDelay || backlog > capacity/20))
		if index >= 30*samplesPerSecond {
			meanRate += delivered / (30 * samplesPerSecond)
			maxBacklog = max(maxBacklog, backlog)
		}
	}
	return meanRate, maxBacklog
}

func TestEstimateFillsAnUnknownLinkWithAShortQueue(t *testing.T) {
	for _, capacity := range []float64{500e3, 2.5e6, 250e6} {
		rate, backlog := runEstimator(capacity, 10*capacity, 0, false)
		if rate < 0.9*capacity || backlog > capacity/2 {
			t.Errorf("capacity=%.0f: rate=%.0f backlog=%.0f, expected 90%% and at most 0.5 s", capacity, rate, backlog)
		}
	}
}

func TestSlowReadersOrDelayedPeersAloneDoNotLowerTheRate(t *testing.T) {
	const capacity, demand = 100e6, 50e6
	if rate, _ := runEstimator(capacity, demand, 1<<30, false); rate < 0.999*demand {
		t.Errorf("rate=%.0f with slow readers, expected %.0f", rate, demand)
	}
	if rate, _ := runEstimator(capacity, demand, 0, true); rate < 0.999*demand {
		t.Errorf("rate=%.0f with delayed peers, expected %.0f", rate, demand)
	}
	if rate, _ := runEstimator(capacity, demand, 1<<30, true); rate < 0.85*demand {
		t.Errorf("rate=%.0f with both, expected at least 85%% of %.0f", rate, demand)
	}
}

func TestEstimateExpires(t *testing.T) {
	var estimator Estimator
	now := time.Unix(1000, 0)
	for range confirmationCount {
		estimator.Observe(now, Sample{BacklogBytes: 1 << 20}, true)
	}
	if before, after := estimator.Rate(now), estimator.Rate(now.Add(estimateLifetime+1)); before == 0 || after != 0 {
		t.Errorf("Rate = %d and then %d, expected an estimate and then 0", before, after)
	}
}

func TestUnconfirmedEstimateRisesQuickly(t *testing.T) {
	var estimator Estimator
	now := time.Unix(1000, 0)
	for range confirmationCount {
		estimator.Observe(now, Sample{DeliveredBytesPerSecond: 1e6}, true)
	}
	estimator.Observe(now, Sample{}, false)
	early, late := estimator.Rate(now.Add(3*time.Second)), estimator.Rate(now.Add(8*time.Second))
	if early > 1.5e6 || late < 20e6 {
		t.Errorf("Rate = %d after 3 s and %d after 8 s, expected at most 1.5 and at least 20 times the capacity", early, late)
	}
}

func TestBriefSaturationSetsNoRate(t *testing.T) {
	var estimator Estimator
	now := time.Unix(1000, 0)
	for index := range 100 {
		estimator.Observe(now, Sample{BacklogBytes: 1 << 20}, index%3 != 0)
	}
	if actual := estimator.Rate(now); actual != 0 {
		t.Errorf("Rate = %d, expected 0", actual)
	}
}

func TestEstimateRisesWithinTwoSecondsOfASlowPath(t *testing.T) {
	const slowCapacity, demand = 500e3, 20e6
	for slowSampleCount := confirmationCount; slowSampleCount < 40; slowSampleCount++ {
		var estimator Estimator
		now, backlog := time.Unix(1000, 0), 0.0
		for index := range slowSampleCount + 2*samplesPerSecond {
			capacity, offered := slowCapacity, demand
			if index >= slowSampleCount {
				capacity = 1e9
			}
			if rate := estimator.Rate(now); rate > 0 {
				offered = min(demand, float64(rate))
			}
			delivered := min(capacity, backlog*samplesPerSecond+offered)
			backlog = min(backlog+(offered-delivered)/samplesPerSecond, slowCapacity)
			now = now.Add(time.Second / samplesPerSecond)
			sample := Sample{DeliveredBytesPerSecond: delivered, BacklogBytes: int64(backlog)}
			estimator.Observe(now, sample, estimator.IsBacklogged(now, sample))
		}
		if actual := estimator.Rate(now); actual != 0 && actual < demand {
			t.Errorf("slowSampleCount=%d: Rate = %d after 2 s of a fast path, expected none or at least %.0f", slowSampleCount, actual, demand)
		}
	}
}

// The processes stall in every third sample, as on a machine without idle CPU, and the peers are always delayed.
func TestStallsDoNotLowerTheEstimateBelowTheDeliveredRate(t *testing.T) {
	const demand, backlogBytes = 20e6, 5 << 20
	var estimator Estimator
	now, lowestRate := time.Unix(1000, 0), demand
	for index := range 60 * samplesPerSecond {
		delivered := demand
		if rate := estimator.Rate(now); rate > 0 {
			delivered = min(demand, float64(rate))
			lowestRate = min(lowestRate, delivered)
		}
		if index%3 == 2 {
			delivered /= 20
		}
		now = now.Add(time.Second / samplesPerSecond)
		sample := Sample{DeliveredBytesPerSecond: delivered, BacklogBytes: min(int64(delivered), backlogBytes)}
		if index < 2*confirmationCount {
			sample.BacklogBytes = backlogBytes
		}
		estimator.Observe(now, sample, estimator.IsBacklogged(now, sample) && (index < 2*confirmationCount || index%3 == 2))
	}
	if lowestRate < demand/4 {
		t.Errorf("lowestRate=%.0f, expected at least a quarter of demand=%.0f", lowestRate, demand)
	}
}

func TestEstimateFollowsALinkThatBecomesSlower(t *testing.T) {
	const fastCapacity, slowCapacity = 100e6, 2e6
	var estimator Estimator
	now := time.Unix(1000, 0)
	for index := range historySampleCount + 6*samplesPerSecond {
		sample := Sample{DeliveredBytesPerSecond: fastCapacity}
		if index >= historySampleCount {
			sample = Sample{DeliveredBytesPerSecond: slowCapacity, BacklogBytes: slowCapacity}
		}
		now = now.Add(time.Second / samplesPerSecond)
		estimator.Observe(now, sample, estimator.IsBacklogged(now, sample))
	}
	if actual := estimator.Rate(now); actual == 0 || actual > slowCapacity {
		t.Errorf("Rate = %d after 6 s, expected an estimate of at most slowCapacity=%.0f", actual, slowCapacity)
	}
}

// The path, or a lack of CPU time, delays every packet by 0.5 s. Readers move to other servers while this one has a queue.
func TestDelayThatPacingDoesNotRemoveKeepsTheRate(t *testing.T) {
	const fullDemand, pathDelaySeconds = 20e6, 0.5
	var estimator Estimator
	random := rand.New(rand.NewPCG(1, 1))
	now, queuedBytes, deliveredBytes := time.Unix(1000, 0), 0.0, 0.0
	for range 60 * samplesPerSecond {
		rate := float64(estimator.Rate(now))
		if rate == 0 {
			rate = 3 * fullDemand
		}
		if queuedBytes < rate/samplesPerSecond {
			queuedBytes += fullDemand / samplesPerSecond
		}
		delivered := min(rate*(0.5+random.Float64()/2), queuedBytes*samplesPerSecond)
		queuedBytes -= delivered / samplesPerSecond
		deliveredBytes += delivered / samplesPerSecond
		now = now.Add(time.Second / samplesPerSecond)
		sample := Sample{DeliveredBytesPerSecond: delivered, BacklogBytes: int64(delivered * pathDelaySeconds)}
		estimator.Observe(now, sample, estimator.IsBacklogged(now, sample))
	}
	if share := deliveredBytes / (60 * fullDemand); share < 0.8 {
		t.Errorf("share=%.3f of the demand was delivered, expected at least 0.8", share)
	}
}
