package publish

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// retrySave calls save again, for p.Timeout after its first failure, while it lacks receipts or has expired.
func (p *Publisher) retrySave(ctx context.Context, save func() error) error {
	err := save()
	deadline := time.Now().Add(p.Timeout)
	for retryCount := 0; errors.Is(err, upload.ErrTooFewReceipts) || isRetryableRejection(err); retryCount++ {
		delay := backoff.ComputeDelay(session.FirstRetryDelay, session.MaxRetryDelay, retryCount)
		if time.Until(deadline) < delay {
			return fmt.Errorf("%w: %w", model.ErrUnavailable, err)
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
			return fmt.Errorf("%w: for timeout=%v, each plan was outdated before its certificate: %s", model.ErrUnavailable, timeout, err.Error())
		}
	}
	return err
}

// lookupPlannedPaths looks up paths as of the plan's epoch in a recent manifest, and retries while no server answers.
func (p *publication) lookupPlannedPaths(ctx context.Context, paths []string) (session.PathProof, error) {
	return session.RetryUnavailable(ctx, p.Timeout, func(ctx context.Context) (session.PathProof, error) {
		if p.speculation == nil {
			if _, err := p.poller.pollEpoch(ctx, p.client, maxPlanningEpochAge); err != nil {
				return session.PathProof{}, err
			}
		}
		return p.client.LookupPaths(ctx, p.client.Checkpoint().Header, paths, p.planEpoch)
	})
}

// scanPlannedFiles visits the files with prefix in the plan's epoch, and retries while no server answers.
// Unlike [listing.Walk] it asks for no proof of freshness.
func (p *publication) scanPlannedFiles(ctx context.Context, prefix string, visit func(manifest.Entry) bool) error {
	return p.scanWithRetries(ctx, protocol.Scan{Prefix: prefix}, p.planEpoch, visit)
}

// scanWithRetries runs scan for epoch, and continues it while no server answers.
func (p *publication) scanWithRetries(ctx context.Context, scan protocol.Scan, epoch uint64, visit func(manifest.Entry) bool) error {
	for {
		// Progress restarts the timeout, since visit may take hours.
		isDone, err := session.RetryUnavailable(ctx, p.Timeout, func(ctx context.Context) (bool, error) {
			isAdvanced := false
			err := listing.ScanManifest(ctx, p.client, protocol.Query{Scan: new(scan), AsOf: epoch}, func(entry manifest.Entry) bool {
				scan.AfterPath, scan.AfterAddedEpoch, isAdvanced = entry.Path, entry.AddedEpoch, true
				return visit(entry)
			})
			if isAdvanced && errors.Is(err, model.ErrUnavailable) {
				return false, nil
			}
			return true, err
		})
		if isDone || err != nil {
			return err
		}
	}
}
