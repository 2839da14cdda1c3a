package publish

import (
	"context"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// restoredSet records the unchanged files that a call uploads again. It is safe for concurrent use.
type restoredSet struct {
	mutex sync.Mutex
	count int
	// isRestored is by path, and nil unless the result lists every file.
	isRestored map[string]bool
	onRestored func(path string)
}

func (s *restoredSet) addFiles(files []*plannedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range files {
		if file.Action != model.ActionUnchanged {
			continue
		}
		if s.count++; s.isRestored != nil {
			s.isRestored[file.Path] = true
		}
		if s.onRestored != nil {
			s.onRestored(file.Path)
		}
	}
}

// restoreFiles starts to upload those of files, which are certified, of which the holders confirm no intact
// copies, or all with the option Restore. Attestations lag behind a loss. A dry run only records them.
func restoreFiles(ctx context.Context, p *publication, window *batchWindow, files []*plannedFile) error {
	return startBatches(ctx, window, files, measureFile, func(batch []*plannedFile, _ submissionGate) (err error) {
		lost := batch
		if !p.options.Restore {
			lost, err = selectUnconfirmed(ctx, p, batch)
		}
		if items := listItems(lost); err == nil && len(lost) > 0 && !p.options.DryRun {
			err = explainUploadFailure(ctx, items, p.replicateItems(ctx, items, p.Timeout, upload.Batch.Restore))
		}
		if err == nil {
			p.restored.addFiles(lost)
			p.progress.addFiles(batch)
		}
		return err
	})
}

func selectUnconfirmed(ctx context.Context, p *publication, files []*plannedFile) (unconfirmed []*plannedFile, _ error) {
	batch, err := p.prepareUpload(ctx, listItems(files))
	if err != nil {
		return nil, err
	}
	isUnconfirmed, err := batch.FindUnconfirmed(ctx)
	for index, file := range files {
		if isUnconfirmed[index] {
			unconfirmed = append(unconfirmed, file)
		}
	}
	return unconfirmed, err
}

func listItems(files []*plannedFile) []upload.Item {
	items := make([]upload.Item, len(files))
	for index, file := range files {
		items[index] = file.newItem()
	}
	return items
}
