package client

import (
	"context"
	"sync"
)

// singleFlight lets one caller run a task while the others wait for it. Unlike x/sync/singleflight it
// shares no result and starts no goroutine, so the task keeps its caller's context and owner.
type singleFlight struct {
	mutex sync.Mutex
	// done is nil while no task runs.
	done chan struct{}
}

// join returns a channel that is closed when the task ends. If finish is not nil, the caller runs
// the task and then calls finish.
func (f *singleFlight) join() (done <-chan struct{}, finish func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.done != nil {
		return f.done, nil
	}
	f.done = make(chan struct{})
	return f.done, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		close(f.done)
		f.done = nil
	}
}

// waitOrStart waits until the running task or ctx ends. If none runs, the caller's task is that one, until it calls finish.
func (f *singleFlight) waitOrStart(ctx context.Context) (finish func()) {
	done, finish := f.join()
	if finish != nil {
		return finish
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
	return func() {}
}
