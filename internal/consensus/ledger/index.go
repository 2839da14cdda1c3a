package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// indexUpdate computes the index of the epoch target from that of the earlier epoch base.
type indexUpdate struct {
	base, target certificate.Header
	shardBits    int
	// findShard returns a shard's summary in base. shards holds the changed summaries.
	findShard func(shard uint32) ShardSummary
	shards    map[uint32]ShardSummary
	// A rebuild starts from an empty index instead of base, and lists no segmentChanges.
	isRebuild      bool
	segmentChanges []segmentChange
	// sortedEntries, unless it is nil, has every entry of the manifest of target, which saves a rebuild its scan.
	sortedEntries *entrySorter
}

func (l *Ledger) newIndexUpdate(base, target certificate.Header) *indexUpdate {
	return &indexUpdate{base: base, target: target, shardBits: l.genesis.Policy.ShardBits, findShard: l.ShardSummary, shards: map[uint32]ShardSummary{}}
}

// readableRange is a range of epochs, without its end, in which one version was readable.
type readableRange struct {
	location
	start, end uint64
}

// listReadableRanges returns the ranges of entries in order of their start. An open range ends at
// [manifest.NewestEpoch]. A restored version has two.
func listReadableRanges(entries []manifest.Entry) []readableRange {
	ranges := make([]readableRange, 0, len(entries))
	for _, entry := range entries {
		if entry.RestoredEpoch != 0 {
			ranges = append(ranges, readableRange{location{path: entry.Path}, entry.AddedEpoch, entry.SupersededEpoch})
		}
		if end := cmp.Or(entry.RetiredEpoch, manifest.NewestEpoch); entry.StoredEpoch() < end {
			ranges = append(ranges, readableRange{locateEntry(entry, end), entry.StoredEpoch(), end})
		}
	}
	slices.SortFunc(ranges, func(left, right readableRange) int {
		return cmp.Or(cmp.Compare(left.start, right.start), strings.Compare(left.path, right.path))
	})
	return ranges
}

// writeObject writes the record, if it still exists, and the new aliases of one object, and updates its shard. prior is
// its record in base (zero if it has none), and changed are its entries and staged operations that changed after base.
// readable holds the location of one unchanged readable version, a live one if possible, or is empty.
func (u *indexUpdate) writeObject(objects, aliases, purges keyWriter, prior indexRecord, changed []manifest.Entry, readable []location) (exists bool) {
	record := prior
	record.Object = changed[0].Object
	changed = record.applyStaged(changed)
	for _, entry := range changed {
		record.PurgedEpoch = max(record.PurgedEpoch, entry.PurgedEpoch)
	}
	runEnd := prior.RetiredEpoch
	if len(readable) > 0 {
		runEnd = manifest.NewestEpoch
	} else if prior.isPublished() && prior.IsLive() {
		runEnd = u.base.Epoch
	}
	for _, current := range listReadableRanges(changed) {
		if current.start > runEnd {
			record.AddedEpoch = current.start
		}
		if current.end > runEnd {
			runEnd = current.end
			record.Path, record.VersionEpoch = current.path, current.versionEpoch
			record.RetiredEpoch, record.RetiredUnix = runEnd, u.target.Time().Unix()
		}
		if current.end == manifest.NewestEpoch {
			readable = append(readable, current.location)
		}
	}
	if len(readable) > 0 {
		preferred := slices.MinFunc(readable, func(left, right location) int { return cmp.Compare(left.versionEpoch, right.versionEpoch) })
		record.Path, record.VersionEpoch = preferred.path, preferred.versionEpoch
		record.RetiredEpoch, record.RetiredUnix = 0, 0
	}
	u.updateShard(prior.toStored(), record.toStored())
	if !record.exists() {
		return false
	}
	var buffer [256]byte
	objects.set(makeHashKey(objectPrefix, record.Object.ID), record.appendValue(buffer[:0]))
	writeAliases(aliases, record.ObjectRecord, readable)
	if record.PurgedEpoch != prior.PurgedEpoch {
		purges.set(makeHashKey(purgePrefix, record.Object.ID), nil)
	}
	return true
}

func (u *indexUpdate) updateShard(prior, record ObjectRecord) {
	shard := content.Shard(record.Object.ID, u.shardBits)
	summary, ok := u.shards[shard]
	if !u.isRebuild {
		change := segmentChange{id: record.Object.ID}
		change.delta.add(prior, -1)
		change.delta.add(record, 1)
		u.segmentChanges = append(u.segmentChanges, change)
		if !ok {
			summary = u.findShard(shard)
		}
	}
	summary.addObject(prior, -1)
	summary.addObject(record, 1)
	if record.AddedEpoch > summary.LastAddedEpoch {
		summary.LastAddedEpoch, summary.LastAddedTime = record.AddedEpoch, u.base.Time()
		if record.AddedEpoch == u.target.Epoch {
			summary.LastAddedTime = u.target.Time()
		}
	}
	u.shards[shard] = summary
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
		var unchanged []location
		if !exists {
			writes.set(makeHashKey(sha256Prefix, object.SHA256), object.ID[:])
		} else if prior.isPublished() && prior.IsLive() {
			unchanged, err = l.removeChangedAliases(writes, prior.ObjectRecord, changed, update.base.Epoch)
			if err != nil {
				return err
			}
		}
		if !update.writeObject(writes, writes, writes, prior, changed, unchanged) {
			writes.delete(makeHashKey(objectPrefix, object.ID))
			writes.delete(makeHashKey(sha256Prefix, object.SHA256))
		}
		return nil
	})
}

// removeChangedAliases deletes the aliases that the entries of changed had in baseEpoch. It returns
// the location of at most one unchanged readable version, which then has no alias either.
func (l *Ledger) removeChangedAliases(writes batch, prior ObjectRecord, changed []manifest.Entry, baseEpoch uint64) ([]location, error) {
	id, isChanged := prior.Object.ID, map[location]bool{}
	for _, entry := range changed {
		wasReadable := entry.IsLiveAt(baseEpoch) || (entry.StoredEpoch() <= baseEpoch && (!entry.IsRetired() || baseEpoch < entry.RetiredEpoch))
		if alias := locateEntry(entry, baseEpoch); wasReadable && entry.Path != "" {
			isChanged[alias] = true
			if alias != prior.location() {
				writes.delete(makeAliasKey(id, alias))
			}
		}
	}
	if !isChanged[prior.location()] {
		return []location{prior.location()}, nil
	}
	// Promote the last alias: a tree is retired in ascending order, so that one stays live longest.
	var promoted []location
	err := l.scanAliases(id, func(alias location) bool {
		if !isChanged[alias] {
			promoted = append(promoted, alias)
			writes.delete(makeAliasKey(id, alias))
		}
		return len(promoted) == 0
	})
	return promoted, err
}
