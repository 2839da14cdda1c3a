package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// changeKind says what an [objectChange] is.
type changeKind uint8

const (
	changedEntry changeKind = iota
	// These two have only the Object of an entry, and the Path and the AddedEpoch of their row.
	stagedOperation
	unstagedOperation
)

// objectChange is an entry or an operation that differs between two epochs.
type objectChange struct {
	manifest.Entry
	kind changeKind
	// stageNumber is that of an operation's stage, or 0. An unstagedOperation has it only if its stage has ended.
	stageNumber uint64
}

// indexUpdate computes the index of the epoch target from that of the earlier epoch base.
type indexUpdate struct {
	base, target certificate.Header
	shardBits    int
	// findShard returns a shard's summary in base. shards holds the changed summaries.
	findShard func(shard uint32) ShardSummary
	shards    map[uint32]*ShardSummary
	// dropsSegments is set if the update is too large to list its segmentChanges.
	dropsSegments  bool
	segmentChanges []segmentChange
	// baseStages and exceptions are those of base, and stages those of target.
	baseStages *stageNumbers
	stages     stageNumbers
	exceptions exceptionSet
	aliases    aliasCursor
	// These are reused for each object.
	key, value []byte
	entries    []manifest.Entry
}

func (l *Ledger) newIndexUpdate(base, target certificate.Header) *indexUpdate {
	stages := l.database.stages.Load()
	return &indexUpdate{
		base: base, target: target, shardBits: l.genesis.Policy.ShardBits, findShard: l.ShardSummary, shards: map[uint32]*ShardSummary{},
		baseStages: stages, stages: *stages,
	}
}

// formatKey is [makeHashKey] with a result that is valid until the next call.
func (u *indexUpdate) formatKey(prefix string, hash signing.Hash) []byte {
	u.key = append(append(u.key[:0], prefix...), hash[:]...)
	return u.key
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

// writeObject writes the keys of one object, and updates its shard. prior is its record in base (zero if it has none),
// record is that with the staged operations of target, and changed are its entries that changed after base.
// readable holds the location of one unchanged readable version, a live one if possible, or is empty.
func (u *indexUpdate) writeObject(writer keyWriter, prior, record indexRecord, changed []manifest.Entry, readable []location) {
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
	object := record.Object
	if record.isException() {
		writer.set(u.formatKey(exceptionPrefix, object.ID), nil)
	} else if prior.isException() {
		writer.delete(u.formatKey(exceptionPrefix, object.ID))
	}
	if !record.exists() {
		writer.delete(u.formatKey(objectPrefix, object.ID))
		writer.delete(u.formatKey(sha256Prefix, object.SHA256))
		return
	}
	if !prior.exists() {
		u.value = append(u.value[:0], object.ID[:]...)
		writer.set(u.formatKey(sha256Prefix, object.SHA256), u.value)
	}
	u.value = record.appendValue(u.value[:0])
	writer.set(u.formatKey(objectPrefix, object.ID), u.value)
	writeAliases(writer, record.ObjectRecord, readable)
	if record.PurgedEpoch != prior.PurgedEpoch {
		writer.set(u.formatKey(purgePrefix, object.ID), nil)
	}
}

// editShard returns the summary of the shard of id, after it has recorded there an object that was added in addedEpoch.
func (u *indexUpdate) editShard(id content.ID, addedEpoch uint64) *ShardSummary {
	shard := content.Shard(id, u.shardBits)
	summary := u.shards[shard]
	if summary == nil {
		summary = new(u.findShard(shard))
		u.shards[shard] = summary
	}
	if addedEpoch > summary.LastAddedEpoch {
		summary.LastAddedEpoch, summary.LastAddedTime = addedEpoch, u.base.Time()
		if addedEpoch == u.target.Epoch {
			summary.LastAddedTime = u.target.Time()
		}
	}
	return summary
}

func (u *indexUpdate) updateShard(prior, record ObjectRecord) {
	if u.dropsSegments = u.dropsSegments || len(u.segmentChanges) == maxSegmentChangeCount; !u.dropsSegments {
		change := segmentChange{id: record.Object.ID}
		change.delta.add(prior, -1)
		change.delta.add(record, 1)
		u.segmentChanges = append(u.segmentChanges, change)
	}
	summary := u.editShard(record.Object.ID, record.AddedEpoch)
	summary.addObject(prior, -1)
	summary.addObject(record, 1)
}

// recordImplied updates the shard of a pending record that the commit of its stage in epoch publishes.
func (u *indexUpdate) recordImplied(id content.ID, epoch uint64) {
	u.dropsSegments = true
	u.editShard(id, epoch)
}

// writeIndex passes writer the keys for changes, in order of ID. They are all changes after update.base of their objects.
func (l *Ledger) writeIndex(reader *hashReader, writer keyWriter, update *indexUpdate, changes []objectChange) error {
	order := sortHashes(len(changes), func(index int) *signing.Hash { return &changes[index].Object.ID })
	var changed []objectChange
	for position, next := range order {
		changed = append(changed, changes[next.index])
		if position+1 < len(order) && order[position+1].prefix == next.prefix && changes[order[position+1].index].Object.ID == changed[0].Object.ID {
			continue
		}
		if err := l.updateObject(reader, writer, update, changed); err != nil {
			return err
		}
		changed = changed[:0]
	}
	return nil
}

// updateObject is writeIndex for the changes of one object.
func (l *Ledger) updateObject(reader *hashReader, writer keyWriter, update *indexUpdate, changed []objectChange) error {
	id := changed[0].Object.ID
	if epoch, ok := update.isImplied(id, changed); ok {
		update.recordImplied(id, epoch)
		return nil
	}
	var prior indexRecord
	_, err := reader.get(id, func(value []byte) (err error) { prior, err = update.baseStages.parseRecord(id[:], value); return err })
	record := prior
	record.Object = changed[0].Object
	update.entries = record.applyStaged(update.entries[:0], changed)
	var unchanged []location
	if err == nil && prior.isPublished() && prior.IsLive() {
		unchanged, err = l.removeChangedAliases(writer, prior.ObjectRecord, update.entries, update)
	}
	if !prior.exists() {
		reader.filter.add(id[:])
		reader.filter.add(record.Object.SHA256[:])
	}
	if err == nil {
		update.writeObject(writer, prior, record, update.entries, unchanged)
	}
	return err
}

// removeChangedAliases deletes the aliases that the entries of changed had in update.base. It returns
// the location of at most one unchanged readable version, which then has no alias either.
func (l *Ledger) removeChangedAliases(writes keyWriter, prior ObjectRecord, changed []manifest.Entry, update *indexUpdate) ([]location, error) {
	id, isChanged, baseEpoch := prior.Object.ID, map[location]bool{}, update.base.Epoch
	for _, entry := range changed {
		wasReadable := entry.IsLiveAt(baseEpoch) || (entry.StoredEpoch() <= baseEpoch && (!entry.IsRetired() || baseEpoch < entry.RetiredEpoch))
		if alias := locateEntry(entry, baseEpoch); wasReadable {
			isChanged[alias] = true
			if alias != prior.location() {
				writes.delete(makeAliasKey(id, alias))
			}
		}
	}
	if !isChanged[prior.location()] {
		return []location{prior.location()}, nil
	}
	if hasAlias, err := update.aliases.hasAlias(l.database, id); !hasAlias {
		return nil, err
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
