package download

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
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

	errBlocked   = errors.New("blocked by the local configuration")
	errNotNeeded = errors.New("another server has connected first")
	errStalled   = errors.New("timeout: less than one group arrived within the stall timeout")
)

// isTimeout reports whether err ended a request that the mirror neither answered nor refused.
func isTimeout(err error) bool {
	networkError, ok := errors.AsType[net.Error](err)
	return errors.Is(err, errStalled) || ok && networkError.Timeout()
}

// isDisconnect reports whether err ended a connection that the mirror had accepted.
func isDisconnect(err error) bool {
	return errors.Is(err, errNoResponse) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}

// Failure is one mirror's reason for not delivering.
type Failure = schedule.Failure

// Error reports that every mirror failed. It matches exactly one of
// ErrRetired, ErrVerification and ErrUnavailable.
type Error struct {
	// ID is zero for a lookup.
	ID       content.ID
	Failures []Failure
	// LimitError, if set, says which of the reader's own limits kept it from asking further servers.
	LimitError error
}

// maxNamedMirrorCount bounds the mirrors that an Error's text names, apart from those that sent wrong bytes.
const maxNamedMirrorCount = 24

func (e *Error) Error() string {
	return fmt.Sprintf("%s%v: %s", e.formatSubject(), e.Unwrap(), formatFailures(e.Failures, e.LimitError))
}

func (e *Error) formatSubject() string {
	if e.ID == (content.ID{}) {
		return ""
	}
	return fmt.Sprintf("read %s: ", e.ID)
}

// RetryAfter returns the shortest time after which a busy or capped mirror expects to have room, or 0 if there was none.
func (e *Error) RetryAfter() (delay time.Duration) {
	for _, failure := range e.Failures {
		refusal, ok := errors.AsType[*StatusError](failure.Err)
		if ok && refusal.isBusyOrCapped() && (delay == 0 || refusal.retryAfter < delay) {
			delay = refusal.retryAfter
		}
	}
	return delay
}

// isDefinitive reports whether every mirror has answered, and lacks the bytes or has wrong ones.
func (e *Error) isDefinitive() bool {
	return len(e.Failures) > 0 && !slices.ContainsFunc(e.Failures, func(failure Failure) bool {
		outcome := classifyError(failure.Err).Outcome
		return outcome != schedule.Absent && outcome != schedule.Invalid
	})
}

// describeInterruption returns the error of ctx, which has ended. After a deadline it names the mirrors.
func describeInterruption(ctx context.Context, state *Error) error {
	if !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return ctx.Err()
	}
	if len(state.Failures) == 0 && state.LimitError == nil {
		return fmt.Errorf("%s%w before any mirror was asked", state.formatSubject(), ctx.Err())
	}
	return fmt.Errorf("%s%w: %s", state.formatSubject(), ctx.Err(), formatFailures(state.Failures, state.LimitError))
}

func formatFailures(failures []Failure, limitError error) string {
	var causes []string
	for index, failure := range failures {
		if index < maxNamedMirrorCount || errors.Is(failure.Err, ErrVerification) {
			causes = append(causes, fmt.Sprintf("mirror %s: %v", formatMirror(failure.Mirror), failure.Err))
		}
	}
	if omittedCount := len(failures) - len(causes); omittedCount > 0 {
		causes = append(causes, fmt.Sprintf("%d more mirrors failed", omittedCount))
	} else if len(causes) == 0 && limitError == nil {
		causes = append(causes, "no mirror is known")
	}
	if limitError != nil {
		causes = append(causes, limitError.Error())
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

// StaleError reports a mirror's unauthenticated claim that the path of a probe changed by Epoch.
type StaleError struct {
	Mirror Mirror
	Epoch  uint64
}

func (e *StaleError) Error() string {
	return fmt.Sprintf("%v: mirror %s reports that the path changed by epoch=%d", ErrStale, e.Mirror.URL, e.Epoch)
}

// Unwrap returns ErrStale.
func (e *StaleError) Unwrap() error { return ErrStale }

// StatusError is a response other than 200.
type StatusError struct {
	Status int
	// Text is the start of the body, if it was read.
	Text       string
	retryAfter time.Duration
	// hasLoad and hasEpoch mean that the response reported the server's load and epoch, which a starting server omits.
	hasLoad, hasEpoch bool
}

func (e *StatusError) Error() string {
	text := fmt.Sprintf("HTTP %d %s", e.Status, http.StatusText(e.Status))
	if e.Text != "" {
		text += fmt.Sprintf(": %q", e.Text)
	}
	if e.isBusyOrCapped() {
		text += fmt.Sprintf(", retry after %v", e.retryAfter)
	}
	return text
}

// Is reports whether target is ErrRetired and the status is 410.
func (e *StatusError) Is(target error) bool {
	return target == ErrRetired && e.Status == http.StatusGone
}

func (e *StatusError) isBusyOrCapped() bool {
	outcome := e.classify()
	return outcome == schedule.Busy || outcome == schedule.Capped
}

func (e *StatusError) classify() schedule.Outcome {
	switch {
	case e.Status == http.StatusNotFound, e.Status == http.StatusGone, e.Status == http.StatusUnavailableForLegalReasons:
		return schedule.Absent
	case e.Status == http.StatusTooManyRequests && e.retryAfter > 0:
		return schedule.Capped
	case e.Status != http.StatusServiceUnavailable:
		return schedule.Failed
	case e.hasLoad && e.retryAfter > 0:
		return schedule.Busy
	}
	return schedule.NotReady
}

// classifyError tells the scheduler what the end of a request says about its server.
func classifyError(err error) schedule.Result {
	result := schedule.Result{Outcome: schedule.Failed, IsDisconnect: isDisconnect(err), Err: err}
	refusal, isRefusal := errors.AsType[*StatusError](err)
	switch {
	case err == nil:
		result.Outcome = schedule.Delivered
	case errors.Is(err, ErrVerification):
		result.Outcome = schedule.Invalid
	case isRefusal:
		result.Outcome, result.RetryAfter = refusal.classify(), refusal.retryAfter
	case errors.Is(err, syscall.EMFILE):
		result.Outcome = schedule.Absent
	case isTimeout(err):
		result.Outcome = schedule.TimedOut
	}
	return result
}

// formatMirror omits the ID of a server that is known only by its URL.
func formatMirror(mirror Mirror) string {
	if mirror.ID == (signing.PublicKey{}) {
		return mirror.URL
	}
	return fmt.Sprintf("%s (%.16s)", mirror.URL, mirror.ID)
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
