// Package workqueue bounds the work that anonymous requests cause: how much of it runs at once, its share of the CPU, and
// the wait for it. Each kind of work has a Queue of its own, so a flood of one kind refuses no other.
//
// Invariants: a request waits only while its context lasts, and clients get slots in turn, however many requests each
// has queued. No holder of a slot may wait for its reader. See journal/request-budgets.md.
package workqueue

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
)

const (
	// DefaultMaxWait is the default of Config.MaxWait.
	DefaultMaxWait = 20 * time.Second
	// NoWait as Config.MaxWait refuses a request that finds no free slot.
	NoWait time.Duration = -1
	// BurstDuration is the slot time that an idle Queue grants before Config.CoreShare applies. It also bounds the charge of one request.
	BurstDuration = 30 * time.Second
	// timeSlice is how long work that can be resumed keeps its slot from another client.
	timeSlice = 50 * time.Millisecond
)

// ErrBusy is wrapped by each refusal, whose text is public.
var ErrBusy = errors.New("busy")

// Config configures a Queue.
type Config struct {
	// Name is a plural noun for the text of a refusal.
	Name      string
	SlotCount int
	// CoreShare, if not 0, bounds the time for which slots are held in each second.
	CoreShare float64
	// MaxWait bounds the wait for a slot. A client with a request that has waited for half of it is refused at once.
	MaxWait time.Duration
}

// ComputeSlotCount returns the slots for work that mostly computes. It leaves half of the cores to votes, audits and reads.
func ComputeSlotCount() int { return min(max(runtime.GOMAXPROCS(0)/2, 4), 16) }

type clientKey struct{}

// WithClient returns the context of requests whose sender getClient names. All other contexts count as one client.
func WithClient(ctx context.Context, getClient func() netip.Prefix) context.Context {
	return context.WithValue(ctx, clientKey{}, getClient)
}

// Queue is safe for concurrent use.
type Queue struct {
	config  Config
	errBusy error

	mutex     sync.Mutex
	usedCount int
	// clients has those with a waiting request, and turns has the same in the order of their next slot.
	clients map[netip.Prefix]*clientQueue
	turns   list.List
	// No slot is granted before nextGrantAt, which timer awaits.
	nextGrantAt time.Time
	timer       *time.Timer
}

type clientQueue struct {
	admitted, refusable list.List
	turn                *list.Element
}

func (c *clientQueue) selectList(isAdmitted bool) *list.List {
	if isAdmitted {
		return &c.admitted
	}
	return &c.refusable
}

// Slot is one request's right to work. It is not safe for concurrent use.
type Slot struct {
	queue  *Queue
	client netip.Prefix
	// waiter is nil unless the Slot waits. grants then receives one value.
	waiter              *list.Element
	grants              chan struct{}
	queuedAt, grantedAt time.Time
	isAdmitted, isHeld  bool
	// ExtraTime is charged by Release, for work on further cores.
	ExtraTime time.Duration
}

// New returns an idle Queue.
func New(config Config) *Queue {
	config.MaxWait = cmp.Or(config.MaxWait, DefaultMaxWait)
	return &Queue{
		config: config, clients: map[netip.Prefix]*clientQueue{},
		errBusy: publicerror.Errorf("%w: this server has too many requests for %s", ErrBusy, config.Name),
	}
}

// Run calls work in a slot. Its error is that of Acquire or of work.
func (q *Queue) Run(ctx context.Context, work func() error) error {
	slot, err := q.Acquire(ctx)
	if err != nil {
		return err
	}
	defer slot.Release()
	return work()
}

// Acquire returns a slot, whose Release the caller defers. The error wraps ErrBusy, or is that of ctx.
func (q *Queue) Acquire(ctx context.Context) (*Slot, error) {
	return q.acquireSlot(ctx, false)
}

// AcquireAdmitted is Acquire for a further step of a request that can no longer be refused. It precedes the client's new requests.
func (q *Queue) AcquireAdmitted(ctx context.Context) (*Slot, error) {
	return q.acquireSlot(ctx, true)
}

func (q *Queue) acquireSlot(ctx context.Context, isAdmitted bool) (*Slot, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	slot := &Slot{queue: q, isAdmitted: isAdmitted, grants: make(chan struct{}, 1), queuedAt: time.Now()}
	if getClient, ok := ctx.Value(clientKey{}).(func() netip.Prefix); ok {
		slot.client = getClient()
	}
	if !q.addWaiter(slot) {
		return nil, q.errBusy
	}
	var timeout <-chan time.Time
	if !isAdmitted && len(slot.grants) == 0 {
		timeout = time.After(q.config.MaxWait)
	}
	err := q.errBusy
	select {
	case <-slot.grants:
		return slot, nil
	case <-timeout:
	case <-ctx.Done():
		err = ctx.Err()
	}
	slot.Release()
	return nil, err
}

// addWaiter reports false if slot is refused.
func (q *Queue) addWaiter(slot *Slot) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	client, maxWait := q.clients[slot.client], max(q.config.MaxWait, 0)
	isBacklogged := client != nil && client.refusable.Len() > 0 && time.Since(client.refusable.Front().Value.(*Slot).queuedAt) > maxWait/2
	if !slot.isAdmitted && (isBacklogged || time.Until(q.nextGrantAt) > maxWait) {
		return false
	}
	if client == nil {
		client = new(clientQueue)
		client.turn = q.turns.PushBack(client)
		q.clients[slot.client] = client
	}
	slot.waiter = client.selectList(slot.isAdmitted).PushBack(slot)
	q.grantLocked()
	return true
}

func (q *Queue) removeWaiterLocked(slot *Slot) {
	client := q.clients[slot.client]
	client.selectList(slot.isAdmitted).Remove(slot.waiter)
	slot.waiter = nil
	if client.admitted.Len()+client.refusable.Len() == 0 {
		q.turns.Remove(client.turn)
		delete(q.clients, slot.client)
	}
}

func (q *Queue) grantLocked() {
	for q.usedCount < q.config.SlotCount && q.turns.Len() > 0 {
		now := time.Now()
		if delay := q.nextGrantAt.Sub(now); delay > 0 {
			q.scheduleGrantLocked(delay)
			return
		}
		client := q.turns.Front().Value.(*clientQueue)
		q.turns.MoveToBack(client.turn)
		slot := client.selectList(client.admitted.Len() > 0).Front().Value.(*Slot)
		q.removeWaiterLocked(slot)
		q.usedCount++
		slot.isHeld, slot.grantedAt = true, now
		slot.grants <- struct{}{}
	}
}

func (q *Queue) scheduleGrantLocked(delay time.Duration) {
	if q.timer != nil {
		q.timer.Stop()
	}
	q.timer = time.AfterFunc(delay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.grantLocked()
	})
}

// Release may be called repeatedly.
func (s *Slot) Release() {
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if s.waiter != nil {
		q.removeWaiterLocked(s)
	}
	if !s.isHeld {
		return
	}
	s.isHeld = false
	q.usedCount--
	if share := q.config.CoreShare; share > 0 {
		now := time.Now()
		if earliest := now.Add(-time.Duration(float64(BurstDuration) / share)); q.nextGrantAt.Before(earliest) {
			q.nextGrantAt = earliest
		}
		q.nextGrantAt = q.nextGrantAt.Add(time.Duration(float64(min(now.Sub(s.grantedAt)+s.ExtraTime, BurstDuration)) / share))
	}
	q.grantLocked()
}

// ShouldYield reports whether s has had its time slice, and another client waits. Work that can be resumed then
// calls Release and [Queue.AcquireAdmitted].
func (s *Slot) ShouldYield() bool {
	if time.Since(s.grantedAt) < timeSlice {
		return false
	}
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.clients) > 1 || (len(q.clients) == 1 && q.clients[s.client] == nil)
}

// ComputeAllowance returns the charge after which the next request still waits for at most half of MaxWait.
// It requires a CoreShare. Work that can stop early stays within it, so that one client cannot use up the share.
func (s *Slot) ComputeAllowance() time.Duration {
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	unusedSeconds := s.grantedAt.Sub(q.nextGrantAt).Seconds() + q.config.MaxWait.Seconds()/2
	return time.Duration(min(unusedSeconds*q.config.CoreShare, BurstDuration.Seconds()) * float64(time.Second))
}
