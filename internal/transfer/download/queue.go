package download

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// The backlog is polled at most every minDispatchInterval, in which pieces gather for a batch, and
	// at least every maxDispatchInterval while pieces wait.
	minDispatchInterval = time.Millisecond
	maxDispatchInterval = 20 * time.Millisecond
	// No request starts while a queue's consumers have yet to release maxHeldBytes.
	maxHeldBytes = 32 << 20
	// A queue runs as many requests as the process may keep idle connections, within these bounds.
	minQueueRequestCount, maxQueueRequestCount = 32, 512
	// A failed piece is repeated, with exponential backoff, until servers have answered during maxAnsweredAttemptCount of its
	// attempts. The start and the end of an outage can each explain one of those.
	firstRetryDelay, maxRetryDelay = time.Second, 8 * time.Second
	maxAnsweredAttemptCount        = 3
)

// QueueOptions configures a [Queue].
type QueueOptions struct {
	// OutageTimeout is how long after its last piece the queue repeats those that fail because servers are unreachable or busy.
	// With 0, and before the first piece, a failure is final.
	OutageTimeout time.Duration
}

// Queue runs many reads, or a long one, at the rate of the reader's link. Their pieces wait in a
// [schedule.Backlog], and small ones share requests. It is safe for concurrent use.
type Queue struct {
	downloader *Downloader
	options    QueueOptions
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	woken      chan struct{}
	// addedBytes is the size of all reads so far. heldBytes have arrived, and wait for a consumer.
	addedBytes, heldBytes, requestCount atomic.Int64
	// windowCount is the number of pieces in the windows of ReadAt.
	windowCount atomic.Int32

	// The Downloader's mutex guards these. deliveredAt is the time of the last piece.
	backlog     *schedule.Backlog[*queuedPiece]
	deliveredAt time.Time
}

// queuedPiece is a piece in a queue. finish is called once, unless the piece is withdrawn or the queue is closed.
type queuedPiece struct {
	*piece
	mirrors []Mirror
	finish  func(error)
}

// StartQueue returns a queue whose reads end with ctx. The caller closes it.
func (d *Downloader) StartQueue(ctx context.Context, options QueueOptions) *Queue {
	q := &Queue{downloader: d, options: options, woken: make(chan struct{}, 1), backlog: schedule.NewBacklog[*queuedPiece](d.scheduler)}
	q.ctx, q.cancel = context.WithCancel(ctx)
	q.goroutines.Go(q.dispatchBatches)
	return q
}

// Close ends the reads, and waits for their requests. No callback runs afterwards.
func (q *Queue) Close() {
	q.cancel()
	q.goroutines.Wait()
}

func (q *Queue) addPiece(p *piece, finish func(error)) *schedule.Part[*queuedPiece] {
	queued := &queuedPiece{piece: p, mirrors: p.read.Mirrors, finish: finish}
	if p.read.ListMirrors != nil {
		queued.mirrors = p.read.ListMirrors()
	}
	part := &schedule.Part[*queuedPiece]{Owner: queued, ByteCount: p.span.Length}
	q.downloader.mutex.Lock()
	q.backlog.Add(part, queued.mirrors)
	q.downloader.mutex.Unlock()
	wakeup.Signal(q.woken)
	return part
}

// withdrawPart reports whether the finish function of part will not be called.
func (q *Queue) withdrawPart(part *schedule.Part[*queuedPiece]) bool {
	q.downloader.mutex.Lock()
	defer q.downloader.mutex.Unlock()
	return q.backlog.Remove(part)
}

// deliverPart takes the verified response of a batch.
func (q *Queue) deliverPart(part *schedule.Part[*queuedPiece], response *spanResponse) {
	p := part.Owner
	q.downloader.mutex.Lock()
	isNeeded := q.backlog.Remove(part)
	if isNeeded {
		p.responses, q.deliveredAt = append(p.responses, response), time.Now()
		p.read.shared.MarkBegun()
	}
	q.downloader.mutex.Unlock()
	if !isNeeded {
		response.release()
		return
	}
	if p.read.OnProgress != nil {
		p.read.OnProgress()
	}
	p.finish(nil)
}

// holdBytes adds byteCount, which may be negative, to the bytes that wait for a consumer.
func (q *Queue) holdBytes(byteCount int64) {
	if held := q.heldBytes.Add(byteCount); held < maxHeldBytes && held-byteCount >= maxHeldBytes {
		wakeup.Signal(q.woken)
	}
}

func (q *Queue) dispatchBatches() {
	maxRequestCount := int64(min(max(descriptors.GetBudget().IdleConnectionCount, minQueueRequestCount), maxQueueRequestCount))
	var timeout <-chan time.Time
	for {
		select {
		case <-q.woken:
		case <-timeout:
		case <-q.ctx.Done():
		}
		if wakeup.Sleep(q.ctx, minDispatchInterval) != nil {
			return
		}
		for q.heldBytes.Load() < maxHeldBytes && q.requestCount.Load() < maxRequestCount {
			if !q.startBatch() {
				break
			}
		}
		timeout = nil
		q.downloader.UseScheduler(func(*schedule.Scheduler) {
			if !q.backlog.IsEmpty() {
				timeout = time.After(maxDispatchInterval)
			}
		})
	}
}

// startBatch reports whether the backlog had a batch. The scheduler knows its request on return.
func (q *Queue) startBatch() bool {
	d := q.downloader
	d.mutex.Lock()
	batch := q.backlog.Take(time.Now())
	if batch == nil {
		d.mutex.Unlock()
		return false
	}
	last := batch.Parts[len(batch.Parts)-1].Owner
	ctx, plan := last.read.ctx, q.planPiece(last)
	batch.AssignTask(time.Now(), &plan.task)
	d.mutex.Unlock()
	if len(batch.Parts) > 1 {
		send := func(ctx context.Context, call *Call) schedule.Result { return q.sendBatch(ctx, call, batch.Parts) }
		ctx, plan = q.ctx, jobPlan{task: plan.task, mirrors: plan.mirrors, send: send, onStep: func(schedule.State) error {
			wakeup.Signal(q.woken) // The job may have returned its parts.
			return nil
		}}
	}
	run := d.startJob(ctx, plan)
	step := run.pollJob()
	q.requestCount.Add(1)
	q.goroutines.Go(func() {
		err := run.runFromStep(ctx, &step)
		if len(batch.Parts) == 1 {
			err = q.repeatPiece(last, err)
		}
		d.UseScheduler(func(*schedule.Scheduler) {
			if batch.Close(); len(batch.Parts) == 1 && err == nil {
				q.deliveredAt = time.Now()
			}
		})
		q.requestCount.Add(-1)
		wakeup.Signal(q.woken)
		if len(batch.Parts) == 1 {
			last.finish(err)
		}
	})
	return true
}

// planPiece is called with the mutex held. A queue that has delivered bytes waits for busy servers, as a read that has begun does.
func (q *Queue) planPiece(p *queuedPiece) jobPlan {
	p.read.shared.ByteCount = q.addedBytes.Load()
	if !q.deliveredAt.IsZero() {
		p.read.shared.MarkBegun()
	}
	plan := p.newPlan()
	plan.mirrors = p.mirrors
	return plan
}

// repeatPiece returns the result of p, whose first job has ended with err.
func (q *Queue) repeatPiece(p *queuedPiece, err error) error {
	d := q.downloader
	for retryCount, answeredCount := 0, 1; answeredCount < maxAnsweredAttemptCount && q.mayRepeat(err); retryCount++ {
		if err := wakeup.Sleep(p.read.ctx, backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)); err != nil {
			return err
		}
		p.release()
		d.mutex.Lock()
		plan, answerCount := q.planPiece(p), d.scheduler.Statistics().AnswerCount
		d.mutex.Unlock()
		err = d.runJob(p.read.ctx, plan)
		if d.Statistics().AnswerCount > answerCount {
			answeredCount++
		}
	}
	return err
}

// mayRepeat reports whether an outage may explain err, and has not exceeded Options.OutageTimeout.
func (q *Queue) mayRepeat(err error) bool {
	failed, ok := errors.AsType[*Error](err)
	if !ok || errors.Is(err, ErrRetired) || failed.isDefinitive() {
		return false
	}
	q.downloader.mutex.Lock()
	defer q.downloader.mutex.Unlock()
	return time.Since(q.deliveredAt) < q.options.OutageTimeout
}
