package publish

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// RestoreVersions implements client.Publisher.RestoreVersions.
func (p *Publisher) RestoreVersions(ctx context.Context, files []model.File) (missing []model.File, err error) {
	if _, err := p.findEpoch(ctx, 0); err != nil {
		return nil, err
	}
	restoration := &publication{Publisher: p}
	if restoration.members, err = p.fetchAuthorizedMembership(ctx, listFilePaths(files)...); err != nil {
		return nil, err
	}
	measure := func(file model.File) (int, int64) { return maxOperationBytes + len(file.Path), file.Size }
	var unanswered []error
	for _, batch := range splitBatches(files, streamingLimits, measure) {
		var batchMissing []model.File
		var batchUnanswered []error
		err := p.changeVersions(ctx, changeset.Restore, batch, func(pending []model.File) (err error) {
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
	if err := WaitUntilVisible(ctx, p.client, p.client.Epoch().Number); err != nil {
		return nil, err
	}
	if len(unanswered) > 0 {
		return missing, &model.UnansweredError{Failures: unanswered}
	}
	return missing, nil
}

func (p *publication) restoreVersionBatch(ctx context.Context, files []model.File) (missing []model.File, unanswered []error, err error) {
	if len(files) == 0 {
		return nil, nil, nil
	}
	items := make([]upload.Item, len(files))
	for index, file := range files {
		items[index] = upload.Item{Name: file.Path, Object: listing.GetObject(file)}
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
				operations = append(operations, changeset.Operation{Kind: changeset.Restore, Path: file.Path, Prior: version(file), Object: listing.GetObject(file)})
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

func listFilePaths(files []model.File) []string {
	paths := make([]string, len(files))
	for index, file := range files {
		paths[index] = file.Path
	}
	return paths
}

// changeVersions calls certify, which applies operations of kind to versions, until it succeeds.
// After errPlanOutdated it leaves out those that another publication has changed in the same way.
func (p *Publisher) changeVersions(ctx context.Context, kind changeset.Kind, versions []model.File, certify func(pending []model.File) error) error {
	isFirst := true
	return retryOutdatedPlan(p.Timeout, func() (err error) {
		if !isFirst {
			versions, err = session.RetryUnavailable(ctx, p.Timeout, func(ctx context.Context) ([]model.File, error) {
				return selectPendingVersions(ctx, p.client, kind, versions)
			})
			if err != nil {
				return err
			}
		}
		isFirst = false
		return p.retrySave(ctx, func() error { return certify(versions) })
	})
}

// selectPendingVersions returns the versions that an operation of kind has yet to change. One that has changed otherwise is an [model.ErrConflict].
func selectPendingVersions(ctx context.Context, c *session.Client, kind changeset.Kind, versions []model.File) (pending []model.File, _ error) {
	keys := make([]manifest.Key, len(versions))
	for index, version := range versions {
		keys[index] = listing.GetKey(version)
	}
	entries, err := listing.LookupVersions(ctx, c, keys)
	if err != nil {
		return versions, err
	}
	for index, entry := range entries {
		operation := changeset.Operation{Kind: kind, Prior: version(versions[index])}
		isReplaced := operation.Prior.IsLive() && entry.SupersededEpoch != 0
		switch {
		case isPending(operation, entry):
			pending = append(pending, versions[index])
		case isReplaced, !operation.IsAppliedIn(entry) && (kind != changeset.Retire || entry.PurgedEpoch == 0):
			return nil, newChangedPathError(versions[index].Path, entry.ChangedEpoch())
		}
	}
	return pending, nil
}
