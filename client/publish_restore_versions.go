package client

import (
	"context"
	"errors"
	"fmt"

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
	if _, err := p.findEpoch(ctx, 0); err != nil {
		return nil, err
	}
	restoration := &publication{Publisher: p}
	if restoration.members, err = p.fetchAuthorizedMembership(ctx, listFilePaths(files)...); err != nil {
		return nil, err
	}
	measure := func(file File) (int, int64) { return maxOperationBytes + len(file.Path), file.Size }
	var unanswered []error
	for _, batch := range splitBatches(files, streamingLimits, measure) {
		var batchMissing []File
		var batchUnanswered []error
		err := p.changeVersions(ctx, changeset.Restore, batch, func(pending []File) (err error) {
			batchMissing, batchUnanswered, err = restoration.restoreVersionBatch(ctx, pending)
			return err
		})
		if err != nil {
			return nil, err
		}
		missing = append(missing, batchMissing...)
		if len(batchUnanswered) > len(unanswered) {
			unanswered = batchUnanswered
		}
	}
	if err := p.client.waitUntilVisible(ctx, p.client.Epoch().Number); err != nil {
		return nil, err
	}
	if len(unanswered) > 0 {
		return missing, &UnansweredError{unanswered}
	}
	return missing, nil
}

func (p *publication) restoreVersionBatch(ctx context.Context, files []File) (missing []File, unanswered []error, err error) {
	if len(files) == 0 {
		return nil, nil, nil
	}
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
	return missing, unanswered, p.certifyPublication(ctx, &draft{body: changeset.Publication{Operations: operations}}, receipts)
}
