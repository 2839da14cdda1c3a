package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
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

// retrySave calls save again, for p.Timeout after its first failure, while it lacks receipts or has expired.
func (p *Publisher) retrySave(ctx context.Context, save func() error) error {
	err := save()
	deadline := time.Now().Add(p.Timeout)
	for retryCount := 0; errors.Is(err, upload.ErrTooFewReceipts) || isRetryableRejection(err); retryCount++ {
		delay := backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)
		if time.Until(deadline) < delay {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if err := wakeup.Sleep(ctx, delay); err != nil {
			return err
		}
		p.expireDirectory()
		if _, err := p.findEpoch(ctx, 0); err != nil {
			return err
		}
		err = save()
	}
	return err
}

// retryOutdatedPlan calls attempt again, for timeout after its first failure, while it returns errPlanOutdated.
// Each such failure has the proof of a new change, so it needs no backoff.
func retryOutdatedPlan(timeout time.Duration, attempt func() error) error {
	err := attempt()
	for deadline := time.Now().Add(timeout); errors.Is(err, errPlanOutdated); err = attempt() {
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: for timeout=%v, each plan was outdated before its certificate: %s", ErrUnavailable, timeout, err.Error())
		}
	}
	return err
}

// lookupPlannedPaths looks up paths as of the plan's epoch in a recent manifest, and retries while no server answers.
func (p *publication) lookupPlannedPaths(ctx context.Context, paths []string) (pathProof, error) {
	return retryUnavailable(ctx, p.Timeout, func(ctx context.Context) (pathProof, error) {
		if p.speculation == nil {
			if _, err := p.poller.pollEpoch(ctx, p.client, maxPlanningEpochAge); err != nil {
				return pathProof{}, err
			}
		}
		return p.client.lookupPaths(ctx, p.client.checkpoint().Header, paths, p.planEpoch)
	})
}

// scanPlannedFiles visits the files with prefix in the plan's epoch, and retries while no server answers.
// Unlike [Client.Walk] it asks for no proof of freshness.
func (p *publication) scanPlannedFiles(ctx context.Context, prefix string, visit func(manifest.Entry) bool) error {
	for scan := (protocol.Scan{Prefix: prefix}); ; {
		// Progress restarts the timeout, since visit may take hours.
		isDone, err := retryUnavailable(ctx, p.Timeout, func(ctx context.Context) (bool, error) {
			isAdvanced := false
			err := p.client.scanManifest(ctx, protocol.Query{Scan: new(scan), AsOf: p.planEpoch}, func(entry manifest.Entry) bool {
				scan.AfterPath, scan.AfterAddedEpoch, isAdvanced = entry.Path, entry.AddedEpoch, true
				return visit(entry)
			})
			if isAdvanced && errors.Is(err, ErrUnavailable) {
				return false, nil
			}
			return true, err
		})
		if isDone || err != nil {
			return err
		}
	}
}
