package listing

import (
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

// sliceEntryCount entries lie between two chances to yield, which amortizes the start of a List.
const sliceEntryCount = 1024

// QueuedCatalog is a Catalog whose List runs in a slot of Queue, so its visit must not wait for a reader.
// A long List yields the slot to other clients, and holds no entries meanwhile.
type QueuedCatalog struct {
	lookup.Catalog
	Queue *workqueue.Queue
}

// List implements Catalog.
func (c QueuedCatalog) List(ctx context.Context, query lookup.ListQuery, visit func(lookup.ListEntry) error) error {
	for slot, err := c.Queue.Acquire(ctx); ; slot, err = c.Queue.AcquireAdmitted(ctx) {
		if err == nil {
			err = c.listInSlot(ctx, slot, &query, visit)
		}
		if !errors.Is(err, errBatchComplete) {
			return err
		}
	}
}

// listInSlot releases slot. It returns errBatchComplete if it has yielded, and has then advanced query.
func (c QueuedCatalog) listInSlot(ctx context.Context, slot *workqueue.Slot, query *lookup.ListQuery, visit func(lookup.ListEntry) error) error {
	defer slot.Release()
	entryCount := 0
	return c.Catalog.List(ctx, *query, func(entry lookup.ListEntry) error {
		if err := visit(entry); err != nil {
			return err
		}
		if entryCount++; entryCount%sliceEntryCount == 0 && slot.ShouldYield() {
			query.AfterName = formatAfterName(entry)
			return errBatchComplete
		}
		return ctx.Err()
	})
}

// formatAfterName returns the AfterName that continues a listing after entry.
func formatAfterName(entry lookup.ListEntry) string {
	if entry.IsDirectory {
		return entry.Name + "/"
	}
	return entry.Name
}
