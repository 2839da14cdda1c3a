// Package backoff computes exponential delays. The caller owns the clock and the retry count.
//
// Invariant: no retry count gives a delay above the limit or an overflow.
package backoff

import "time"

// ComputeDelay returns first doubled doublingCount times, and at most limit. No argument may be negative.
func ComputeDelay(first, limit time.Duration, doublingCount int) time.Duration {
	if first > limit>>doublingCount {
		return limit
	}
	return first << doublingCount
}
