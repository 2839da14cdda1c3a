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
	// stageNumber and pendingPath are those of the only operation if the record is pending, and otherwise zero. See stageNumbers.
	stageNumber uint64
	pendingPath string
}

// isException reports whether the record needs a key under exceptionPrefix.
func (r indexRecord) isException() bool { return r.stagedCount > 0 && r.stageNumber == 0 }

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

// applyStaged counts the operations among changed, and appends the entries to published.
func (r *indexRecord) applyStaged(published []manifest.Entry, changed []objectChange) []manifest.Entry {
	isNew := !r.exists()
	r.stageNumber, r.pendingPath = 0, ""
	for index := range changed {
		switch change := &changed[index]; change.kind {
		case changedEntry:
			published = append(published, change.Entry)
		case unstagedOperation:
			r.stagedCount--
		case stagedOperation:
			r.stagedCount, r.stagedEpoch = r.stagedCount+1, max(r.stagedEpoch, change.AddedEpoch)
			if isNew && len(changed) == 1 && change.stageNumber != 0 {
				r.stageNumber, r.pendingPath = change.stageNumber, change.Path
			}
		}
	}
	if r.stagedCount == 0 {
		r.stagedEpoch = 0
	}
	return published
}

// stagedObject is a staged operation with an object.
type stagedObject struct {
	// prefix is that of the rows of its stage, and epoch that of its batch.
	prefix, path string
	epoch        uint64
	object       content.Object
}

func (s stagedObject) toEntry() manifest.Entry {
	return manifest.Entry{Path: s.path, Object: s.object, AddedEpoch: s.epoch}
}

// parseStagedObject reports whether the operation of row has an object.
func parseStagedObject(row manifest.Row) (stagedObject, bool, error) {
	operation, err := changeset.ParseStagedOperation(row)
	if err != nil || !operation.Kind.HasObject() {
		return stagedObject{}, false, err
	}
	return stagedObject{row.Key[:changeset.OperationPrefixBytes], operation.Path, row.Epoch, operation.Object}, true, nil
}

// scanStaged calls visit, until it returns false, for each operation with an object that was staged after afterEpoch.
func scanStaged(table manifest.Table, afterEpoch uint64, visit func(stagedObject) bool) error {
	var parseErr error
	err := table.ScanChanged(changeset.StagedOperationPrefix, "", afterEpoch, func(row manifest.Row) bool {
		staged, hasObject, err := parseStagedObject(row)
		parseErr = err
		return err == nil && (!hasObject || visit(staged))
	})
	return cmp.Or(err, parseErr)
}

// scanUnstaged calls visit for each operation with an object that base has staged and target has not.
func scanUnstaged(base, target manifest.Table, visit func(stagedObject) error) error {
	return base.ScanRemoved(changeset.StagedOperationPrefix, target, func(row manifest.Row) error {
		staged, hasObject, err := parseStagedObject(row)
		if !hasObject {
			return err
		}
		return visit(staged)
	})
}

// lookupDiscarded returns a retired record for an object that only discarded operations have named.
// Holders delete nothing that the ledger does not know, so these records are kept.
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
