package merge

import (
	"encoding/binary"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// A mark is an element of [changeset.Publication.MergedHashes]. Voters only store it, with its epoch, in a row with markPrefix.
const markPrefix = "m"

// hashCommit returns the mark of the commit of the merge with number, counted from 0. The commit of a stage
// is the only change of its epoch, so one row identifies all versions that it has added or retired.
func hashCommit(number int) signing.Hash {
	return signing.HashBytes("merge-commit/1", binary.BigEndian.AppendUint64(nil, uint64(number)))
}

// hashCommittedHistory returns the mark that a commit records for each of its histories. A repeated merge then plans only what follows that commit.
func hashCommittedHistory(lost History) signing.Hash {
	return signing.HashBytes("merge-committed-history/1", lost.HeaderHash[:])
}

// hashWithdrawal returns the mark of content that a lost history has retired at path, and that no manifest entry may name.
// With an empty path, it is that for every path.
func hashWithdrawal(path string, id content.ID) signing.Hash {
	return signing.HashBytes("merged-retirement/1", append(id[:], path...))
}

// deriveInertMark returns the form of a lost mark that counts only if it is one of [hashWithdrawal]. No hash shows its kind, and that
// of a merged header would release a ledger whose files the archive lacks. The result is its own form, so it outlasts further recoveries.
func deriveInertMark(mark signing.Hash) signing.Hash {
	copy(mark[:], "announce")
	return mark
}

// findWithdrawalMark returns the epoch that last recorded either form of the mark of key in table, or 0.
func (r *treeReader) findWithdrawalMark(table manifest.Table, key withdrawalKey) uint64 {
	mark := hashWithdrawal(key.path, key.object.ID)
	return max(r.findMark(table, mark), r.findMark(table, deriveInertMark(mark)))
}

// findMark returns the epoch that last recorded mark in table, or 0.
func (r *treeReader) findMark(table manifest.Table, mark signing.Hash) uint64 {
	row, _, err := table.Get(markPrefix + string(mark[:]))
	r.recordError(err)
	return row.Epoch
}

// listCommitEpochs returns the epoch of each commit of a merge, by its number.
func (r *treeReader) listCommitEpochs(table manifest.Table) (epochs []uint64) {
	for epoch := r.findMark(table, hashCommit(0)); epoch != 0; epoch = r.findMark(table, hashCommit(len(epochs))) {
		epochs = append(epochs, epoch)
	}
	return epochs
}

// isAddedByMerge also recognizes the merges of the first release of format 4, which marked each version.
func (p *planner) isAddedByMerge(version manifest.Entry) bool {
	if version.AddedEpoch == plannedEpoch || p.isCommitEpoch[version.AddedEpoch] {
		return version.AddedEpoch != plannedEpoch
	}
	isMerged, err := changeset.IsAddedByMerge(p.archive.Table, version)
	p.recordError(err)
	return isMerged
}

// ListWithdrawn returns the contents of lost that a merge has marked as retired. The archive may have no entry by which to delete their bytes.
func ListWithdrawn(lost History, archive manifest.Table) (ids []content.ID, _ error) {
	var reader treeReader
	reader.recordError(lost.Tree.ScanChanged("", manifest.Key{}, lost.SharedEpoch, func(entry manifest.Entry) bool {
		if reader.findMark(archive, hashWithdrawal("", entry.Object.ID)) != 0 {
			ids = append(ids, entry.Object.ID)
		}
		return reader.err == nil
	}))
	return ids, reader.err
}

// ListLostMarks returns the marks that merges within lost have recorded, and that archive has not recorded since. The results of those merges are
// changes of lost, so their histories count as merged once lost does.
func ListLostMarks(lost History, archive manifest.Table) (marks []signing.Hash, _ error) {
	var reader treeReader
	isCommit := map[signing.Hash]bool{}
	for number := range reader.listCommitEpochs(lost.Table) {
		isCommit[hashCommit(number)] = true
	}
	reader.recordError(lost.Table.ScanChanged(markPrefix, "", lost.SharedEpoch, func(row manifest.Row) bool {
		if mark := signing.Hash([]byte(row.Key[len(markPrefix):])); !isCommit[mark] && reader.findMark(archive, mark) <= lost.SharedEpoch {
			marks = append(marks, mark)
		}
		return reader.err == nil
	}))
	return marks, reader.err
}
