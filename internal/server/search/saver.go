package search

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// See journal/data-set-pages.md.
const (
	// A save follows the start, or the previous save, by at least minSaveInterval, and by the time of its files at savedBytesPerSecond.
	minSaveInterval     = 10 * time.Minute
	savedBytesPerSecond = 128 << 10
	// One save reads at most maxSavedReadCount documents, one at a time, and stops at maxFailedReadCount failures.
	maxSavedReadCount, maxFailedReadCount = 1000, 16
	// retryDelay follows a failed read of a document, and bounds the interval after failed saves.
	retryDelay = 24 * time.Hour
)

// Saver keeps the stored index near the ledger's epoch. It streams the files, and holds nothing between saves.
type Saver struct {
	index *Index
	// isComplete means that the stored summaries lack only those of failedAt.
	isComplete bool
	failedAt   map[content.ID]time.Time
}

// NewSaver returns the saver of index, which has a directory. It is not safe for concurrent use.
func NewSaver(index *Index) *Saver {
	return &Saver{index: index, failedAt: map[content.ID]time.Time{}}
}

// Run creates the directory, and saves the index from time to time until ctx ends. getEpoch returns the ledger's epoch.
func (s *Saver) Run(ctx context.Context, getEpoch func() uint64, logger *slog.Logger) {
	directory := s.index.directory
	_ = os.Mkdir(directory, 0o755) // A save reports a failure. After an unmount, a later attempt would write to another disk.
	records, storedEpoch := openPaths(directory, getEpoch())
	if records.close(); storedEpoch > getEpoch() { // The ledger has been restored, and may continue differently.
		_ = os.Remove(filepath.Join(directory, pathsName))
	}
	for interval := minSaveInterval; ; {
		select {
		case <-time.After(interval + rand.N(interval/2)): // Mirrors that have started together do not save together.
		case <-ctx.Done():
			return
		}
		err := s.SaveIndex(ctx, getEpoch())
		if ctx.Err() != nil {
			return
		}
		var storedBytes int64
		for _, name := range []string{pathsName, summariesName} {
			if path := filepath.Join(directory, name); err != nil {
				_ = os.Remove(path) // It may be damaged, or have text that has been retired.
			} else if info, err := os.Stat(path); err == nil {
				storedBytes += info.Size()
			}
		}
		if err != nil {
			interval, s.isComplete = min(2*interval, retryDelay), false
			logger.Warn("cannot save the search index, so a first search will be slow", "directory", directory, "error", err)
		} else {
			interval = max(minSaveInterval, time.Duration(storedBytes/savedBytesPerSecond)*time.Second)
		}
	}
}

// SaveIndex brings the files up to epoch. Further calls may be needed to read every document.
func (s *Saver) SaveIndex(ctx context.Context, epoch uint64) error {
	maps.DeleteFunc(s.failedAt, func(_ content.ID, failedAt time.Time) bool {
		isDue := time.Since(failedAt) > retryDelay
		s.isComplete = s.isComplete && !isDue
		return isDue
	})
	records, storedEpoch := openPaths(s.index.directory, epoch)
	defer records.close()
	hasChanges, err := detectChanges(ctx, s.index.history, storedEpoch, epoch)
	if err != nil || !hasChanges && (s.isComplete || storedEpoch == 0) {
		return err
	}
	var documents map[string]*document
	if hasChanges {
		documents, err = savePaths(ctx, s.index, records, storedEpoch, epoch)
	} else {
		for range readBlocks(records) { // The documents follow the blocks.
		}
		documents, err = readDocumentFiles(records), records.err
	}
	if err == nil {
		err = s.saveSummaries(ctx, documents)
	}
	if current := s.index.current.Load(); err == nil && hasChanges && current.Epoch < epoch {
		s.index.current.CompareAndSwap(current, &Snapshot{reader: current.reader}) // The files are nearer to the next search.
	}
	return err
}

// detectChanges reports whether a live file differs between the epochs.
func detectChanges(ctx context.Context, history lookup.History, fromEpoch, toEpoch uint64) (hasChanges bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if fromEpoch < toEpoch {
		err = history.ScanChanges(ctx, fromEpoch, toEpoch, func(lookup.Change) { hasChanges = true; cancel() })
	}
	if hasChanges {
		return true, nil
	}
	return false, err
}

// savePaths replaces the file of records, which has storedEpoch, by that of epoch, and returns its documents.
func savePaths(ctx context.Context, index *Index, records *recordReader, storedEpoch, epoch uint64) (documents map[string]*document, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := replaceRecords(filepath.Join(index.directory, pathsName), func(write func(any) bool) error {
		write(storedHeader{storedVersion, epoch})
		changed, err := mergeChanges(ctx, index.history, storedEpoch, epoch, readBlocks(records), func(b *block) {
			if !write(storedBlock{b.firstPath, b.folded, b.originals, b.trigrams[:]}) {
				cancel()
			}
		})
		write(storedBlock{})
		documents = applyDocumentChanges(readDocumentFiles(records), changed)
		for _, d := range documents {
			write(d.file)
		}
		write(lookup.File{})
		if storedEpoch == 0 {
			return err
		}
		return cmp.Or(err, records.err)
	})
	return documents, err
}

// saveSummaries keeps the stored summaries of documents, adds those that a search has read, and reads some of the rest.
func (s *Saver) saveSummaries(ctx context.Context, documents map[string]*document) error {
	current, unsaved := s.index.current.Load(), map[string]*document{}
	for _, d := range (&Snapshot{reader: current.reader, dataSets: listDataSets(documents)}).listUnread() {
		unsaved[d.file.Path] = d
	}
	return replaceRecords(filepath.Join(s.index.directory, summariesName), func(write func(any) bool) error {
		write(storedHeader{Version: storedVersion})
		for stored := range readSummaries(s.index.directory) {
			if d := unsaved[stored.Path]; d != nil && d.file.Object.ID == stored.ID && write(stored) {
				delete(unsaved, stored.Path)
			}
		}
		readCount, failedCount := 0, 0
		s.isComplete = true
		for path, d := range unsaved {
			if searched := current.documents[path]; searched != nil && searched.file.Object == d.file.Object && searched.summary.Load() != nil {
				d.summary.Store(searched.summary.Load())
			} else if _, hasFailed := s.failedAt[d.file.Object.ID]; hasFailed {
				continue
			} else if readCount++; readCount > maxSavedReadCount || failedCount == maxFailedReadCount || ctx.Err() != nil {
				s.isComplete = false
			} else if d.load(ctx, current.reader, s.index.parsedBytes) != nil {
				s.failedAt[d.file.Object.ID], failedCount = time.Now(), failedCount+1
			}
			if loaded := d.summary.Swap(nil); loaded != nil && !write(storedSummary{path, d.file.Object.ID, loaded.title, loaded.authors, loaded.words}) {
				break
			}
		}
		write(storedSummary{})
		return nil
	})
}
