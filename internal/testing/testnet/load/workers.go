package load

import "sync"

const (
	// maxWorkerCount bounds the requests in flight. A request beyond it is recorded as failed.
	maxWorkerCount = 50_000
	// maxIdleWorkerCount lets the workers of a backlog end with it. Thousands of idle ones would
	// slow the garbage collector, and so prolong the backlog.
	maxIdleWorkerCount = 128
)

// workerPool reuses goroutines, since growing a new one's stack costs as much as a small read.
// The one that finished last takes the next request, as its stack is still in the CPU's cache.
type workerPool struct {
	perform func(index int)

	workers     sync.WaitGroup
	mutex       sync.Mutex
	idle        []chan int
	workerCount int
	isClosed    bool
}

// start performs the request at index concurrently. It returns false if too many are in flight.
func (p *workerPool) start(index int) bool {
	p.mutex.Lock()
	if count := len(p.idle); count > 0 {
		indexes := p.idle[count-1]
		p.idle = p.idle[:count-1]
		p.mutex.Unlock()
		indexes <- index
		return true
	}
	defer p.mutex.Unlock()
	if p.workerCount == maxWorkerCount {
		return false
	}
	p.workerCount++
	p.workers.Go(func() {
		indexes := make(chan int, 1)
		for isOpen := true; isOpen; index, isOpen = <-indexes {
			p.perform(index)
			if !p.addIdle(indexes) {
				return
			}
		}
	})
	return true
}

// addIdle returns false if the worker must end instead.
func (p *workerPool) addIdle(indexes chan int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkerCount {
		p.workerCount--
		return false
	}
	p.idle = append(p.idle, indexes)
	return true
}

// wait returns when every started request has ended. No request may start afterwards.
func (p *workerPool) wait() {
	p.mutex.Lock()
	p.isClosed = true
	for _, indexes := range p.idle {
		close(indexes)
	}
	p.mutex.Unlock()
	p.workers.Wait()
}
