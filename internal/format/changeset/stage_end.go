package changeset

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// The operations of a stage are read in chunks, of which about stageWorkerCount are in memory at a time.
const (
	stageChunkOperationCount = 4096
	stageWorkerCount         = 4
)

// PageStore keeps the pages of an epoch that commits a stage, if they do not fit in memory.
type PageStore interface {
	// StorePages makes pages readable through the sources of the [State], at least until the next epoch is certified.
	// Other goroutines read those sources meanwhile.
	StorePages(pages []*manifest.Page) error
}

// stageEnd is the end of a stage by a commit, a discard or its expiry.
type stageEnd struct {
	id       StageID
	isCommit bool
}

// stageChunk is what some operations of a stage write.
type stageChunk struct {
	entries []manifest.Entry
	// pages is a source that has those of the parent's manifest which the entries change.
	pages manifest.PageSource
	err   error
}

// findExpiredStage returns the first stage that has expired or whose publisher is revoked, and that the set does not edit.
func findExpiredStage(parent State, batches *stageEditor) (*stageEnd, error) {
	if parent.Header.StagedCount == 0 {
		return nil, nil
	}
	stages, err := listStages(parent.Table, StagePrefix)
	for _, stage := range stages {
		isExpired := parent.Header.Time().After(stage.GetExpiryTime()) || !parent.Members.IsPublisher(stage.ID.Publisher)
		if isExpired && batches.stages[stage.ID] == nil {
			return &stageEnd{id: stage.ID}, err
		}
	}
	return nil, err
}

// scanStage calls visit with the operations of a stage in order, a chunk at a time. visit may keep the chunk.
func scanStage(table manifest.Table, id StageID, visit func([]Operation) error) error {
	chunk := make([]Operation, 0, stageChunkOperationCount)
	table.Source = manifest.NewReadAhead(table.Source, 0)
	err := scanRows(table, id.FormatOperationPrefix(), "", func(row manifest.Row) error {
		operation, err := ParseStagedOperation(row)
		if chunk = append(chunk, operation); err == nil && len(chunk) == stageChunkOperationCount {
			chunk, err = make([]Operation, 0, len(chunk)), visit(chunk)
		}
		return err
	})
	if err != nil || len(chunk) == 0 {
		return err
	}
	return visit(chunk)
}

// deriveChunk is safe for concurrent use.
func (e *stageEnd) deriveChunk(parent State, operations []Operation) stageChunk {
	parent.Tree.Source = manifest.NewRecorder(parent.Tree.Source) // It loads each page once.
	entries, err := parent.appendEntries(make([]manifest.Entry, 0, len(operations)), operations, e.id.Publisher)
	return stageChunk{entries, parent.Tree.Source, err}
}

// visitChunks calls visit with each chunk of the stage in order, while later ones are read and derived.
func (e *stageEnd) visitChunks(parent State, visit func(stageChunk) error) error {
	chunks := make(chan chan stageChunk, stageWorkerCount)
	tasks, ctx := errgroup.WithContext(context.Background())
	tasks.Go(func() error {
		defer close(chunks)
		return scanStage(parent.Table, e.id, func(operations []Operation) error {
			derived := make(chan stageChunk, 1)
			tasks.Go(func() error { derived <- e.deriveChunk(parent, operations); return nil })
			select {
			case chunks <- derived:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	})
	tasks.Go(func() (err error) {
		for derived := range chunks {
			chunk := <-derived
			if err = chunk.err; err == nil {
				err = visit(chunk)
			}
			if err != nil {
				break
			}
		}
		return err
	})
	return tasks.Wait()
}

// apply removes the stage from next, and writes its operations to the manifest if it is committed.
func (e *stageEnd) apply(parent State, next *nextTrees) error {
	stage, err := findStage(parent.Table, e.id)
	if err == nil && e.isCommit {
		err = e.visitChunks(parent, func(chunk stageChunk) error {
			next.tree.Source = manifest.LayeredPages{Added: next.newPages, Source: chunk.pages}
			return cmp.Or(next.updateTree(chunk.entries), next.spillPages(parent.Pages, parent.MaxUnstoredBytes))
		})
	}
	next.stagedCount, next.endsStage = next.stagedCount-stage.Contents.OperationCount, true
	for _, prefix := range []string{e.id.FormatOperationPrefix(), e.id.formatJunctionPrefix(), e.id.formatKey()} {
		if err == nil {
			err = next.applyTableDelta(next.table.DeletePrefix(prefix))
		}
	}
	return err
}
