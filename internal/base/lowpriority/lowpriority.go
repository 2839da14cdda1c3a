// Package lowpriority lets bulk work, such as uploads, give way to votes, freshness, audits and reads.
//
// Go's scheduler has no priorities: beside 1,000 runnable uploads, a vote gets a thousandth of the CPU time.
// journal/uploads-yield.md has the options and the measurements.
//
// Invariant: no slot is held outside [Yield], so a stalled socket or disk delays nobody.
package lowpriority

import (
	"io"
	"runtime"
)

// runQueueSlots has an element for each goroutine that waits for a processor in [Yield].
var runQueueSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// Yield precedes each short step of bulk work: a request, a small object or a block. The caller should hold no lock.
//
// The callers wait outside the run queue, in order of arrival, and each then passes through it. So other work waits for
// about one step on each processor, whatever the number of callers. These get the remaining time, and at least that step.
func Yield() {
	runQueueSlots <- struct{}{}
	runtime.Gosched()
	<-runQueueSlots
}

// NewWriter returns a writer that calls [Yield] before each write to output.
func NewWriter(output io.Writer) io.Writer { return writer{output} }

type writer struct{ output io.Writer }

func (w writer) Write(data []byte) (int, error) {
	Yield()
	return w.output.Write(data)
}
