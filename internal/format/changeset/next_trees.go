package changeset

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// nextTrees is the manifest and the table of the next epoch while they are computed.
type nextTrees struct {
	tree  manifest.Tree
	table manifest.Table
	// summary is that of tree, and stagedCount the number of staged operations in table.
	summary     manifest.Summary
	stagedCount uint64

	epoch     uint64
	unixMilli int64
	endsStage bool
	// newPages have newByteCount bytes. They lack those that a [PageStore] has received.
	newPages                    manifest.PageSet
	newByteCount                int
	obsoletePages, deletedPages []signing.Hash
}

// computeNextTrees applies written, and first the end of a stage if the set or an expiry causes one.
func computeNextTrees(parent State, written writeSet, unixMilli int64) (*nextTrees, error) {
	batches, err := editStages(parent, written)
	if err != nil {
		return nil, err
	}
	rows, err := batches.listRows(unixMilli)
	next := &nextTrees{tree: parent.Tree, table: parent.Table, stagedCount: batches.operationCount, epoch: parent.nextEpoch(), unixMilli: unixMilli, newPages: manifest.PageSet{}}
	next.table.Source = manifest.LayeredPages{Added: next.newPages, Source: parent.Table.Source}
	end := written.stageEnd
	if end == nil && err == nil {
		end, err = findExpiredStage(parent, batches)
	}
	if end != nil && err == nil {
		err = end.apply(parent, next)
	}
	if err != nil {
		return nil, err
	}
	return next, cmp.Or(next.updateTree(written.entries), next.applyTableDelta(next.table.Update(append(rows, written.rows...))))
}

// editStages applies the batches of written, and its purges.
func editStages(parent State, written writeSet) (*stageEditor, error) {
	editor, isPurged := newStageEditor(parent), map[content.ID]bool{}
	for _, batch := range written.batches {
		if err := cmp.Or(editor.addBatch(batch.id, batch.publication), editor.addJunctions(batch.id, batch.publication.Operations)); err != nil {
			return nil, err
		}
	}
	for _, entry := range written.entries {
		if entry.PurgedEpoch == parent.nextEpoch() {
			isPurged[entry.Object.ID] = true
		}
	}
	if len(isPurged) == 0 {
		return editor, nil
	}
	return editor, editor.removePurged(isPurged)
}

// updateTree also records the epoch's time in each of entries that a publisher adds from format 4.
func (n *nextTrees) updateTree(entries []manifest.Entry) error {
	for index := range entries {
		entry := &entries[index]
		if entry.AddedEpoch == n.epoch && entry.AddedBy != 0 {
			entry.AddedUnix = n.unixMilli / 1000
		}
	}
	delta, err := n.tree.Update(entries)
	if err == nil {
		n.tree.Root, n.summary = delta.Root, delta.Summary
		n.recordPages(delta)
	}
	return err
}

// applyTableDelta takes the result of an update of the table.
func (n *nextTrees) applyTableDelta(delta manifest.Delta, err error) error {
	if err == nil {
		n.table.Root = delta.Root
		n.recordPages(delta)
	}
	return err
}

// recordPages drops each page that one update has added and a later one has replaced.
func (n *nextTrees) recordPages(delta manifest.Delta) {
	isUnstored := func(hash signing.Hash) bool {
		page := n.newPages[hash]
		if page != nil {
			n.newByteCount -= len(page.Bytes())
			delete(n.newPages, hash)
		}
		return page != nil
	}
	n.obsoletePages = append(n.obsoletePages, slices.DeleteFunc(delta.ObsoletePages, isUnstored)...)
	n.deletedPages = append(n.deletedPages, slices.DeleteFunc(delta.DeletedPages, isUnstored)...)
	for _, page := range delta.NewPages {
		n.newPages.Add(page)
		n.newByteCount += len(page.Bytes())
	}
}

// spillPages moves the new pages to store if they exceed maxByteCount.
func (n *nextTrees) spillPages(store PageStore, maxByteCount int) error {
	if n.newByteCount <= maxByteCount {
		return nil
	}
	err := store.StorePages(slices.Collect(maps.Values(n.newPages)))
	clear(n.newPages)
	n.newByteCount = 0
	return err
}
