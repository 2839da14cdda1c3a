package upload

import (
	"cmp"
	"fmt"
	"sync"
	"time"
)

const (
	// A lone push is measured over each trialPeriod, after the first, in which it fills the buffers.
	trialPeriod = 5 * time.Second
	// Another feeder is tried only while minTrialBytes and minTrialDuration remain, and at most maxTrialCount times in a batch.
	minTrialBytes    = 8 << 20
	minTrialDuration = 30 * time.Second
	maxTrialCount    = 3
)

// errSlowFeeder makes a feeder fetch the rest from the next one.
var errSlowFeeder = fmt.Errorf("%w: another feeder may be faster", errStarved)

// feederTrials tells a slow feeder from a slow uplink, which a lone push cannot, by moving the push to another
// holder. That one has fetched the same bytes, so few are sent twice. It is safe for concurrent use.
type feederTrials struct {
	mutex              sync.Mutex
	count              int
	bestBytesPerSecond float64
}

// startTrial reports whether to replace a feeder: if it is the first, or has half the rate of an earlier one.
func (f *feederTrials) startTrial(bytesPerSecond float64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.count == maxTrialCount || (f.count > 0 && 2*bytesPerSecond > f.bestBytesPerSecond) {
		return false
	}
	f.count, f.bestBytesPerSecond = f.count+1, max(f.bestBytesPerSecond, bytesPerSecond)
	return true
}

// newFeederCheck returns a function that is called periodically during flow, and reports whether to replace its server.
func (t *transfer) newFeederCheck(flow *Flow) func() bool {
	c := t.batch
	periodStart, periodBytes := time.Now(), int64(-1)
	return func() bool {
		writtenBytes, isAlone := flow.describe()
		duration, startBytes := time.Since(periodStart), periodBytes
		if duration < trialPeriod || c.rule.OperatorCount < 2 {
			return false
		}
		if periodStart, periodBytes = time.Now(), writtenBytes; startBytes < 0 || !isAlone {
			return false
		}
		bytesPerSecond, remainingBytes := float64(writtenBytes-startBytes)/duration.Seconds(), flow.size-writtenBytes
		isSlow := lagFactor*computeTransferTime(writtenBytes-startBytes, cmp.Or(c.Members.Servers[t.server].LinkMbit, 10*assumedLinkMbit)) < duration
		isLong := remainingBytes > minTrialBytes && float64(remainingBytes) > bytesPerSecond*minTrialDuration.Seconds()
		return isSlow && isLong && c.trials.startTrial(bytesPerSecond)
	}
}
