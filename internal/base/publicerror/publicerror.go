// Package publicerror separates the error texts that anyone may read from those that belong in the log.
//
// Invariant: [Describe] returns only a text that was marked as public. Any other may name local
// paths and addresses, or contain a stack trace.
package publicerror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
)

// InternalText replaces the text of an error that is not public.
const InternalText = "internal error; the server's log has the cause"

type marked struct{ error }

func (m *marked) Unwrap() error { return m.error }

// Errorf is [fmt.Errorf] for an error whose whole text, with that of any error among the arguments, is public.
func Errorf(format string, arguments ...any) error { return &marked{fmt.Errorf(format, arguments...)} }

// DescribeSystemError returns the text of the system call's error that err wraps, without the path or address of that call.
func DescribeSystemError(err error) string {
	if number, ok := errors.AsType[syscall.Errno](err); ok {
		return number.Error()
	}
	if public, ok := errors.AsType[*marked](err); ok {
		return public.Error()
	}
	return InternalText
}

// Describe returns the text of the outermost public error that err wraps. If there is none, it logs err.
func Describe(err error, logger *slog.Logger) string {
	if public, ok := errors.AsType[*marked](err); ok {
		logger.Debug("request failed", "error", err)
		return public.Error()
	}
	if errors.Is(err, context.Canceled) {
		return "the request was canceled, or the server is stopping"
	}
	logger.Warn("request failed", "error", err)
	if errors.Is(err, context.DeadlineExceeded) {
		return "the request has timed out"
	}
	return InternalText
}
