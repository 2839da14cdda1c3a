package client

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// markRestoredFiles sets Restored on the unchanged files of which the holders confirm no intact
// copies, or on all unchanged files with the option Restore. Attestations lag behind a loss.
func (p *publication) markRestoredFiles(ctx context.Context) error {
	unchanged := p.selectFiles(func(file *plannedFile) bool { return file.Action == ActionUnchanged })
	for _, file := range unchanged {
		file.Restored = true
	}
	if p.options.Restore {
		return nil
	}
	batches := splitBatches(unchanged, streamingLimits, measureFile)
	return runBatches(ctx, len(batches), p.Timeout/4, func(ctx context.Context, batchIndex int) error {
		batch, err := p.prepareUpload(ctx, listItems(batches[batchIndex]))
		if err != nil {
			return err
		}
		isUnconfirmed, err := batch.FindUnconfirmed(ctx)
		for index, file := range batches[batchIndex] {
			file.Restored = isUnconfirmed[index]
		}
		return err
	})
}

func listItems(files []*plannedFile) []upload.Item {
	items := make([]upload.Item, len(files))
	for index, file := range files {
		items[index] = file.newItem()
	}
	return items
}

// restoreBatch uploads files that are in the manifest to the ranked holders that lack them.
func (p *publication) restoreBatch(ctx context.Context, files []*plannedFile) error {
	items := listItems(files)
	return explainUploadFailure(ctx, items, p.replicateItems(ctx, items, p.Timeout, upload.Batch.Restore))
}
