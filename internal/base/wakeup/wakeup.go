// Package wakeup suspends and wakes the goroutines of services.
//
// Invariant: a sleep ends with its context, and a signal never blocks its sender.
package wakeup

import (
	"context"
	"time"
)

// Sleep returns after duration or when ctx ends, with the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err() // Timers that are already due crash the race detector under synctest (golang/go#78156).
	}
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// Signal wakes the reader of channel, which has capacity 1. Signals that it has not read yet merge.
func Signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// IsClosed reports whether channel, which carries no values, has been closed.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
