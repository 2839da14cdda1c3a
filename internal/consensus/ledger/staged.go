package ledger

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// indexRecord is the stored form of an object: what the manifest says about it, and the staged operations that name it.
type indexRecord struct {
	// ObjectRecord has only its Object if no manifest entry has ever held it.
	ObjectRecord
	// stagedEpoch is the last epoch that raised stagedCount, and 0 if that is 0.
	stagedCount, stagedEpoch uint64
}

func (r indexRecord) isPublished() bool { return r.AddedEpoch != 0 }

func (r indexRecord) exists() bool { return r.isPublished() || r.stagedCount > 0 }

// toStored returns the object as a holder treats it: a staged one is live, and has no path. One that was staged before its
// retirement keeps its epoch: holders notice only a change to the current epoch, and their gaps would miss the object.
func (r indexRecord) toStored() ObjectRecord {
	if r.stagedCount == 0 || (r.isPublished() && r.IsLive()) {
		return r.ObjectRecord
	}
	stored := ObjectRecord{Object: r.Object, AddedEpoch: r.AddedEpoch, PurgedEpoch: r.PurgedEpoch}
	if r.stagedEpoch > r.RetiredEpoch {
		stored.AddedEpoch = r.stagedEpoch
	}
	return stored
}

// applyStaged counts the results of newStagedEntry among changed, and returns the other entries. It reorders changed.
func (r *indexRecord) applyStaged(changed []manifest.Entry) (published []manifest.Entry) {
	published = changed[:0]
	for _, entry := range changed {
		switch {
		case entry.Path != "":
			published = append(published, entry)
		case entry.IsRetired():
			r.stagedCount--
		default:
			r.stagedCount, r.stagedEpoch = r.stagedCount+1, max(r.stagedEpoch, entry.AddedEpoch)
		}
	}
	if r.stagedCount == 0 {
		r.stagedEpoch = 0
	}
	return published
}

// newStagedEntry represents a staged operation to the index as an entry without a path. removedEpoch is 0 while it is staged.
func newStagedEntry(operation changeset.Operation, addedEpoch, removedEpoch uint64) manifest.Entry {
	return manifest.Entry{Object: operation.Object, AddedEpoch: addedEpoch, RetiredEpoch: removedEpoch}
}

// scanStagedEntries calls visit, until it returns false, for each operation with an object that was staged after afterEpoch.
func scanStagedEntries(table manifest.Table, afterEpoch uint64, visit func(manifest.Entry) bool) error {
	var parseErr error
	err := table.ScanChanged(changeset.StagedOperationPrefix, "", afterEpoch, func(row manifest.Row) bool {
		var operation changeset.Operation
		operation, parseErr = changeset.ParseStagedOperation(row)
		return parseErr == nil && (!operation.Kind.HasObject() || visit(newStagedEntry(operation, row.Epoch, 0)))
	})
	return cmp.Or(err, parseErr)
}

// scanUnstaged calls visit for each operation with an object that base has staged and target has not.
func scanUnstaged(base, target manifest.Table, visit func(operation changeset.Operation, addedEpoch uint64) error) error {
	return base.ScanRemoved(changeset.StagedOperationPrefix, target, func(row manifest.Row) error {
		operation, err := changeset.ParseStagedOperation(row)
		if err != nil || !operation.Kind.HasObject() {
			return err
		}
		return visit(operation, row.Epoch)
	})
}

// lookupDiscarded returns a retired record for an object that only discarded operations have named.
// Holders delete nothing that the ledger does not know, so these records outlast a rebuild of the index.
func lookupDiscarded(db *database, id content.ID) (record ObjectRecord, ok bool, err error) {
	ok, err = db.get(makeHashKey(discardedPrefix, id), func(value []byte) error {
		stored, err := parseIndexRecord(id[:], value)
		record = stored.ObjectRecord
		return err
	})
	return record, ok, err
}

func writeDiscarded(db *database, records []indexRecord) error {
	if len(records) == 0 {
		return nil
	}
	return db.write(pebble.NoSync, func(writes batch) error {
		for _, record := range records {
			writes.set(makeHashKey(discardedPrefix, record.Object.ID), record.appendValue(nil))
		}
		return nil
	})
}
