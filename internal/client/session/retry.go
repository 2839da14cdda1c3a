package session

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

// maxQueryRetryDuration covers a restart of the whole mesh, and keeps the error for a mesh that is down prompt.
const maxQueryRetryDuration = 15 * time.Second

// RetryUnavailable calls query until its error is not [model.ErrUnavailable], with exponential backoff.
// It starts no attempt later than timeout after the first failure, or later than maxQueryRetryDuration
// unless servers answer and only lack a quorum.
func RetryUnavailable[T any](ctx context.Context, timeout time.Duration, query func(context.Context) (T, error)) (T, error) {
	result, err := query(ctx)
	failureTime := time.Now()
	for retryCount := 0; errors.Is(err, model.ErrUnavailable); retryCount++ {
		delay := backoff.ComputeDelay(FirstRetryDelay, MaxRetryDelay, retryCount)
		if elapsed := time.Since(failureTime) + delay; elapsed >= timeout || (elapsed >= maxQueryRetryDuration && !errors.Is(err, model.ErrUnconfirmed)) {
			break
		}
		if wakeup.Sleep(ctx, delay) != nil {
			return result, context.Cause(ctx)
		}
		result, err = query(ctx)
	}
	return result, err
}

// The bounds of the exponential backoff between attempts.
const (
	FirstRetryDelay = 250 * time.Millisecond
	MaxRetryDelay   = 4 * time.Second
)
