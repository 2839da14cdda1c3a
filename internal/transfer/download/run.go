package download

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// earlySearchDelay is how long a search waits for the list of all servers before it asks the known ones.
const earlySearchDelay = 500 * time.Millisecond

// errStopped is returned by a jobPlan's onStep to end the job as if no mirror were left.
var errStopped = errors.New("stopped")

// locationKey holds the fields Locate and IsOverloadCheck of a [schedule.Step].
type locationKey struct {
	stage           schedule.Stage
	isOverloadCheck bool
}

// jobPlan connects one job of the scheduler to the network.
type jobPlan struct {
	task    schedule.Task
	mirrors []Mirror
	// locate, if set, returns the mirrors of a later stage. It must return when ctx ends.
	locate func(ctx context.Context, key locationKey) []Mirror
	// remoteLocator, if set, names the servers with which a search begins if locate is late.
	remoteLocator RemoteLocator
	// send makes one request. Calls may be concurrent.
	send func(ctx context.Context, call *Call) schedule.Result
	// onFinish, if set, is called with the mutex held after the scheduler has taken a result of send.
	onFinish func(job *schedule.Job)
	// onStep, if set, is called after each poll. An error ends the job.
	onStep func(state schedule.State) error
	// mayRunInline lets runJob's goroutine make the first request. Another goroutine may then call onStep.
	mayRunInline bool
}

// runJob returns when the job and all its requests have ended.
func (d *Downloader) runJob(ctx context.Context, plan jobPlan) error {
	return d.startJob(ctx, plan).runFromStep(ctx, nil)
}

// startJob returns a job for [jobRun.runFromStep].
func (d *Downloader) startJob(ctx context.Context, plan jobPlan) *jobRun {
	run := &jobRun{Downloader: d, plan: &plan, woken: make(chan struct{}, 1)}
	plan.task.Wake, plan.task.CanLocate = run.wakeLoop, plan.locate != nil
	plan.task.Deadline, _ = ctx.Deadline()
	plan.task.Trace = findTrace(ctx)
	d.mutex.Lock()
	run.job = d.scheduler.StartJob(time.Now(), plan.task, plan.mirrors)
	d.mutex.Unlock()
	return run
}

// runFromStep runs the job to its end. firstStep is the result of its first poll, or nil.
func (r *jobRun) runFromStep(ctx context.Context, firstStep *schedule.Step) error {
	defer r.requests.Wait()
	if r.plan.mayRunInline && ctx.Err() == nil {
		return r.runInline(ctx, firstStep)
	}
	return r.runLoop(ctx, firstStep)
}

// jobRun holds the goroutines of one job.
type jobRun struct {
	*Downloader
	plan     *jobPlan
	job      *schedule.Job
	calls    []*Call
	requests sync.WaitGroup
	// cancelLocates ends the calls of locateMirrors.
	cancelLocates []context.CancelFunc
	woken         chan struct{}
	// loopTimer, if set, starts runLoop beside an inline request.
	loopTimer atomic.Pointer[time.Timer]
}

func (r *jobRun) pollJob() schedule.Step {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	step := r.job.Poll(time.Now())
	r.startProbes(step.Probes)
	return step
}

// runLoop applies the job's steps, beginning with firstStep if that is set, and then closes the job.
func (r *jobRun) runLoop(ctx context.Context, firstStep *schedule.Step) error {
	var timer *time.Timer
	defer func() {
		r.UseScheduler(func(*schedule.Scheduler) { r.job.Close(time.Now()) })
		for _, call := range r.calls {
			call.cancel()
		}
		for _, cancel := range r.cancelLocates {
			cancel()
		}
	}()
	for ctx.Err() == nil {
		var step schedule.Step
		if firstStep != nil {
			step, firstStep = *firstStep, nil
		} else {
			step = r.pollJob()
		}
		r.applyStep(ctx, step) // Before onStep, which may block on the output.
		var err error
		if r.plan.onStep != nil {
			err = r.plan.onStep(step.State)
		}
		switch {
		case errors.Is(err, errStopped) || (err == nil && step.State == schedule.Exhausted):
			return r.describeFailures()
		case err != nil || step.State == schedule.Complete:
			return err
		}
		delay := time.Until(step.WakeAt)
		if delay <= 0 {
			continue // Timers that are already due crash the race detector under synctest (golang/go#78156).
		}
		if timer == nil {
			timer = time.NewTimer(delay)
		} else {
			timer.Reset(delay)
		}
		select {
		case <-r.woken:
		case <-ctx.Done():
		case dueAt := <-timer.C:
			r.recordTimer(dueAt)
		}
	}
	return describeInterruption(ctx, r.describeFailures())
}

func (r *jobRun) recordTimer(dueAt time.Time) {
	r.UseScheduler(func(s *schedule.Scheduler) { s.RecordTimer(time.Now(), dueAt) })
}

func (r *jobRun) applyStep(ctx context.Context, step schedule.Step) {
	for _, cancelled := range step.Cancel {
		for _, call := range r.calls {
			if call.attempt == cancelled {
				call.cancel()
			}
		}
	}
	for _, started := range step.Start {
		callContext, call := r.addCall(ctx, started)
		r.requests.Go(func() { r.finishCall(callContext, call, r.plan.send(callContext, call)) })
	}
	if step.Locate != schedule.Listed {
		ctx, cancel := context.WithCancel(ctx)
		r.cancelLocates = append(r.cancelLocates, cancel)
		r.requests.Go(func() {
			defer cancel()
			r.locateMirrors(ctx, locationKey{step.Locate, step.IsOverloadCheck})
		})
	}
}

// locateMirrors gives the job the mirrors of its next stage.
func (r *jobRun) locateMirrors(ctx context.Context, key locationKey) {
	if key.stage == schedule.Searched && r.plan.remoteLocator != nil {
		r.requests.Go(func() {
			if wakeup.Sleep(ctx, earlySearchDelay) == nil {
				known := r.plan.remoteLocator.ListKnownServers(r.plan.task.Object)
				r.UseScheduler(func(*schedule.Scheduler) { r.job.StartSearchEarly(known) })
			}
		})
	}
	mirrors := r.plan.locate(ctx, key)
	r.UseScheduler(func(*schedule.Scheduler) { r.job.AddMirrors(key.stage, mirrors) })
}

func (r *jobRun) addCall(ctx context.Context, attempt *schedule.Attempt) (context.Context, *Call) {
	ctx, cancel := context.WithCancel(ctx)
	call := &Call{downloader: r.Downloader, attempt: attempt, Mirror: attempt.Mirror, cancel: cancel, wake: r.plan.task.Wake}
	r.calls = append(r.calls, call)
	return ctx, call
}

func (r *jobRun) finishCall(ctx context.Context, call *Call, result schedule.Result) {
	if result.Err != nil && result.Outcome != schedule.Invalid && ctx.Err() != nil {
		return // A cancellation is not the server's failure.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	call.attempt.Finish(time.Now(), result)
	if r.plan.onFinish != nil {
		r.plan.onFinish(r.job)
	}
}

func (r *jobRun) describeFailures() *Error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	failed := &Error{ID: r.plan.task.Object}
	failed.Failures, failed.LimitError = r.job.ListFailures()
	return failed
}

// startProbes is called with the mutex held.
func (d *Downloader) startProbes(probes []schedule.Probe) {
	if len(probes) == 0 || d.lifetime.Err() != nil {
		return
	}
	for _, probe := range probes {
		d.probes.Go(func() {
			result := classifyError(d.sendProbe(probe))
			d.UseScheduler(func(*schedule.Scheduler) { probe.Finish(time.Now(), result) })
		})
	}
}

// sendProbe returns nil for any response but 503.
func (d *Downloader) sendProbe(probe schedule.Probe) error {
	ctx, cancel := context.WithTimeout(d.lifetime, probe.Timeout)
	defer cancel()
	if probe.NeedsConnection {
		d.pool.discardIdle(probe.URL)
	}
	request := routeRequest{route: protocol.EpochRoute}
	err := d.pool.get(ctx, probe.URL, request, nil, func(header responseHeader, _ io.Reader) error {
		if header.status == http.StatusServiceUnavailable {
			return &StatusError{Status: header.status}
		}
		return nil
	})
	if err != nil && ctx.Err() != nil {
		return errStalled
	}
	return err
}
