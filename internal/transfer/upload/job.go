package upload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// A holder is starved if, in starvationTimeout, it fetches less than the publisher has sent in that time, or its link carries,
	// over starvationFactor. That leaves it the time to replace two silent sources.
	starvationTimeout = 8 * time.Second
	starvationFactor  = 64
	// maxStarvationCount is the count from which the publisher sends the bytes to a holder itself.
	maxStarvationCount = 2
	// maxRefetchFactor times the size of an offer bounds the progress that a holder can claim.
	maxRefetchFactor = 4
)

// errStarved means that a holder works, but that its sources do not supply it.
var errStarved = errors.New("the other holders did not pass the upload on")

// getPollSlots bounds the connections that wait for a job.
var getPollSlots = sync.OnceValue(func() *semaphore.Weighted { return semaphore.NewWeighted(int64(descriptors.GetBudget().UploadCount)) })

// pushPhase is a period in which the publisher sends relayed items of a batch. No job can be judged or needed before it ends.
type pushPhase struct {
	startTime time.Time
	// done is closed once the other fields are set.
	done           chan struct{}
	endTime        time.Time
	bytesPerSecond float64
}

// updatePushPhase follows each change of the running transfers.
func (c *collector) updatePushPhase() {
	phase := c.pushPhase.Load()
	if isOpen := phase != nil && !wakeup.IsClosed(phase.done); isOpen && c.pushCount == 0 {
		c.pushDuration += time.Since(phase.startTime)
		phase.endTime, phase.bytesPerSecond = time.Now(), float64(c.pushedBytes)/max(c.pushDuration, time.Second).Seconds()
		close(phase.done)
	} else if phase == nil || (!isOpen && c.pushCount > 0) {
		c.pushPhase.Store(&pushPhase{startTime: time.Now(), done: make(chan struct{})})
		c.updatePushPhase()
	}
}

// isJobLagging reports whether a backup is likely to finish before a job that has been free to run since startTime.
func (t *transfer) isJobLagging(startTime time.Time, receivedBytes int64, bytesPerSecond float64) bool {
	c, duration := t.batch, time.Since(t.queuedAt)
	if c.pace.ignoresRates || c.Members.StoringOperatorCount() <= c.rule.OperatorCount || duration < minLagDuration+2*t.predictedDuration || !c.pace.isSlowerThanOtherJobs(duration) {
		return false
	}
	pushDuration := max(minLagDuration, startTime.Sub(c.startTime))
	isEnding := float64(t.measureItems()-receivedBytes) < bytesPerSecond*pushDuration.Seconds()
	return c.pace.isLagging(receivedBytes, duration) || (time.Since(startTime) > pushDuration && !isEnding)
}

// awaitJob returns the result of a holder that fetches the items from its sources.
func (t *transfer) awaitJob(ctx context.Context, id string, reportStall func()) (protocol.UploadResult, error) {
	var periodStart, progressTime time.Time
	var periodBytes, receivedBytes int64
	var bytesPerSecond float64
	for {
		pollTime := time.Now()
		phase, err := t.waitForPushes(ctx)
		if err != nil {
			return protocol.UploadResult{}, err
		}
		result, err := t.pollJob(ctx, id)
		if err != nil || result.ReceivedBytes == nil {
			return result, err
		}
		now, startTime := time.Now(), getLatest(phase.endTime, t.queuedAt)
		byteCount := max(receivedBytes, min(*result.ReceivedBytes, maxRefetchFactor*t.measureItems()))
		if receivedBytes > 0 { // The first answer has all bytes since the offer.
			bytesPerSecond = float64(byteCount-receivedBytes) / now.Sub(pollTime).Seconds()
		}
		if t.isJobLagging(startTime, byteCount, bytesPerSecond) {
			reportStall()
		}
		if byteCount > receivedBytes {
			receivedBytes, progressTime = byteCount, now
		}
		expectedRate := phase.bytesPerSecond
		if linkMbit := t.batch.Members.Servers[t.server].LinkMbit; linkMbit > 0 {
			expectedRate = min(expectedRate, float64(linkMbit)*1e6/8)
		}
		minBytes := max(progressQuantum, int64(expectedRate*starvationTimeout.Seconds()/starvationFactor))
		switch {
		case now.Sub(getLatest(progressTime, startTime)) > failureTimeout+2*t.estimateDiskTime():
			return result, fmt.Errorf("no progress after receivedBytes=%d", receivedBytes)
		case result.IsDiskBusy || receivedBytes >= periodBytes+minBytes:
			periodStart, periodBytes = now, receivedBytes
		case now.Sub(getLatest(periodStart, startTime)) > starvationTimeout:
			return result, errStarved
		}
		if err := wakeup.Sleep(ctx, sampleInterval-time.Since(pollTime)); err != nil { // An honest holder waits longer.
			return result, err
		}
	}
}

// waitForPushes returns the push phase once it has ended.
func (t *transfer) waitForPushes(ctx context.Context) (*pushPhase, error) {
	phase := t.batch.pushPhase.Load()
	t.isQueued.Store(true)
	select {
	case <-phase.done:
		return phase, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (t *transfer) pollJob(ctx context.Context, id string) (protocol.UploadResult, error) {
	if err := getPollSlots().Acquire(ctx, 1); err != nil {
		return protocol.UploadResult{}, err
	}
	defer getPollSlots().Release(1)
	t.aliveTime.Store(new(time.Now()))
	t.isQueued.Store(false)
	return t.callJob(ctx, id)
}

func (t *transfer) callJob(ctx context.Context, query string) (protocol.UploadResult, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.mirror.URL+protocol.UploadRoute+"?"+protocol.JobParameter+"="+query, nil)
	if err != nil {
		return protocol.UploadResult{}, err
	}
	return t.exchange(request)
}

// cancelJob ends a job whose bytes are not needed, or that another upload is about to deliver.
func (t *transfer) cancelJob(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stallTimeout)
	defer cancel()
	_, _ = t.callJob(ctx, id+"&"+protocol.CancelParameter) // Otherwise the job runs to its end.
}

func getLatest(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}
