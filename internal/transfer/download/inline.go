package download

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// runInline has the result of runLoop. If the job starts with a single request, the calling goroutine
// makes it, and another runs the loop only if the job needs a poll meanwhile. A timely response then
// costs no new stack and no thread wake-up between goroutines. See journal/read-cost.md.
func (r *jobRun) runInline(ctx context.Context, step *schedule.Step) error {
	if step == nil {
		step = new(r.pollJob())
	}
	if len(step.Start) != 1 || step.Locate != schedule.Listed {
		return r.runLoop(ctx, step)
	}
	callContext, call := r.addCall(ctx, step.Start[0])
	loopResult, wakeAt := make(chan error, 1), step.WakeAt
	loopTimer := time.AfterFunc(time.Until(wakeAt), func() {
		if time.Since(wakeAt) >= 0 {
			r.recordTimer(wakeAt)
		}
		loopResult <- r.runLoop(ctx, nil)
	})
	r.loopTimer.Store(loopTimer)
	if len(r.woken) > 0 { // The signal preceded the timer.
		r.wakeLoop()
	}
	result := r.plan.send(callContext, call)
	isLoopStarted := !loopTimer.Stop()
	r.finishCall(callContext, call, result)
	if isLoopStarted {
		return <-loopResult
	}
	return r.runLoop(ctx, nil)
}

// wakeLoop makes runLoop poll the job, and starts it if necessary. It does not block.
func (r *jobRun) wakeLoop() {
	wakeup.Signal(r.woken)
	timer := r.loopTimer.Swap(nil)
	if timer != nil && timer.Stop() {
		timer.Reset(0)
	}
}
