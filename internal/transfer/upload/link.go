package upload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

const (
	// A request is charged its size, up to maxChargeBytes. The charges together are at most the bytes
	// delivered in the last ratePeriod, or minWindowBytes. So beyond 8 large requests, each gets 32 KiB/s.
	maxChargeBytes = 128 << 10
	minWindowBytes = 1 << 20
	ratePeriod     = 4 * time.Second
	sampleInterval = 250 * time.Millisecond
	// A request that its holder has read waits only for that holder's disk, and its charge is divided by readChargeDivisor. So
	// the window shrinks only once such waits near failureTimeout, and not at ratePeriod. See journal/slow-holders-among-many.md.
	readChargeDivisor = 4
	// socketBufferBytes of a request's written bytes may not have left the machine on a slow link.
	socketBufferBytes = 256 << 10
	// The link is congested while the bytes of ratePeriod are below congestionFactor times the charges.
	congestionFactor = 8
	// A publisher with little to send has a low rate too. So below half of minWindowBytes, only a request that has run for slowFlowDuration shows that.
	slowFlowDuration = ratePeriod / congestionFactor
	// maxIdleFactor bounds how much congestion stretches the timeouts of a request without progress.
	maxIdleFactor = 6
	// A request loses its charge after linkIdleTimeout without progress of any request, or flowIdleTimeout without its own.
	linkIdleTimeout = 2 * time.Second
	flowIdleTimeout = 10 * time.Second
	// A priority request that is still being written after priorityDelay pauses each write of the
	// others for up to maxPauseDuration, which is far below the holders' timeout.
	priorityDelay    = 2 * time.Second
	maxPauseDuration = 10 * time.Second
)

// Link shares the publisher's uplink between the requests of all batches, and tells a full uplink
// from a stalled server. The zero value is usable, and it is safe for concurrent use.
type Link struct {
	loads loadTable

	mutex sync.Mutex
	// flows are the admitted requests, and queue those that wait, both oldest first.
	flows, queue []*Flow
	samples      []rateSample
	// activityTime is that of the last progress or admission of any request.
	activityTime time.Time
	// congestedTime is when a congested link last completed a progressQuantum, and quantumBytes the progress since.
	congestedTime time.Time
	quantumBytes  int64
}

type rateSample struct {
	startTime time.Time
	byteCount int64
}

// Flow is one request on a [Link]. The link's mutex guards its fields.
type Flow struct {
	link        *Link
	size        int64
	hasPriority bool
	admitted    chan struct{}

	chargeBytes, writtenBytes, readBytes, deliveredBytes int64
	startTime, activityTime                              time.Time
}

// BeginPriorityFlow admits a request of size bytes at once. The caller must call [Flow.Finish].
func (l *Link) BeginPriorityFlow(size int64) *Flow {
	flow := &Flow{link: l, size: size, hasPriority: true, admitted: make(chan struct{})}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.admitFlow(flow)
	return flow
}

// beginFlow waits until the link has room for a request of size bytes.
func (l *Link) beginFlow(ctx context.Context, size int64) (*Flow, error) {
	flow := &Flow{link: l, size: size, admitted: make(chan struct{})}
	l.update(func() { l.queue = append(l.queue, flow) })
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-flow.admitted:
			return flow, nil
		case <-ticker.C:
			l.update(func() {})
		case <-ctx.Done():
			flow.Finish(false)
			return nil, context.Cause(ctx)
		}
	}
}

// update calls change with the mutex held, and admits the requests that then fit the window and the open file limit.
func (l *Link) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	if len(l.queue) == 0 || l.isYielding(l.queue[0]) {
		return
	}
	freeBytes := max(minWindowBytes, l.sumRecentBytes()) - l.sumCharges()
	maxFlowCount := descriptors.GetBudget().UploadCount
	for ; len(l.queue) > 0 && len(l.flows) < maxFlowCount && min(l.queue[0].size, maxChargeBytes) <= freeBytes; l.queue = l.queue[1:] {
		l.admitFlow(l.queue[0])
		freeBytes -= l.queue[0].chargeBytes
	}
}

func (l *Link) admitFlow(flow *Flow) {
	now := time.Now()
	flow.chargeBytes, flow.startTime, flow.activityTime, l.activityTime = min(flow.size, maxChargeBytes), now, now, now
	l.flows = append(l.flows, flow)
	close(flow.admitted)
}

// sumCharges first ends the charges of idle requests, so that paused servers cannot block the others.
func (l *Link) sumCharges() (byteCount int64) {
	now := time.Now()
	for _, flow := range l.flows {
		if now.Sub(l.activityTime) > linkIdleTimeout || now.Sub(flow.activityTime) > flowIdleTimeout {
			flow.chargeBytes = 0
		}
		byteCount += flow.chargeBytes
	}
	return byteCount
}

func (l *Link) sumRecentBytes() (byteCount int64) {
	l.samples = slices.DeleteFunc(l.samples, func(sample rateSample) bool { return time.Since(sample.startTime) > ratePeriod })
	for _, sample := range l.samples {
		byteCount += sample.byteCount
	}
	return byteCount
}

// isYielding reports whether flow must leave the link to a priority request. Those yield only to older ones.
func (l *Link) isYielding(flow *Flow) bool {
	for _, other := range l.flows {
		if other == flow && flow.hasPriority {
			break
		}
		if other.hasPriority && other.writtenBytes < other.size && time.Since(other.startTime) > priorityDelay {
			return true
		}
	}
	return false
}

// MeasureIdleTime returns the time since progressTime, the last progress of a request, without the
// time in which the link was congested. A server cannot be judged while the publisher's own uplink is full.
func (l *Link) MeasureIdleTime(progressTime time.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	idleTime := time.Since(progressTime)
	return max(min(idleTime, time.Since(l.congestedTime)), idleTime/maxIdleFactor)
}

// recordProgress needs the link's mutex.
func (f *Flow) recordProgress(byteCount int64) {
	l, now := f.link, time.Now()
	f.chargeBytes, f.activityTime, l.activityTime = min(f.size, maxChargeBytes), now, now
	if f.readBytes >= f.size {
		f.chargeBytes /= readChargeDivisor
	}
	if len(l.samples) == 0 || now.Sub(l.samples[len(l.samples)-1].startTime) > sampleInterval {
		l.samples = append(l.samples, rateSample{startTime: now})
	}
	deliveredBytes := max(f.deliveredBytes, f.readBytes, f.writtenBytes-socketBufferBytes)
	l.samples[len(l.samples)-1].byteCount += deliveredBytes - f.deliveredBytes
	f.deliveredBytes = deliveredBytes
	if now.Sub(f.startTime) < slowFlowDuration && l.sumCharges() < minWindowBytes/2 {
		return
	}
	if l.quantumBytes += byteCount; l.quantumBytes >= progressQuantum {
		l.quantumBytes = 0
		if l.sumRecentBytes() < congestionFactor*l.sumCharges() {
			l.congestedTime = now
		}
	}
}

// RecordWritten reports that the first byteCount bytes of the request were passed to the socket.
func (f *Flow) RecordWritten(byteCount int64) {
	f.link.update(func() {
		if addedBytes := byteCount - f.writtenBytes; addedBytes > 0 {
			f.writtenBytes = byteCount
			f.recordProgress(addedBytes)
		}
	})
}

// recordRead takes the server's claim of the bytes that it has read, and returns the plausible increase.
func (f *Flow) recordRead(byteCount int64) (addedBytes int64) {
	f.link.update(func() {
		if addedBytes = min(byteCount, f.writtenBytes) - f.readBytes; addedBytes > 0 {
			f.readBytes += addedBytes
			f.recordProgress(addedBytes)
		}
	})
	return max(addedBytes, 0)
}

// describe returns the bytes written, and whether the link has no other request.
func (f *Flow) describe() (writtenBytes int64, isAlone bool) {
	f.link.mutex.Lock()
	defer f.link.mutex.Unlock()
	return f.writtenBytes, len(f.link.flows) == 1
}

// WaitForTurn pauses a write while a priority request needs the link. It calls onPause periodically meanwhile.
func (f *Flow) WaitForTurn(ctx context.Context, onPause func()) {
	isYielding := func() bool {
		f.link.mutex.Lock()
		defer f.link.mutex.Unlock()
		return f.link.isYielding(f)
	}
	for startTime := time.Now(); isYielding() && time.Since(startTime) < maxPauseDuration && wakeup.Sleep(ctx, sampleInterval) == nil; {
		onPause()
	}
}

// Finish ends the request. isDelivered says that the server has read it.
func (f *Flow) Finish(isDelivered bool) {
	if isDelivered {
		f.recordRead(f.size)
	}
	isThis := func(other *Flow) bool { return other == f }
	f.link.update(func() {
		f.link.flows, f.link.queue = slices.DeleteFunc(f.link.flows, isThis), slices.DeleteFunc(f.link.queue, isThis)
	})
}
