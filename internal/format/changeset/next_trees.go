package changeset

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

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

	epoch         uint64
	unixMilli     int64
	newPages      []*manifest.Page
	obsoletePages []signing.Hash
	// isSpilled is set if a [PageStore] has received pages, which newPages then lacks.
	isSpilled bool
}

// computeNextTrees applies written, and first the end of a stage if the set or an expiry causes one.
func computeNextTrees(parent State, written writeSet, unixMilli int64) (*nextTrees, error) {
	batches, err := editStages(parent, written)
	if err != nil {
		return nil, err
	}
	rows, err := batches.listRows(unixMilli)
	next := &nextTrees{tree: parent.Tree, table: parent.Table, stagedCount: batches.operationCount, epoch: parent.nextEpoch(), unixMilli: unixMilli}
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
	return next, next.update(written.entries, slices.Concat(written.rows, rows))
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

// update also records the epoch's time in each of entries that a publisher adds from format 4.
func (n *nextTrees) update(entries []manifest.Entry, rows []manifest.Row) error {
	for index := range entries {
		entry := &entries[index]
		if entry.AddedEpoch == n.epoch && entry.AddedBy != 0 {
			entry.AddedUnix = n.unixMilli / 1000
		}
	}
	var tableUpdate errgroup.Group
	var tableDelta manifest.Delta
	tableUpdate.Go(func() (err error) { tableDelta, err = n.table.Update(rows); return err })
	delta, err := n.tree.Update(entries)
	err = cmp.Or(tableUpdate.Wait(), err)
	n.tree.Root, n.table.Root, n.summary = delta.Root, tableDelta.Root, delta.Summary
	n.newPages = slices.Concat(delta.NewPages, tableDelta.NewPages)
	n.obsoletePages = append(append(n.obsoletePages, delta.ObsoletePages...), tableDelta.ObsoletePages...)
	return err
}

// spillUpdate is an update that another can follow.
func (n *nextTrees) spillUpdate(store PageStore, entries []manifest.Entry, rows []manifest.Row) error {
	if err := n.update(entries, rows); err != nil {
		return err
	}
	n.isSpilled = true
	return store.StorePages(n.newPages)
}
