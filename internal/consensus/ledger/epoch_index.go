package ledger

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// An epoch updates the index in one batch if it has at most this many changes, and otherwise sorts them on disk.
// Both take time in proportion to the changes.
const defaultMaxIncrementalEntryCount = 1 << 12

// changeList collects the entries and staged operations that differ between the two epochs of an [indexUpdate].
type changeList struct {
	ledger *Ledger
	update *indexUpdate
	// pages has those of both epochs.
	pages manifest.PageSource
	// changes move to sorted, whose files are in directory, once they exceed maxCount.
	changes   []objectChange
	maxCount  int
	sorted    *changeSorter
	directory string
	// addedCount is the number of changes whose objects may be new.
	addedCount int
	// isAddOnly is false if an entry or a staged operation has ended.
	isAddOnly bool
	// openStages and endedStages are the results of [indexUpdate.numberStages].
	openStages, endedStages map[string]uint64
}

// newChangeList returns an empty list. The caller keeps the database open until it has called close.
func newChangeList(l *Ledger, update *indexUpdate, pages manifest.PageSource) *changeList {
	db := l.database
	return &changeList{
		ledger: l, update: update, pages: pages, maxCount: l.maxIncrementalEntryCount, isAddOnly: true,
		directory: db.fileSystem.PathJoin(db.directory, rebuildDirectoryName),
	}
}

func (c *changeList) close() {
	if c.sorted != nil {
		c.sorted.sorter.close()
		_ = c.ledger.database.fileSystem.RemoveAll(c.directory) // The next Open removes what remains.
	}
}

func (c *changeList) getTables() (base, target manifest.Table) {
	return manifest.Table{Root: c.update.base.TableRoot, Source: c.pages}, manifest.Table{Root: c.update.target.TableRoot, Source: c.pages}
}

func (c *changeList) addChange(change objectChange) {
	if change.kind == stagedOperation || (change.kind == changedEntry && change.AddedEpoch > c.update.base.Epoch) {
		c.addedCount++
	}
	c.isAddOnly = c.isAddOnly && change.kind != unstagedOperation && change.IsLive()
	if c.sorted != nil {
		c.sorted.add(&change)
	} else if c.changes = append(c.changes, change); len(c.changes) > c.maxCount {
		c.sorted = newChangeSorter(c.ledger.database, c.directory)
		for index := range c.changes {
			c.sorted.add(&c.changes[index])
		}
		c.changes = nil
	}
}

// loadStages precedes the first change.
func (c *changeList) loadStages() (err error) {
	if db := c.ledger.database; db.options.ReadOnly { // The sorter would wait for space, and the write would then fail.
		return db.probeFreeSpace()
	}
	if c.update.base.StagedCount+c.update.target.StagedCount == 0 {
		return nil
	}
	base, target := c.getTables()
	c.openStages, c.endedStages, err = c.update.numberStages(base, target, c.ledger.minImpliedCount)
	if err == nil && len(c.endedStages) > 0 {
		c.update.exceptions, err = loadExceptions(c.ledger.database)
	}
	return err
}

// addResult adds the changes of result, which leads to the target epoch.
func (c *changeList) addResult(result *changeset.Result) error {
	base, target := c.update.base, c.update.target
	if err := c.loadStages(); err != nil {
		return err
	}
	switch {
	case !result.EndsStage:
		for _, entry := range result.Entries {
			c.addChange(objectChange{Entry: entry})
		}
	case len(result.Entries) == 0 && base.ManifestRoot != target.ManifestRoot:
		return c.addCommit()
	default: // A stage was discarded, or has expired beside other changes.
		if err := c.addEntries(); err != nil {
			return err
		}
	}
	return c.addStaged()
}

// addImport compares the two epochs. entries, unless it is nil, has every entry of the target's manifest.
func (c *changeList) addImport(entries *changeSorter) error {
	err := c.loadStages()
	if entries != nil && c.update.base.ManifestRoot == (signing.Hash{}) {
		c.sorted, c.isAddOnly = entries, false
	} else if err == nil {
		err = c.addEntries()
	}
	if err != nil {
		return err
	}
	return c.addStaged()
}

func (c *changeList) scanEntries(visit func(manifest.Entry)) error {
	tree := manifest.Tree{Root: c.update.target.ManifestRoot, Source: manifest.NewReadAhead(c.pages, c.update.base.Epoch)}
	return tree.ScanChanged("", manifest.Key{}, c.update.base.Epoch, func(entry manifest.Entry) bool { visit(entry); return true })
}

// addEntries compares the manifests of the two epochs.
func (c *changeList) addEntries() error {
	return c.scanEntries(func(entry manifest.Entry) { c.addChange(objectChange{Entry: entry}) })
}

// addCommit adds the changes of one epoch that commits a stage. Each new entry was an operation, so it does not read the stage.
func (c *changeList) addCommit() error {
	epoch := c.update.target.Epoch
	for _, number := range c.endedStages {
		c.update.recordCommit(number, epoch)
	}
	c.isAddOnly = false
	hasImplied := make([]bool, 1<<c.update.shardBits) // It fits the processor's cache, unlike the summaries.
	return c.scanEntries(func(entry manifest.Entry) {
		if entry.AddedEpoch == epoch && len(c.endedStages) > 0 && !c.update.exceptions.mayContain(entry.Object.ID) {
			if shard := content.Shard(entry.Object.ID, c.update.shardBits); !hasImplied[shard] {
				hasImplied[shard] = true
				c.update.recordImplied(entry.Object.ID, epoch)
			}
			return
		}
		if c.addChange(objectChange{Entry: entry}); entry.AddedEpoch == epoch {
			c.addChange(objectChange{Entry: manifest.Entry{Object: entry.Object}, kind: unstagedOperation})
		}
	})
}

// addStaged compares the tables, and stores the record of each object that left a stage without being committed.
// That record has no effect while the index has the object.
func (c *changeList) addStaged() error {
	target := c.update.target
	if c.update.base.StagedCount+target.StagedCount == 0 {
		return nil
	}
	baseTable, targetTable := c.getTables()
	err := scanStaged(targetTable, c.update.base.Epoch, func(staged stagedObject) bool {
		c.addChange(objectChange{staged.toEntry(), stagedOperation, c.openStages[staged.prefix]})
		return true
	})
	if err != nil {
		return err
	}
	var discarded []indexRecord
	flushDiscarded := func() error {
		defer func() { discarded = discarded[:0] }()
		return writeDiscarded(c.ledger.database, discarded)
	}
	entries := manifest.NewEntryFinder(manifest.Tree{Root: target.ManifestRoot, Source: c.pages})
	err = scanUnstaged(baseTable, targetTable, func(staged stagedObject) error {
		number := c.endedStages[staged.prefix]
		c.addChange(objectChange{staged.toEntry(), unstagedOperation, number})
		latest, _, err := entries.Lookup(staged.path, manifest.NewestEpoch)
		if latest.Object == staged.object && number != 0 && latest.AddedEpoch > c.update.base.Epoch {
			c.update.recordCommit(number, latest.AddedEpoch) // Any epoch is safe, since isImplied compares it with each entry.
		}
		if err != nil || latest.Object == staged.object {
			return err
		}
		record := ObjectRecord{Object: staged.object, AddedEpoch: staged.epoch, RetiredEpoch: target.Epoch, RetiredUnix: target.Time().Unix()}
		if discarded = append(discarded, indexRecord{ObjectRecord: record}); len(discarded) < scanBatchEntryCount {
			return nil
		}
		return flushDiscarded()
	})
	return cmp.Or(err, flushDiscarded())
}

// isImplied reports whether changed, which are all changes of id, only publish a pending record as the number of its stage does.
func (u *indexUpdate) isImplied(id content.ID, changed []objectChange) (epoch uint64, _ bool) {
	if len(changed) != 2 {
		return 0, false
	}
	entry, operation := &changed[0], &changed[1]
	if entry.kind != changedEntry {
		entry, operation = operation, entry
	}
	epoch = u.stages.CommitEpochs[operation.stageNumber]
	return epoch, entry.kind == changedEntry && operation.kind == unstagedOperation && entry.Path == operation.Path &&
		entry.AddedEpoch == epoch && entry.IsLive() && !u.exceptions.mayContain(id)
}

// writeEpoch makes the later epoch the stored one, durably. fill adds about byteCount bytes that are harmless without
// the new head, so that the index can follow them separately. finish adds what must not exist without that head,
// since a recovery may skip an epoch whose write was interrupted.
func (c *changeList) writeEpoch(ctx context.Context, members *membership.Membership, byteCount int, fill func(batch) error, finish func(keyWriter)) error {
	const changeBytes, shardBytes = 224, 32 // These are typical.
	l, shardCount := c.ledger, min(len(c.update.shards)+len(c.changes), c.ledger.genesis.Policy.ShardCount())
	err := l.database.writeSized(pebble.Sync, byteCount+changeBytes*len(c.changes)+shardBytes*shardCount, func(writes batch) error {
		if err := fill(writes); err != nil || c.sorted != nil {
			return err
		}
		err := l.database.readHashes(objectPrefix, len(c.changes), func(reader *hashReader) error { return l.writeIndex(reader, writes, c.update, c.changes) })
		l.writeHead(writes, c.update, members)
		finish(writes)
		return err
	})
	if err != nil || c.sorted == nil {
		return err
	}
	if c.addedCount > c.maxCount {
		if err := l.database.extendFilter(int(c.update.base.FileCount+c.update.base.StagedCount), c.addedCount); err != nil {
			return err
		}
	}
	return c.ingestIndex(ctx, members, finish)
}
