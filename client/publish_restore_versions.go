package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// UnansweredError means that versions were not found, and that not every server could be asked for them.
type UnansweredError struct{ Failures []error }

// Error names the first servers.
func (e *UnansweredError) Error() string {
	return fmt.Sprintf("%v: %d servers gave no answer, and may store the missing versions; repeat the command when they are online: %v",
		ErrUnavailable, len(e.Failures), errors.Join(e.Failures[:min(len(e.Failures), maxNamedPathCount)]...))
}

// Unwrap returns [ErrUnavailable].
func (e *UnansweredError) Unwrap() error { return ErrUnavailable }

// MayHaveRestorableVersions reports whether the archive was created in format 1. It contacts no server.
func (c *Client) MayHaveRestorableVersions() bool { return !c.genesis.Members.HasFormat(2) }

// RestoreVersions makes versions in [StateRestorable] superseded, so that they are readable, audited
// and repaired again. It returns those that no reachable server stores, which it leaves as they are.
// If a server that might store them gave no answer, the error is an [*UnansweredError], and the others are restored.
func (p *Publisher) RestoreVersions(ctx context.Context, files []File) (missing []File, err error) {
	members, err := p.checkAuthority(ctx)
	if err != nil {
		return nil, err
	}
	if err := requireFormat2(members, "restoring a version"); err != nil {
		return nil, err
	}
	restoration := &publication{Publisher: p, members: members}
	measure := func(file File) (int, int64) { return maxOperationBytes + len(file.Path), file.Size }
	var unanswered []error
	for _, batch := range splitBatches(files, streamingLimits, measure) {
		batchMissing, batchUnanswered, err := restoration.restoreVersionBatchWithRetry(ctx, batch)
		if err != nil {
			return nil, err
		}
		missing = append(missing, batchMissing...)
		if len(batchUnanswered) > len(unanswered) {
			unanswered = batchUnanswered
		}
	}
	if len(unanswered) > 0 {
		return missing, &UnansweredError{unanswered}
	}
	return missing, nil
}

// restoreVersionBatchWithRetry repeats restoreVersionBatch for p.Timeout after the first retryable rejection.
func (p *publication) restoreVersionBatchWithRetry(ctx context.Context, files []File) (missing []File, unanswered []error, err error) {
	missing, unanswered, err = p.restoreVersionBatch(ctx, files)
	deadline := time.Now().Add(p.Timeout)
	for retryCount := 0; isRetryableRejection(err); retryCount++ {
		delay := backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)
		if time.Until(deadline) < delay {
			return nil, nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if err := wakeup.Sleep(ctx, delay); err != nil {
			return nil, nil, err
		}
		p.expireDirectory()
		missing, unanswered, err = p.restoreVersionBatch(ctx, files)
	}
	return missing, unanswered, err
}

func (p *publication) restoreVersionBatch(ctx context.Context, files []File) (missing []File, unanswered []error, err error) {
	items := make([]upload.Item, len(files))
	for index, file := range files {
		items[index] = upload.Item{Name: file.Path, Object: file.object()}
	}
	batch, err := p.prepareUpload(ctx, items)
	if err != nil {
		return nil, nil, err
	}
	receipts, unanswered, err := batch.CollectStored(ctx)
	if err != nil {
		return nil, nil, err
	}
	var operations []changeset.Operation
	operationIndexes := map[uint32]uint32{} // By index into files.
	for _, receipt := range receipts {
		for position, index := range receipt.OperationIndexes {
			if _, isListed := operationIndexes[index]; !isListed {
				operationIndexes[index] = uint32(len(operations))
				file := files[index]
				operations = append(operations, changeset.Operation{Kind: changeset.Restore, Path: file.Path, Prior: file.version(), Object: file.object()})
			}
			receipt.OperationIndexes[position] = operationIndexes[index]
		}
	}
	for index, file := range files {
		if _, isListed := operationIndexes[uint32(index)]; !isListed {
			missing = append(missing, file)
		}
	}
	if len(operations) == 0 {
		return missing, unanswered, nil
	}
	return missing, unanswered, p.certifyOperations(ctx, operations, receipts)
}
