package client

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// RestoreVersions makes versions in [StateRestorable] superseded, so that they are readable, audited
// and repaired again. It returns those that no reachable holder stores, which it leaves as they are.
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
	for _, batch := range splitBatches(files, streamingLimits, measure) {
		batchMissing, err := restoration.restoreVersionBatch(ctx, batch)
		if err != nil {
			return nil, err
		}
		missing = append(missing, batchMissing...)
	}
	return missing, nil
}

func (p *publication) restoreVersionBatch(ctx context.Context, files []File) (missing []File, err error) {
	items := make([]upload.Item, len(files))
	for index, file := range files {
		items[index] = upload.Item{Name: file.Path, Object: file.object()}
	}
	batch, err := p.prepareUpload(ctx, items)
	if err != nil {
		return nil, err
	}
	receipts := batch.CollectStored(ctx)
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
		return missing, ctx.Err()
	}
	return missing, p.certifyOperations(ctx, operations, receipts)
}
