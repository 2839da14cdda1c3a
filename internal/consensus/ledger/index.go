package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// indexUpdate computes the index of the epoch target from that of the earlier epoch base.
type indexUpdate struct {
	base, target certificate.Header
	shardBits    int
	// findShard returns a shard's summary in base. shards holds the changed summaries.
	findShard func(shard uint32) ShardSummary
	shards    map[uint32]ShardSummary
}

func (l *Ledger) newIndexUpdate(base, target certificate.Header) *indexUpdate {
	return &indexUpdate{base, target, l.genesis.Policy.ShardBits, l.ShardSummary, map[uint32]ShardSummary{}}
}

// mergeRecord returns the record of one object, given its prior record (zero if it has none), its
// entries that changed after base, and one of its unchanged live paths ("" if there is none).
// It reorders changed, and updates the object's shard.
func (u *indexUpdate) mergeRecord(prior ObjectRecord, changed []manifest.Entry, unchangedPath string) ObjectRecord {
	record, wasLive := prior, prior.AddedEpoch != 0 && prior.IsLive()
	record.Path = unchangedPath
	if unchangedPath == "" {
		slices.SortFunc(changed, func(left, right manifest.Entry) int {
			return cmp.Or(cmp.Compare(left.AddedEpoch, right.AddedEpoch), strings.Compare(left.Path, right.Path))
		})
		// Sweep the live intervals in order of their start. end is that of the current run.
		end := prior.RetiredEpoch
		if wasLive {
			end = u.base.Epoch
		}
		for _, entry := range changed {
			if entry.AddedEpoch > end {
				record.AddedEpoch = entry.AddedEpoch
			}
			if entryEnd := cmp.Or(entry.RetiredEpoch, manifest.NewestEpoch); entryEnd > end {
				end, record.Path, record.RetiredEpoch = entryEnd, entry.Path, entry.RetiredEpoch
			}
		}
		record.Object, record.RetiredUnix = changed[0].Object, 0
		if !record.IsLive() {
			record.RetiredUnix = u.target.Time().Unix()
		}
	}
	u.updateShard(record, wasLive)
	return record
}

func (u *indexUpdate) updateShard(record ObjectRecord, wasLive bool) {
	shard := content.Shard(record.Object.ID, u.shardBits)
	summary, ok := u.shards[shard]
	if !ok {
		summary = u.findShard(shard)
	}
	if wasLive {
		summary.FileCount, summary.ByteCount = summary.FileCount-1, summary.ByteCount-record.Object.Size
	}
	if record.IsLive() {
		summary.FileCount, summary.ByteCount = summary.FileCount+1, summary.ByteCount+record.Object.Size
	}
	if record.AddedEpoch > summary.LastAddedEpoch {
		summary.LastAddedEpoch, summary.LastAddedTime = record.AddedEpoch, u.base.Time()
		if record.AddedEpoch == u.target.Epoch {
			summary.LastAddedTime = u.target.Time()
		}
	}
	u.shards[shard] = summary
}

// writeRecord writes record, and an alias for each live entry of changed with another path, in key order.
func writeRecord(objects, aliases keyWriter, record ObjectRecord, changed []manifest.Entry) {
	var buffer [256]byte
	objects.set(makeHashKey(objectPrefix, record.Object.ID), record.appendValue(buffer[:0]))
	slices.SortFunc(changed, func(left, right manifest.Entry) int { return strings.Compare(left.Path, right.Path) })
	for _, entry := range changed {
		if entry.IsLive() && entry.Path != record.Path {
			aliases.set(makeAliasKey(record.Object.ID, entry.Path), nil)
		}
	}
}

// groupByID sorts entries by ID and calls visit with the entries of each.
func groupByID(entries []manifest.Entry, visit func([]manifest.Entry) error) error {
	slices.SortFunc(entries, func(left, right manifest.Entry) int { return bytes.Compare(left.Object.ID[:], right.Object.ID[:]) })
	for len(entries) > 0 {
		count := 1
		for count < len(entries) && entries[count].Object.ID == entries[0].Object.ID {
			count++
		}
		if err := visit(entries[:count]); err != nil {
			return err
		}
		entries = entries[count:]
	}
	return nil
}

// writeIndex adds to writes the index changes for entries: all that changed after update.base.
func (l *Ledger) writeIndex(writes batch, update *indexUpdate, entries []manifest.Entry) error {
	priors, err := l.lookupRecords(entries)
	if err != nil {
		return err
	}
	return groupByID(entries, func(changed []manifest.Entry) (err error) {
		object := changed[0].Object
		prior, exists := priors[object.ID]
		unchangedPath := ""
		if !exists {
			writes.set(makeHashKey(sha256Prefix, object.SHA256), object.ID[:])
		} else if prior.IsLive() {
			unchangedPath, err = l.removeRetiredPaths(writes, prior, changed, update.base.Epoch)
			if err != nil {
				return err
			}
		}
		writeRecord(writes, writes, update.mergeRecord(prior, changed, unchangedPath), changed)
		return nil
	})
}

// removeRetiredPaths deletes the aliases that changed retires. It returns a path that was live in
// baseEpoch and still is, which then has no alias, or "".
func (l *Ledger) removeRetiredPaths(writes batch, prior ObjectRecord, changed []manifest.Entry, baseEpoch uint64) (string, error) {
	id, retired := prior.Object.ID, map[string]bool{}
	for _, entry := range changed {
		if entry.AddedEpoch <= baseEpoch {
			retired[entry.Path] = true
			if entry.Path != prior.Path {
				writes.delete(makeAliasKey(id, entry.Path))
			}
		}
	}
	if !retired[prior.Path] {
		return prior.Path, nil
	}
	// Promote the last alias: a tree is retired in ascending order, so that one stays live longest.
	promoted := ""
	err := l.database.scanBackward(makeAliasKey(id, ""), makeAliasKey(id, "\xff"), func(key, _ []byte) (bool, error) {
		if path := string(key[len(aliasPrefix)+len(signing.Hash{}):]); !retired[path] {
			promoted = path
			writes.delete(key)
		}
		return promoted == "", nil
	})
	return promoted, err
}
