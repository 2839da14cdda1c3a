package holdings

import (
	"cmp"
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// purgeBatchCount is the number of purged objects that are checked against the pins together.
const purgeBatchCount = 4096

// deletePurged deletes every object for which a purge is in effect.
func (c *collector) deletePurged(ctx context.Context) error {
	var ids []content.ID
	var deleteErr error
	err := c.config.Ledger.ScanPurged(func(id content.ID) bool {
		ids = append(ids, id)
		if len(ids) == purgeBatchCount {
			deleteErr = cmp.Or(deleteErr, c.deletePurgedBatch(ids))
			ids = nil
		}
		return ctx.Err() == nil
	})
	return errors.Join(err, ctx.Err(), deleteErr, c.deletePurgedBatch(ids))
}

// objectPurge is the purge that is in effect for an object. Its epoch is 0 if there is none.
type objectPurge struct {
	epoch uint64
	// voidsReceipts means that voters count no receipt that may predate it: from format 2, and only for an object of the manifest.
	voidsReceipts bool
}

func (c *collector) findPurge(state *ledger.State, id content.ID) (objectPurge, error) {
	record, _, err := c.config.Ledger.LookupID(id)
	if err != nil {
		return objectPurge{}, err
	}
	return objectPurge{state.FindPurgeEpoch(record), state.Members.HasFormat(2) && record.Path != ""}, nil
}

// isPinVoid reports whether purge ignores a pin with lastValidEpoch. An object whose receipt still counts is deleted when its pin expires.
// A later upload whose epochs a recovery has skipped may be a lost save.
func (c *collector) isPinVoid(state *ledger.State, purge objectPurge, lastValidEpoch uint64) bool {
	if purge.voidsReceipts && lastValidEpoch <= c.config.Policy.MaxReceiptEpoch(purge.epoch-1) {
		return true
	}
	return lastValidEpoch <= state.Header.Epoch && !state.Members.BaseEpochs.IsSkipped(lastValidEpoch, state.Header.Epoch)
}

// deletePurgedBatch deletes those of ids for which a purge is in effect, and that no later upload has pinned.
// Every writer calls it after its commit, so either it or the collector sees an object that a purge overtakes.
func (c *collector) deletePurgedBatch(ids []content.ID) error {
	state := c.config.Ledger.Current()
	if state.Members.AdminRevision == 0 { // Every purge advances the revision.
		return nil
	}
	idsByPurge := map[objectPurge][]content.ID{}
	for _, id := range ids {
		if purge, err := c.findPurge(state, id); err != nil {
			return err
		} else if purge.epoch != 0 {
			idsByPurge[purge] = append(idsByPurge[purge], id)
		}
	}
	var errs []error
	for purge, purged := range idsByPurge {
		isVoid := func(pin objectstore.PinEpochs) bool { return c.isPinVoid(state, purge, pin.LastValidEpoch) }
		errs = append(errs, c.losses.afterRemoval(c.store.RemoveVoided(purged, isVoid, c.guardDeletion(c.isExpired, true))))
	}
	return errors.Join(errs...)
}

// cancelPurgedWrites deletes the temporary files of purged objects, whose commit may be hours away.
func (c *collector) cancelPurgedWrites() error {
	state := c.config.Ledger.Current()
	if state.Members.AdminRevision == 0 {
		return nil
	}
	return c.store.CancelWrites(func(id content.ID, lastValidEpoch uint64) (bool, error) {
		purge, err := c.findPurge(state, id)
		return purge.epoch != 0 && c.isPinVoid(state, purge, lastValidEpoch), err
	})
}

// collectPurges runs one pass of the collector. It scans every purge only after an admin change, a failure or a merge.
func (c *collector) collectPurges(ctx context.Context) {
	if !c.isCaughtUp() {
		return
	}
	c.logFailure("cancel writes of purged objects", c.cancelPurgedWrites())
	if hasLedger := c.hasAbandonedLedger(); c.hadAbandonedLedger.Swap(hasLedger) && !hasLedger {
		c.purgedRevision.Store(0)
	}
	revision := c.config.Ledger.Current().Members.AdminRevision
	if c.purgedRevision.Swap(revision) < revision && c.logFailure("delete purged objects", errors.Join(c.deletePurged(ctx), c.purgedAdopted.update(ctx))) {
		c.purgedRevision.Store(0)
	}
}

// deletePurgedWrites is deletePurgedBatch for a writer. After a failure the collector scans every purge again.
func (c *collector) deletePurgedWrites(ids ...content.ID) {
	if c.logFailure("delete purged objects", c.deletePurgedBatch(ids)) {
		c.purgedRevision.Store(0)
	}
}

// FindPurged returns the indexes of the objects for which a purge is in effect.
func (c *collector) FindPurged(objects []content.Object) ([]uint32, error) {
	state := c.config.Ledger.Current()
	if !state.Members.HasFormat(2) || state.Members.AdminRevision == 0 { // Every purge advances the revision.
		return nil, nil
	}
	var purged []uint32
	for index, object := range objects {
		record, _, err := c.config.Ledger.LookupID(object.ID)
		if err != nil {
			return nil, err
		}
		if state.FindPurgeEpoch(record) != 0 {
			purged = append(purged, uint32(index))
		}
	}
	return purged, nil
}

// runUncommittedPurges is separate from the collector, since its searches wait for peers.
func (c *collector) runUncommittedPurges(ctx context.Context) {
	for c.config.FindUncommittedPurges != nil && wakeup.Sleep(ctx, c.config.Policy.AttestationInterval) == nil {
		c.logFailure("delete purged objects ahead of the ledger", c.deleteUncommittedPurges(ctx))
	}
}

// deleteUncommittedPurges applies the purges of epochs for which the ledger has no space. Every receipt
// that this server has signed predates those purges, so no voter counts it.
func (c *collector) deleteUncommittedPurges(ctx context.Context) error {
	state := c.config.Ledger.Current()
	purgeEpochs, err := c.config.FindUncommittedPurges(ctx, state)
	idsByPurgeEpoch := map[uint64][]content.ID{}
	for id, purgeEpoch := range purgeEpochs {
		idsByPurgeEpoch[purgeEpoch] = append(idsByPurgeEpoch[purgeEpoch], id)
	}
	for purgeEpoch, ids := range idsByPurgeEpoch {
		// A ledger that has advanced may have an epoch that published the object again.
		mayRemove := func(content.ID) (bool, error) {
			return c.config.Ledger.Current() == state && c.mayDelete(deletionRequest{purgeEpoch: purgeEpoch}), nil
		}
		isVoid := func(pin objectstore.PinEpochs) bool {
			return pin.LastValidEpoch < c.config.Policy.MaxReceiptEpoch(purgeEpoch)
		}
		err = errors.Join(err, c.losses.afterRemoval(c.store.RemoveVoided(ids, isVoid, mayRemove)))
	}
	return err
}
