package client

import "errors"

// Errors that callers branch on. Test for them with [errors.Is].
var (
	// ErrNotFound means that the archive has no such file, directory or epoch.
	ErrNotFound = errors.New("not found")
	// ErrRetired means that the file was in the archive and has been retired.
	ErrRetired = errors.New("retired")
	// ErrUnavailable means that no server gave an answer. A later attempt may succeed.
	ErrUnavailable = errors.New("unavailable")
	// ErrVerification means that servers answered, and every answer failed verification.
	ErrVerification = errors.New("verification failed")
	// ErrInvalidArgument means that a reference, path or range is malformed.
	ErrInvalidArgument = errors.New("invalid argument")
)
