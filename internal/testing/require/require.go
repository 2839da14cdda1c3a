// Package require has the assertions that the tests of all packages share. Each ends the test with
// Fatalf, so only the test's own goroutine may call it.
//
// It imports nothing of this module, so any package's tests can import it.
package require

import (
	"errors"
	"time"
)

const pollInterval = 2 * time.Millisecond

// T is the part of testing.TB that the type T of property tests has too.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// NoError ends the test unless all errs are nil.
func NoError(t T, errs ...error) {
	if err := errors.Join(errs...); err != nil {
		t.Helper() // It is slow, and benchmarks call NoError in their loops.
		t.Fatalf("%v", err)
	}
}

// ErrorIs ends the test unless actual wraps expected, or both are nil.
func ErrorIs(t T, actual, expected error) {
	if !errors.Is(actual, expected) {
		t.Helper()
		t.Fatalf("err=%v, expected %v", actual, expected)
	}
}

// Equal ends the test unless actual equals expected. name identifies the value in the message.
func Equal[Value comparable](t T, name string, actual, expected Value) {
	if actual != expected {
		t.Helper()
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

// WaitUntil polls isDone, and ends the test if it is still false after timeout.
func WaitUntil(t T, timeout time.Duration, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%v expired while waiting until %s", timeout, description)
		}
	}
}
