package changeset

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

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
	batches := newStageEditor(parent)
	for _, batch := range written.batches {
		if err := batches.addBatch(batch.id, batch.publication); err != nil {
			return nil, err
		}
	}
	next := &nextTrees{tree: parent.Tree, table: parent.Table, stagedCount: batches.operationCount, epoch: parent.nextEpoch(), unixMilli: unixMilli}
	end, err := written.stageEnd, error(nil)
	if end == nil {
		end, err = findExpiredStage(parent, batches)
	}
	if end != nil && err == nil {
		err = end.apply(parent, next)
	}
	if err != nil {
		return nil, err
	}
	return next, next.update(written.entries, slices.Concat(written.rows, batches.listRows(unixMilli)))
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
