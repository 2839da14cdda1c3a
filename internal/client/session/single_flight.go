package session

import (
	"context"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
)

// flightGroup lets one caller run the task of a key while the others wait for it. Unlike x/sync/singleflight
// it shares no result and starts no goroutine, so the task keeps its caller's context and owner.
type flightGroup struct {
	mutex sync.Mutex
	// running holds a channel for each task, which is closed when it ends.
	running map[identity.Hash]chan struct{}
}

// Join returns a channel that is closed when the task of key ends. If finish is not nil, the caller runs
// the task and then calls finish.
func (g *flightGroup) Join(key identity.Hash) (done <-chan struct{}, finish func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if done := g.running[key]; done != nil {
		return done, nil
	}
	if g.running == nil {
		g.running = map[identity.Hash]chan struct{}{}
	}
	started := make(chan struct{})
	g.running[key] = started
	return started, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		close(started)
		delete(g.running, key)
	}
}

// FindTask returns the channel of [flightGroup.Join] if the task of key runs, and otherwise nil.
func (g *flightGroup) FindTask(key identity.Hash) (done <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.running[key]
}

// WaitOrStart waits until the running task of key or ctx ends. If none runs, the caller's task is that one, until it calls finish.
func (g *flightGroup) WaitOrStart(ctx context.Context, key identity.Hash) (finish func()) {
	done, finish := g.Join(key)
	if finish != nil {
		return finish
	}
	WaitForTask(ctx, done)
	return func() {}
}

// WaitForTask returns once done is closed or ctx has ended.
func WaitForTask(ctx context.Context, done <-chan struct{}) {
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// singleFlight is a flightGroup with one task.
type singleFlight struct{ group flightGroup }

func (f *singleFlight) join() (done <-chan struct{}, finish func()) {
	return f.group.Join(identity.Hash{})
}

func (f *singleFlight) waitOrStart(ctx context.Context) (finish func()) {
	return f.group.WaitOrStart(ctx, identity.Hash{})
}
