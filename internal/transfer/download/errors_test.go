package download

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestOnlyABusyOrCappedMirrorGivesATimeToRetry(t *testing.T) {
	starting := Failure{Err: &StatusError{Status: http.StatusServiceUnavailable, retryAfter: time.Second}}
	broken := Failure{Err: &StatusError{Status: http.StatusInternalServerError, retryAfter: time.Second, hasLoad: true}}
	busy := Failure{Err: &StatusError{Status: http.StatusServiceUnavailable, retryAfter: 3 * time.Second, hasLoad: true}}
	capped := Failure{Err: &StatusError{Status: http.StatusTooManyRequests, retryAfter: time.Hour}}
	for _, test := range []struct {
		failures []Failure
		expected time.Duration
	}{
		{[]Failure{starting}, 0},
		{[]Failure{broken}, 0},
		{[]Failure{capped}, time.Hour},
		{[]Failure{starting, capped, busy}, 3 * time.Second},
	} {
		err := &Error{Failures: test.failures}
		if actual := err.RetryAfter(); actual != test.expected || strings.Contains(err.Error(), "retry after") != (test.expected > 0) {
			t.Errorf("RetryAfter() = %v for %q, expected %v in both", actual, err, test.expected)
		}
	}
}
