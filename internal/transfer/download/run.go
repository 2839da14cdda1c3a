package download

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// errStopped is returned by a jobPlan's onStep to end the job as if no mirror were left.
var errStopped = errors.New("stopped")

// jobPlan connects one job of the scheduler to the network.
type jobPlan struct {
	task    schedule.Task
	mirrors []Mirror
	// locate, if set, returns the mirrors of a later stage. It must return when ctx ends.
	locate func(ctx context.Context, stage schedule.Stage) []Mirror
	// send makes one request, in a goroutine of its own.
	send func(ctx context.Context, call *Call) schedule.Result
	// onFinish, if set, is called with the mutex held after the scheduler has taken a result of send.
	onFinish func(job *schedule.Job)
	// onStep, if set, is called by runJob's goroutine after each poll. An error ends the job.
	onStep func(state schedule.State) error
}

// runJob returns when the job and all its requests have ended.
func (d *Downloader) runJob(ctx context.Context, plan jobPlan) error {
	woken := make(chan struct{}, 1)
	plan.task.Wake, plan.task.CanLocate = func() { wakeup.Signal(woken) }, plan.locate != nil
	plan.task.Deadline, _ = ctx.Deadline()
	d.mutex.Lock()
	job := d.scheduler.StartJob(time.Now(), plan.task, plan.mirrors)
	d.mutex.Unlock()

	run := &jobRun{Downloader: d, plan: &plan, job: job}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.NewTimer(time.Hour)
	defer func() {
		timer.Stop()
		d.mutex.Lock()
		job.Close(time.Now())
		d.mutex.Unlock()
		cancel()
		run.requests.Wait()
	}()
	for ctx.Err() == nil {
		d.mutex.Lock()
		step := job.Poll(time.Now())
		d.startProbes(step.Probes)
		d.mutex.Unlock()
		run.applyStep(ctx, step) // Before onStep, which may block on the output.
		var err error
		if plan.onStep != nil {
			err = plan.onStep(step.State)
		}
		switch {
		case errors.Is(err, errStopped) || (err == nil && step.State == schedule.Exhausted):
			return run.describeFailures()
		case err != nil || step.State == schedule.Complete:
			return err
		}
		timer.Reset(time.Until(step.WakeAt))
		select {
		case <-woken:
		case <-ctx.Done():
		case dueAt := <-timer.C:
			d.UseScheduler(func(s *schedule.Scheduler) { s.RecordTimer(time.Now(), dueAt) })
		}
	}
	return describeInterruption(ctx, run.describeFailures())
}

// jobRun holds the goroutines of one job.
type jobRun struct {
	*Downloader
	plan     *jobPlan
	job      *schedule.Job
	calls    []*Call
	requests sync.WaitGroup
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
		callContext, cancel := context.WithCancel(ctx)
		call := &Call{downloader: r.Downloader, attempt: started, Mirror: started.Mirror, cancel: cancel, wake: r.plan.task.Wake}
		r.calls = append(r.calls, call)
		r.requests.Go(func() { r.runCall(callContext, call) })
	}
	if step.Locate != schedule.Listed {
		r.requests.Go(func() {
			mirrors := r.plan.locate(ctx, step.Locate)
			r.UseScheduler(func(*schedule.Scheduler) { r.job.AddMirrors(step.Locate, mirrors) })
		})
	}
}

func (r *jobRun) runCall(ctx context.Context, call *Call) {
	result := r.plan.send(ctx, call)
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

// sendProbe returns nil for any response but 503. It uses a connection of its own, since the idle
// ones to a server that was down may be dead.
func (d *Downloader) sendProbe(probe schedule.Probe) error {
	ctx, cancel := context.WithTimeout(d.lifetime, probe.Timeout)
	defer cancel()
	d.pool.discardIdle(probe.URL)
	request := routeRequest{route: protocol.EpochRoute, closesConnection: true}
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
