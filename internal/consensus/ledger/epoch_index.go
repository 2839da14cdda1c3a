package ledger

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// An epoch updates the index in one batch if few entries changed, and otherwise rebuilds it in
// bounded memory. A rebuild takes time in proportion to the whole manifest, so "few" grows with
// the manifest: otherwise a server that lags during a bulk publish rebuilds again and again.
const (
	minIncrementalEntryCount        = 1 << 15
	defaultMaxIncrementalEntryCount = 1 << 18
	// rebuildSpeedup is how many entries a rebuild indexes in the time that a batch takes for one.
	rebuildSpeedup = 4
)

// changeList collects the entries and staged operations that differ between the two epochs of an [indexUpdate].
type changeList struct {
	ledger *Ledger
	update *indexUpdate
	// pages has those of both epochs.
	pages   manifest.PageSource
	entries []manifest.Entry
	// maxCount is the length of entries beyond which the list is incomplete.
	maxCount int
	// mayHaveDiscarded is false if every operation that left a stage was committed.
	mayHaveDiscarded bool
}

func newChangeList(l *Ledger, update *indexUpdate, pages manifest.PageSource) *changeList {
	indexedCount := int(update.base.FileCount + update.base.StagedCount)
	return &changeList{ledger: l, update: update, pages: pages, mayHaveDiscarded: true, maxCount: min(l.maxIncrementalEntryCount, max(minIncrementalEntryCount, indexedCount/rebuildSpeedup))}
}

// listResultChanges returns the changes of result, whose new pages are not yet stored.
func listResultChanges(l *Ledger, update *indexUpdate, result *changeset.Result) (*changeList, error) {
	added := manifest.PageSet{}
	added.Add(result.NewPages...)
	changes := newChangeList(l, update, layeredPages{added, l.pages})
	if result.EndsStage {
		// The end of a stage that changes the manifest is a commit, unless the stage has expired beside other changes.
		changes.mayHaveDiscarded = len(result.Entries) > 0 || update.base.ManifestRoot == update.target.ManifestRoot
		return changes, changes.addAll()
	}
	changes.entries, changes.maxCount = slices.Clip(result.Entries), math.MaxInt // The size of a set bounds them.
	return changes, changes.addStaged()
}

func (c *changeList) isComplete() bool { return len(c.entries) <= c.maxCount }

func (c *changeList) addEntry(entry manifest.Entry) bool {
	if c.isComplete() {
		c.entries = append(c.entries, entry)
	}
	return c.isComplete()
}

// addAll compares the trees of the two epochs.
func (c *changeList) addAll() error {
	tree := manifest.Tree{Root: c.update.target.ManifestRoot, Source: c.pages}
	if err := tree.ScanChanged("", manifest.Key{}, c.update.base.Epoch, c.addEntry); err != nil {
		return err
	}
	return c.addStaged()
}

// addStaged compares the tables, and stores the record of each object that left a stage without being committed.
// That record has no effect while the index has the object.
func (c *changeList) addStaged() error {
	base, target := c.update.base, c.update.target
	if base.StagedCount+target.StagedCount == 0 {
		return nil
	}
	tree, table := manifest.Tree{Root: target.ManifestRoot, Source: c.pages}, manifest.Table{Root: target.TableRoot, Source: c.pages}
	if err := scanStagedEntries(table, base.Epoch, c.addEntry); err != nil || (!c.isComplete() && !c.mayHaveDiscarded) {
		return err
	}
	var discarded []indexRecord
	flushDiscarded := func() error {
		defer func() { discarded = discarded[:0] }()
		return writeDiscarded(c.ledger.database, discarded)
	}
	err := scanUnstaged(manifest.Table{Root: base.TableRoot, Source: c.pages}, table, func(operation changeset.Operation, addedEpoch uint64) error {
		c.addEntry(newStagedEntry(operation, addedEpoch, target.Epoch))
		latest, _, err := tree.Latest(operation.Path)
		if err != nil || latest.Object == operation.Object {
			return err
		}
		record := ObjectRecord{Object: operation.Object, AddedEpoch: addedEpoch, RetiredEpoch: target.Epoch, RetiredUnix: target.Time().Unix()}
		if discarded = append(discarded, indexRecord{ObjectRecord: record}); len(discarded) < scanBatchEntryCount {
			return nil
		}
		return flushDiscarded()
	})
	return cmp.Or(err, flushDiscarded())
}

// writeEpoch makes the later epoch the stored one, durably. fill adds what is harmless without
// the new head, so that a rebuild of the index can follow it separately.
func (c *changeList) writeEpoch(ctx context.Context, members *membership.Membership, fill func(batch) error) error {
	l := c.ledger
	err := l.database.write(pebble.Sync, func(writes batch) error {
		if err := fill(writes); err != nil || !c.isComplete() {
			return err
		}
		err := l.writeIndex(writes, c.update, c.entries)
		l.writeHead(writes, c.update, members, c.update.base.MembershipRoot)
		return err
	})
	if err != nil || c.isComplete() {
		return err
	}
	return l.rebuildIndex(ctx, c.update, members)
}
