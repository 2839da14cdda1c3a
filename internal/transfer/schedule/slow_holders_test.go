package schedule

import (
	"slices"
	"testing"
	"time"
)

// modelledHolder answers after latency, and sends each body at rate bytes a second.
type modelledHolder struct {
	latency time.Duration
	rate    float64
}

type modelledRead struct {
	job       *Job
	startedAt time.Time
}

// runSteadyReads starts a read of a piece in each interval for duration, and returns the sorted latencies. holders is indexed
// by region. A read that has not ended counts with its age.
func runSteadyReads(f *fixture, mirrors []Mirror, holders map[string]modelledHolder, interval, duration time.Duration) (latencies []time.Duration) {
	const tick = 2 * time.Millisecond
	var reads []modelledRead
	var probes []Probe
	for elapsed := time.Duration(0); elapsed < duration; elapsed += tick {
		if f.advance(tick); elapsed%interval == 0 {
			task := newPieceTask(PieceSize)
			task.Wake = func() {}
			reads = append(reads, modelledRead{f.StartJob(f.now, task, mirrors), f.now})
		}
		probes = slices.DeleteFunc(probes, func(probe Probe) bool {
			isAnswered := f.now.Sub(probe.server.probedAt) >= 2*holders[probe.server.region.name].latency
			if isAnswered {
				probe.Finish(f.now, Result{})
			}
			return isAnswered
		})
		reads = slices.DeleteFunc(reads, func(read modelledRead) bool {
			for _, attempt := range slices.Clone(read.job.running) {
				holder := holders[attempt.Mirror.Region]
				if !attempt.hasResponse() && f.now.Sub(attempt.sentAt) < holder.latency {
					continue
				}
				attempt.RecordHeader(f.now, Header{})
				count := min(int64(holder.rate*tick.Seconds()), attempt.pendingBytes)
				if attempt.RecordBytes(f.now, count, attempt.receivedBytes+count); attempt.pendingBytes == 0 {
					attempt.Finish(f.now, Result{})
				}
			}
			step := read.job.Poll(f.now)
			probes = append(probes, step.Probes...)
			if step.State != Complete {
				return false
			}
			read.job.Close(f.now)
			latencies = append(latencies, f.now.Sub(read.startedAt))
			return true
		})
	}
	for _, read := range reads {
		latencies = append(latencies, f.now.Sub(read.startedAt))
	}
	slices.Sort(latencies)
	return latencies
}

// measureMedianBesideSlowHolders returns the median latency of 10 reads of a piece each second, for 20 s after slowCount holders
// in the reader's region have become slow. One holder in another region delivers a piece in 124 ms throughout.
func measureMedianBesideSlowHolders(slowCount int, slow modelledHolder) time.Duration {
	const interval, remoteRoundTrip = 100 * time.Millisecond, 90 * time.Millisecond
	f := newFixtureWithoutSlowStart()
	f.AssumeRoundTrip("eu", testRoundTrip)
	f.AssumeRoundTrip("us", remoteRoundTrip)
	mirrors := slices.Concat(newMirrors("eu", slowCount), newMirrors("us", 1))
	holders := map[string]modelledHolder{"eu": {testRoundTrip, 60e6}, "us": {remoteRoundTrip, 30e6}}
	runSteadyReads(f, mirrors, holders, interval, 10*time.Second)
	holders["eu"] = slow
	latencies := runSteadyReads(f, mirrors, holders, interval, 20*time.Second)
	return latencies[len(latencies)/2]
}

func TestReaderLeavesSlowHoldersForADistantOne(t *testing.T) {
	t.Parallel()
	const maxMedian = 250 * time.Millisecond
	for _, slowCount := range []int{1, 2, 3, 4, 7, 20} {
		for _, slow := range []modelledHolder{
			{testRoundTrip, 20e3}, {testRoundTrip, 300e3}, {testRoundTrip, 1e6}, {testRoundTrip, 2e6},
			{70 * time.Millisecond, 20e3}, {70 * time.Millisecond, 300e3}, {500 * time.Millisecond, 60e6},
		} {
			if actual := measureMedianBesideSlowHolders(slowCount, slow); actual > maxMedian {
				t.Errorf("slowCount=%d slow=%+v: median=%v, expected at most %v", slowCount, slow, actual, maxMedian)
			}
		}
	}
}
