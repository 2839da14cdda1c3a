package download

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

var (
	// ErrUnavailable means that no mirror delivered the bytes.
	ErrUnavailable = errors.New("unavailable")
	// ErrVerification means that no mirror delivered the bytes and that at
	// least one sent wrong ones.
	ErrVerification = errors.New("verification failed")
	// ErrRetired means that no mirror delivered the bytes and that at least one
	// called the object retired. Only the manifest can confirm that.
	ErrRetired = errors.New("retired")
	// ErrStale is matched by every *StaleError.
	ErrStale = errors.New("stale resolution")

	errBlocked    = errors.New("blocked by the local configuration")
	errDeferred   = errors.New("timeout: the mirror has not answered earlier requests")
	errUnfinished = errors.New("no complete response yet")
	errStalled    = errors.New("timeout: less than one group arrived within the stall timeout")
)

// isTimeout reports whether err ended a request that the mirror neither answered nor refused.
func isTimeout(err error) bool {
	networkError, ok := errors.AsType[net.Error](err)
	return errors.Is(err, errStalled) || ok && networkError.Timeout()
}

// Failure is one mirror's reason for not delivering a segment.
type Failure struct {
	Mirror Mirror
	Err    error
}

// Error reports that every mirror failed. It matches exactly one of
// ErrRetired, ErrVerification and ErrUnavailable.
type Error struct {
	ID       content.ID
	Failures []Failure
	// SearchError, if set, says why the read did not ask every server of its Locator.
	SearchError error
}

// maxNamedMirrorCount bounds the mirrors that an Error's text names, apart from those that sent wrong bytes.
const maxNamedMirrorCount = 24

func (e *Error) Error() string {
	return fmt.Sprintf("read %s: %v: %s", e.ID, e.Unwrap(), formatFailures(e.Failures, e.SearchError))
}

// describeInterruption returns the error of ctx, which has ended. After a deadline it names the mirrors.
func describeInterruption(ctx context.Context, state Error) error {
	if !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return ctx.Err()
	}
	return fmt.Errorf("read %s: %w: %s", state.ID, ctx.Err(), formatFailures(state.Failures, state.SearchError))
}

func formatFailures(failures []Failure, searchError error) string {
	var causes []string
	for index, failure := range failures {
		if index < maxNamedMirrorCount || errors.Is(failure.Err, ErrVerification) {
			causes = append(causes, fmt.Sprintf("mirror %s (%.16s): %v", failure.Mirror.URL, failure.Mirror.ID, failure.Err))
		}
	}
	if omittedCount := len(failures) - len(causes); omittedCount > 0 {
		causes = append(causes, fmt.Sprintf("%d more mirrors failed", omittedCount))
	} else if len(causes) == 0 {
		causes = append(causes, "no mirror is known")
	}
	if searchError != nil {
		causes = append(causes, searchError.Error())
	}
	return strings.Join(causes, "; ")
}

// Unwrap returns the sentinel that summarizes the failures.
func (e *Error) Unwrap() error {
	for _, sentinel := range []error{ErrRetired, ErrVerification} {
		if slices.ContainsFunc(e.Failures, func(failure Failure) bool { return errors.Is(failure.Err, sentinel) }) {
			return sentinel
		}
	}
	return ErrUnavailable
}

// StaleError reports a mirror's unauthenticated claim that Request.Path changed
// by Epoch. No byte has been written. The caller resolves the path again, and
// reads without Request.Path if the claim is false.
type StaleError struct {
	Mirror Mirror
	Epoch  uint64
}

func (e *StaleError) Error() string {
	return fmt.Sprintf("%v: mirror %s reports that the path changed by epoch=%d", ErrStale, e.Mirror.URL, e.Epoch)
}

// Unwrap returns ErrStale.
func (e *StaleError) Unwrap() error { return ErrStale }

// statusError is a response other than 200.
type statusError struct {
	status     int
	retryAfter time.Duration
}

func (e *statusError) Error() string {
	return fmt.Sprintf("HTTP %d %s", e.status, http.StatusText(e.status))
}

func (e *statusError) Is(target error) bool {
	return target == ErrRetired && e.status == http.StatusGone
}

// concernsObject reports whether the status says nothing about the mirror's
// ability to serve other objects.
func (e *statusError) concernsObject() bool {
	return e.status == http.StatusNotFound || e.status == http.StatusGone || e.status == http.StatusUnavailableForLegalReasons
}

// wrongBytesError is a response that failed verification at or after offset.
type wrongBytesError struct {
	offset int64
	cause  error
}

func (e *wrongBytesError) Error() string {
	return fmt.Sprintf("wrong bytes at offset=%d: %v", e.offset, e.cause)
}

func (e *wrongBytesError) Unwrap() error { return ErrVerification }
