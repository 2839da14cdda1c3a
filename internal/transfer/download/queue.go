package download

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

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
	maxHeldBytes = 16 << 20
	// A queue runs as many requests as the process may keep idle connections, within these bounds.
	minQueueRequestCount, maxQueueRequestCount = 32, 512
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
	outageError atomic.Pointer[Error]

	// added holds the new parts until the next poll, so that a read does not wait for the scheduler's mutex.
	addedMutex sync.Mutex
	added      []addedPart

	// The Downloader's mutex guards these. deliveredAt is the time of the last piece.
	backlog     *schedule.Backlog[*queuedPiece]
	deliveredAt time.Time
}

// queuedPiece is a piece in a queue. finish is called once, unless the piece is withdrawn or the queue is closed.
type queuedPiece struct {
	*piece
	finish func(error)
}

type queuedPart = schedule.Part[*queuedPiece]

type addedPart struct {
	*queuedPart
	mirrors []Mirror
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

func (q *Queue) addPiece(p *piece, finish func(error)) *queuedPart {
	part := addedPart{&queuedPart{Owner: &queuedPiece{p, finish}, ByteCount: p.span.Length}, p.read.listMirrors()}
	q.addedMutex.Lock()
	q.added = append(q.added, part)
	q.addedMutex.Unlock()
	wakeup.Signal(q.woken)
	return part.queuedPart
}

// withdrawPart reports whether the finish function of part will not be called.
func (q *Queue) withdrawPart(part *queuedPart) bool {
	q.downloader.mutex.Lock()
	defer q.downloader.mutex.Unlock()
	return q.backlog.Remove(part)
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
		q.addedMutex.Lock()
		added := q.added
		q.added = nil
		q.addedMutex.Unlock()
		q.downloader.UseScheduler(func(*schedule.Scheduler) {
			for _, part := range added {
				q.backlog.Add(part.queuedPart, part.mirrors)
			}
		})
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
	d.mutex.Unlock()
	if batch == nil {
		return false
	}
	last := batch.Parts[len(batch.Parts)-1].Owner
	ctx, plan := last.read.ctx, q.planPiece(last)
	d.UseScheduler(func(*schedule.Scheduler) { batch.AssignTask(time.Now(), &plan.task) })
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
		var err error
		if len(batch.Parts) == 1 {
			err = q.runPiece(last, run, &step)
		} else {
			_ = run.runFromStep(ctx, &step) // The parts that are left wait again.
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

// planPiece returns the plan of a new job of p. A queue that has delivered bytes waits for busy servers, as a read that has begun does.
func (q *Queue) planPiece(p *queuedPiece) jobPlan {
	plan := p.newPlan()
	q.downloader.mutex.Lock()
	defer q.downloader.mutex.Unlock()
	p.read.shared.ByteCount = q.addedBytes.Load()
	if !q.deliveredAt.IsZero() {
		p.read.shared.MarkBegun()
	}
	return plan
}

// runPiece runs the job of p that has started, and further ones during an outage.
func (q *Queue) runPiece(p *queuedPiece, started *jobRun, step *schedule.Step) error {
	d := q.downloader
	isOutage, err := d.RepeatDuringOutage(p.read.ctx, func() error {
		if started == nil {
			p.release()
			return d.runJob(p.read.ctx, q.planPiece(p))
		}
		defer func() { started = nil }()
		return started.runFromStep(p.read.ctx, step)
	}, q.mayRepeat)
	if failed, ok := errors.AsType[*Error](err); ok && isOutage && time.Since(q.getDeliveredAt()) >= q.options.OutageTimeout {
		q.outageError.CompareAndSwap(nil, failed)
	}
	return err
}

// CheckOutage returns the first failure during which no server has answered at all, and that was not repeated. Any further read would probably fail too.
func (q *Queue) CheckOutage() error {
	if failed := q.outageError.Load(); failed != nil {
		return failed
	}
	return nil
}

func (q *Queue) getDeliveredAt() time.Time {
	q.downloader.mutex.Lock()
	defer q.downloader.mutex.Unlock()
	return q.deliveredAt
}

// mayRepeat reports whether an outage may explain err, and has not exceeded Options.OutageTimeout.
func (q *Queue) mayRepeat(err error) bool {
	return MayBeOutage(err) && time.Since(q.getDeliveredAt()) < q.options.OutageTimeout
}
