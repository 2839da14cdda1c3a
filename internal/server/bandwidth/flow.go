package bandwidth

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
)

var errFlowExhausted = errors.New("the response exceeds its admitted size")

// Response describes a body that is about to be sent.
type Response struct {
	Class     pacing.Class
	SizeBytes int64
	// ReadBytes and DiskWait are those of [pacing.Response].
	ReadBytes int64
	DiskWait  time.Duration
	// IsFile is false for metadata, which the monthly cap does not count.
	IsFile bool
	// MaxWait, if not 0, lowers pacing.MaxWait.
	MaxWait time.Duration
}

func (r Response) convertForPacing() pacing.Response {
	return pacing.Response{Class: r.Class, SizeBytes: r.SizeBytes, ReadBytes: r.ReadBytes, DiskWait: r.DiskWait}
}

// Flow is one response's use of the link, by one goroutine.
type Flow struct {
	limiter *Limiter
	paced   *pacing.Flow[*Flow]
	class   pacing.Class
	// isCounted is set if the bytes count against the monthly cap.
	isCounted bool
	// grants has room for the answer to the one outstanding request.
	grants      chan int64
	unusedBytes int64
}

// Admit returns the flow of response, or a *RefusalError. In both cases, wait is the predicted
// time behind other responses.
func (l *Limiter) Admit(response Response) (flow *Flow, wait time.Duration, err error) {
	if l.isCounted(response) {
		if err := l.month.check(response.Class, response.SizeBytes); err != nil {
			return nil, 0, err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wait, isAdmitted := l.queue.Admit(time.Now(), response.convertForPacing(), response.MaxWait)
	if !isAdmitted {
		// A reader that returns only when the queue is empty would leave the link idle.
		return nil, wait, &RefusalError{Cause: ErrBusy, RetryAfter: max(wait-pacing.MaxWait, time.Second)}
	}
	return l.newFlowLocked(response), wait, nil
}

// NewFlow is Admit for bytes that can no longer be refused.
func (l *Limiter) NewFlow(response Response) *Flow {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.newFlowLocked(response)
}

func (l *Limiter) newFlowLocked(response Response) *Flow {
	flow := &Flow{limiter: l, class: response.Class, isCounted: l.isCounted(response), grants: make(chan int64, 1)}
	flow.paced = l.queue.NewFlow(time.Now(), response.convertForPacing(), flow)
	return flow
}

func (l *Limiter) isCounted(response Response) bool {
	return l.config.BytesPerMonth > 0 && response.IsFile && response.Class != pacing.Audit
}

// Resize sets the exact size of the body, before the first Acquire.
func (f *Flow) Resize(sizeBytes int64) {
	f.limiter.mutex.Lock()
	defer f.limiter.mutex.Unlock()
	f.paced.Resize(sizeBytes)
}

// Cancel withdraws an admitted response that is not sent after all. One that has begun needs no release.
func (f *Flow) Cancel() {
	f.limiter.mutex.Lock()
	defer f.limiter.mutex.Unlock()
	f.limiter.queue.Cancel(f.paced)
}

// Acquire returns how many of the next desiredBytes may be sent now: at least 1. It calls
// beforeWait if it has to wait for the link. After an error, the flow must not be used.
func (f *Flow) Acquire(ctx context.Context, desiredBytes int64, beforeWait func()) (int64, error) {
	if f.unusedBytes == 0 {
		if err := f.awaitGrant(ctx, beforeWait); err != nil {
			f.Cancel()
			return 0, err
		}
	}
	byteCount := min(desiredBytes, f.unusedBytes)
	f.unusedBytes -= byteCount
	if f.isCounted {
		return byteCount, f.limiter.month.charge(f.class, byteCount)
	}
	return byteCount, nil
}

func (f *Flow) awaitGrant(ctx context.Context, beforeWait func()) error {
	if f.paced.RemainingBytes() == 0 {
		return errFlowExhausted
	}
	l := f.limiter
	l.mutex.Lock()
	now := time.Now()
	l.queue.Request(now, f.paced)
	l.grantLocked(now)
	l.mutex.Unlock()
	if len(f.grants) == 0 {
		beforeWait()
	}
	select {
	case f.unusedBytes = <-f.grants:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
