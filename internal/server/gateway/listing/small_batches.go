package listing

import (
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

const (
	// smallBatchBytes bounds the entries of one batch, and also the write buffer, of a listing without a memory charge.
	smallBatchBytes = limits.SmallResponseBytes / 2
	// listEntryBytes is about the size of a ListEntry without its strings.
	listEntryBytes = 128
)

var errBatchComplete = errors.New("the batch is complete")

// smallBatchCatalog is a Catalog whose List holds about smallBatchBytes while visit blocks.
type smallBatchCatalog struct {
	lookup.Catalog
	queue *workqueue.Queue
}

// List implements Catalog.
func (c smallBatchCatalog) List(ctx context.Context, query lookup.ListQuery, visit func(lookup.ListEntry) error) error {
	query.BatchSize = smallBatchBytes / listEntryBytes
	for {
		batch, readErr := c.readBatch(ctx, query)
		for _, entry := range batch {
			if err := visit(entry); err != nil {
				return err
			}
			query.AfterName = formatAfterName(entry)
		}
		if !errors.Is(readErr, errBatchComplete) {
			return readErr
		}
	}
}

// readBatch returns errBatchComplete if further entries may follow.
func (c smallBatchCatalog) readBatch(ctx context.Context, query lookup.ListQuery) (batch []lookup.ListEntry, err error) {
	slot, err := c.queue.AcquireAdmitted(ctx)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	byteCount := 0
	err = c.Catalog.List(ctx, query, func(entry lookup.ListEntry) error {
		batch = append(batch, entry)
		if byteCount += listEntryBytes + len(entry.Name) + len(entry.File.Path); byteCount >= smallBatchBytes {
			return errBatchComplete
		}
		return nil
	})
	return batch, err
}
