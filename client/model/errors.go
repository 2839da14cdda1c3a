package model

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Errors that callers branch on. Test for them with [errors.Is].
var (
	// ErrNotFound means that the archive has no such file or directory.
	ErrNotFound = errors.New("not found")
	// ErrUnknownEpoch means that an epoch has not been certified yet. It says nothing about any path.
	ErrUnknownEpoch = errors.New("unknown epoch")
	// ErrRetired means that the file was in the archive and has been retired.
	// It is matched by every [*RetiredError].
	ErrRetired = errors.New("retired")
	// ErrSkippedEpoch means that a recovery has skipped an epoch, which a lost history may have had. It wraps [ErrRetired].
	ErrSkippedEpoch = fmt.Errorf("%w: a recovery has skipped this epoch, and a lost history may have had it", ErrRetired)
	// ErrUnavailable means that no server gave an answer. A later attempt may succeed.
	ErrUnavailable = download.ErrUnavailable
	// ErrUnconfirmed means that the answer depends on which epoch is the newest, and that no server
	// asked could rule out a later one. It wraps [ErrUnavailable].
	ErrUnconfirmed = fmt.Errorf("%w: every server that answers %s to confirm the newest epoch", ErrUnavailable, protocol.UnconfirmedText)
	// ErrVerification means that no server gave a valid answer, and at least one gave a false one.
	ErrVerification = download.ErrVerification
	// ErrInvalidArgument means that a reference, path or range is malformed.
	ErrInvalidArgument = errors.New("invalid argument")
)

// RetiredError describes a file that has been retired.
type RetiredError struct{ File File }

// Error returns one line, whatever the reason contains.
func (e *RetiredError) Error() string {
	return fmt.Sprintf("%q was retired in epoch %d: %s", e.File.Path, e.File.RetiredEpoch, strings.ReplaceAll(e.File.Reason, "\n", `\n`))
}

// Unwrap returns [ErrRetired].
func (e *RetiredError) Unwrap() error { return ErrRetired }

// RetryAfter returns the time after which the busy or capped mirrors that caused err expect to have room,
// or 0 if err has another cause, such as mirrors that are starting.
func RetryAfter(err error) time.Duration {
	if failed, ok := errors.AsType[*download.Error](err); ok {
		return failed.RetryAfter()
	}
	return 0
}

// ErrConflict means that a path exists with other content, or would be both a file and a directory.
var ErrConflict = errors.New("conflict")

// ErrPurged means that the admins have purged the content of a file to publish.
var ErrPurged = errors.New("purged content")
