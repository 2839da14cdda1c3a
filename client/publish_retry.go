package client

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// maxQueryRetryDuration covers a restart of the whole mesh, and keeps the error for a mesh that is down prompt.
const maxQueryRetryDuration = 15 * time.Second

// retryUnavailable calls query until its error is not [ErrUnavailable], with exponential backoff.
// It starts no attempt later than timeout after the first failure, or later than maxQueryRetryDuration
// unless servers answer and only lack a quorum.
func retryUnavailable[T any](ctx context.Context, timeout time.Duration, query func(context.Context) (T, error)) (T, error) {
	result, err := query(ctx)
	failureTime := time.Now()
	for retryCount := 0; errors.Is(err, ErrUnavailable); retryCount++ {
		delay := backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)
		if elapsed := time.Since(failureTime) + delay; elapsed >= timeout || (elapsed >= maxQueryRetryDuration && !errors.Is(err, ErrUnconfirmed)) {
			break
		}
		if wakeup.Sleep(ctx, delay) != nil {
			return result, context.Cause(ctx)
		}
		result, err = query(ctx)
	}
	return result, err
}

// lookupNewestPaths looks up paths in the newest verified epoch, and retries while no server answers.
func (p *publication) lookupNewestPaths(ctx context.Context, paths []string) (pathProof, error) {
	return retryUnavailable(ctx, p.Timeout, func(ctx context.Context) (pathProof, error) {
		if p.speculation != nil {
			return p.client.lookupPaths(ctx, p.client.checkpoint().Header, paths, 0)
		}
		header, err := p.client.getConfirmedHeader(ctx)
		if err != nil {
			return pathProof{}, err
		}
		return p.client.lookupPaths(ctx, header, paths, 0)
	})
}

// lookupVersionsWithRetry is [Client.lookupVersions], and retries while no server answers.
func (p *Publisher) lookupVersionsWithRetry(ctx context.Context, keys []manifest.Key) ([]manifest.Entry, error) {
	return retryUnavailable(ctx, p.Timeout, func(ctx context.Context) ([]manifest.Entry, error) { return p.client.lookupVersions(ctx, keys) })
}
