// Package timeslice lets a long computation give way to short requests without losing its share
// of the CPU. See journal/read-latency.md.
package timeslice

// RunLong calls compute, which does not block, on a thread with a long time slice. Since Linux
// 6.12, a thread that wakes with the default slice preempts such a thread at once. On other
// systems it only calls compute.
func RunLong(compute func()) {
	defer lengthenSlice()()
	compute()
}
