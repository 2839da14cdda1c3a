package download

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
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

func TestDeadlineBeforeTheFirstRequestDoesNotDenyTheMirrors(t *testing.T) {
	ctx, cancel := context.WithDeadline(t.Context(), time.Unix(1, 0))
	defer cancel()
	downloader := New(Options{})
	defer downloader.Close()
	_, err := downloader.Read(ctx, Request{Object: content.Object{ID: content.ID{1}, Size: 1}, Mirrors: []Mirror{{URL: "http://127.0.0.1:1"}}}, io.Discard)
	if expected := "before any mirror was asked"; !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), expected) {
		t.Errorf("err=%v, expected a deadline %s", err, expected)
	}
}
