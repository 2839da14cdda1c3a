package schedule

import (
	"slices"
	"testing"
	"time"
)

// measureLargeReadShare returns the share of a full link that a large read gets beside 64 loops of small reads.
// The responses share the link equally, as TCP connections do, and its losses keep the reader congested.
func measureLargeReadShare() float64 {
	const linkRate, queueDelay, tick, duration = 6e6, 100 * time.Millisecond, 5 * time.Millisecond, 40 * time.Second
	f, mirrors := newFixture(), newMirrors("eu", 5)
	f.measure(time.Millisecond, mirrors...)
	large, jobs := newPieceTask(PieceSize), make([]*Job, 64+16)
	large.Read = &Read{ByteCount: 1 << 30}
	var largeBytes, totalBytes int64
	for end := f.now.Add(duration); f.now.Before(end); f.advance(tick) {
		f.link.loss.lateShare, f.link.loss.sampledAt = 1, f.now
		var responses []*Attempt
		for index, job := range jobs {
			if job != nil && job.Poll(f.now).State != Complete {
				responses = append(responses, job.running...)
				continue
			}
			if job != nil {
				job.Close(f.now)
			}
			task := newPieceTask(30_000 + f.config.Random.Int64N(70_000))
			if index >= 64 {
				task, large.PieceIndex = large, large.PieceIndex+1
			}
			task.Wake = func() {}
			jobs[index] = f.StartJob(f.now, task, mirrors)
		}
		responses = slices.DeleteFunc(responses, func(attempt *Attempt) bool { return f.now.Sub(attempt.sentAt) < queueDelay })
		for _, attempt := range responses {
			if !attempt.hasResponse() {
				attempt.RecordHeader(f.now, Header{})
			}
			byteCount := min(int64(linkRate*tick.Seconds())/int64(len(responses)), attempt.pendingBytes)
			if totalBytes += byteCount; attempt.job.task.Read == large.Read {
				largeBytes += byteCount
			}
			if attempt.RecordBytes(f.now, byteCount, attempt.receivedBytes+byteCount); attempt.pendingBytes == 0 {
				attempt.Finish(f.now, Result{})
			}
		}
	}
	return float64(largeBytes) / float64(totalBytes)
}

func TestLargeReadKeepsAFifthOfTheLinkBesideManySmallOnes(t *testing.T) {
	if actual := measureLargeReadShare(); actual < 0.2 {
		t.Errorf("share=%.2f of the link, expected at least 0.2", actual)
	}
}
