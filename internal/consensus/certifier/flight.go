package certifier

import (
	"context"
	"errors"
	"sync"
)

var errStopped = errors.New("the freshness service has stopped")

// taskGroup owns the goroutines that outlive the request which started them.
type taskGroup struct {
	ctx     context.Context
	cancel  context.CancelFunc
	mutex   sync.Mutex // Orders running.Go before running.Wait.
	running sync.WaitGroup
}

func newTaskGroup() *taskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &taskGroup{ctx: ctx, cancel: cancel}
}

// start runs task unless the group has stopped, and reports whether it does.
func (g *taskGroup) start(task func(context.Context)) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.running.Go(func() { task(g.ctx) })
	return true
}

func (g *taskGroup) stop() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.running.Wait()
}

// flight is a task whose result several callers await.
type flight[Result any] struct {
	done   chan struct{}
	result Result
	err    error
}

func startFlight[Result any](tasks *taskGroup, task func(context.Context) (Result, error)) *flight[Result] {
	f := &flight[Result]{done: make(chan struct{})}
	if !tasks.start(func(ctx context.Context) {
		defer close(f.done)
		f.result, f.err = task(ctx)
	}) {
		f.err = errStopped
		close(f.done)
	}
	return f
}

func (f *flight[Result]) waitForResult(ctx context.Context) (result Result, err error) {
	select {
	case <-f.done:
		return f.result, f.err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// flightCache holds the flight of the last key. It also keeps a failed one, so that failures do not raise the rate.
type flightCache[Key comparable, Result any] struct {
	mutex sync.Mutex
	key   Key
	last  *flight[Result]
}

// joinFlight returns the flight of key, and starts task for it if key is new.
func (c *flightCache[Key, Result]) joinFlight(tasks *taskGroup, key Key, task func(context.Context) (Result, error)) *flight[Result] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last == nil || c.key != key {
		c.key, c.last = key, startFlight(tasks, task)
	}
	return c.last
}

// findFlight returns the flight of key, or nil if none has started.
func (c *flightCache[Key, Result]) findFlight(key Key) *flight[Result] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.key != key {
		return nil
	}
	return c.last
}
