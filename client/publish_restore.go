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

// restoreFiles uploads the files that markRestoredFiles has marked to the ranked holders that lack them.
func (p *publication) restoreFiles(ctx context.Context) error {
	batches := splitBatches(p.selectFiles(func(file *plannedFile) bool { return file.Restored }), streamingLimits, measureFile)
	return runBatches(ctx, len(batches), p.Timeout/4, func(ctx context.Context, index int) error {
		items := listItems(batches[index])
		err := explainUploadFailure(ctx, items, p.replicateItems(ctx, items, p.Timeout, upload.Batch.Restore))
		if err == nil {
			p.reportProgress(batches[index]...)
		}
		return err
	})
}
