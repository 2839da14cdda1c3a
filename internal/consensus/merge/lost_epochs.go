package merge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// LostEpochsRoute is the public route that answers a GET with a [LostEpochsReport].
const LostEpochsRoute = "/v1/lost-epochs"

// LostEpochsReport tells a merge beside another server which retirements and files it may not know. It has no proof.
type LostEpochsReport struct {
	// Epochs has the last retirement of each abandoned ledger that the archive has no marks of, and the epoch of a server that has halted.
	// HeaderHashes has the hash of each of those, since two lost branches can have an epoch with one number.
	Epochs       []uint64       `json:"epochs"`
	HeaderHashes []signing.Hash `json:"header_hashes"`
	// Unreadable has the hash of the last header of each abandoned ledger whose retirements are unknown, or zero if that is unknown too.
	Unreadable []signing.Hash `json:"unreadable"`
	// Epoch and HeaderHash are those of the server's own ledger, which may not have followed the recovery yet.
	Epoch      uint64       `json:"epoch"`
	HeaderHash signing.Hash `json:"header_hash"`
	// IsIncomplete means that the server has yet to read an abandoned ledger.
	IsIncomplete bool `json:"incomplete"`
	// OfflineDiskCount disks may have the last copy of any lost file.
	OfflineDiskCount int `json:"offline_disk_count"`
}

// AddEpoch appends to Epochs and HeaderHashes.
func (r *LostEpochsReport) AddEpoch(epoch uint64, headerHash signing.Hash) {
	r.Epochs, r.HeaderHashes = append(r.Epochs, epoch), append(r.HeaderHashes, headerHash)
}

// FindLastRetirement returns the epoch of the last retirement or purge of lost that needs a merge, or 0.
// A merge within lost counts as one, since its marks may be the only record of those of an earlier history.
func FindLastRetirement(lost History) (epoch uint64, _ error) {
	var reader treeReader
	reader.recordError(lost.Tree.ScanChanged("", manifest.Key{}, lost.AfterEpoch, func(entry manifest.Entry) bool {
		if last := max(entry.RetiredEpoch, entry.PurgedEpoch); last > lost.AfterEpoch {
			epoch = max(epoch, last)
		}
		return true
	}))
	reader.recordError(lost.Table.ScanChanged(markPrefix, "", lost.AfterEpoch, func(row manifest.Row) bool {
		epoch = max(epoch, row.Epoch)
		return true
	}))
	return epoch, reader.err
}

// hashAnnouncement returns the mark which says that the archive has the marks of the contents that the history with headerHash has retired.
func hashAnnouncement(headerHash signing.Hash) signing.Hash {
	return signing.HashBytes("merge-announced-history/1", headerHash[:])
}

// IsAnnounced reports whether archive has the mark of [hashAnnouncement].
func IsAnnounced(archive manifest.Table, headerHash signing.Hash) (bool, error) {
	var reader treeReader
	markEpoch := reader.findMark(archive, hashAnnouncement(headerHash))
	return markEpoch != 0, reader.err
}

// ListAnnouncement returns the marks that tell other merges all that lost has retired, or that a merge within it has marked so,
// and after those the mark of [IsAnnounced]. It is empty if no merge waits for lost.
func ListAnnouncement(lost History, archive manifest.Table) (marks []signing.Hash, _ error) {
	epoch, retirementErr := FindLastRetirement(lost)
	isAnnounced, err := IsAnnounced(archive, lost.HeaderHash)
	if err = cmp.Or(retirementErr, err); err != nil || epoch == 0 || isAnnounced {
		return nil, err
	}
	var reader treeReader
	lostMarks, err := ListLostMarks(lost, archive)
	if reader.recordError(err); len(lostMarks) > 0 {
		inertMarks := map[signing.Hash]bool{}
		for _, mark := range lostMarks {
			inertMarks[deriveInertMark(mark)] = true
		}
		reader.recordError(lost.Tree.Scan("", manifest.Key{}, func(version manifest.Entry) bool {
			if !version.IsRetired() { // A shorter history would otherwise drop a file that lost still has.
				delete(inertMarks, deriveInertMark(hashWithdrawal("", version.Object.ID)))
				delete(inertMarks, deriveInertMark(hashWithdrawal(version.Path, version.Object.ID)))
			}
			return true
		}))
		marks = changeset.SortHashes(slices.Collect(maps.Keys(inertMarks)))
	}
	marks = append(marks, reader.listWithdrawalMarks(lost, archive, func(manifest.Entry) bool { return true })...)
	return append(marks, hashAnnouncement(lost.HeaderHash)), reader.err
}

// hasHeader reports whether a history of p has the unmerged header with hash, or has merged it.
func (p Plan) hasHeader(hash signing.Hash) bool { return slices.Contains(p.HeaderHashes, hash) }

// FindUnknownEpoch returns a lost epoch of report that no history of p has, or 0. baseEpochs are the archive's.
func (p Plan) FindUnknownEpoch(report LostEpochsReport, baseEpochs membership.BaseEpochs) uint64 {
	for index, epoch := range report.Epochs {
		if index >= len(report.HeaderHashes) || !p.hasHeader(report.HeaderHashes[index]) {
			return epoch
		}
	}
	if baseEpochs.IsSkipped(report.Epoch, p.Epoch) && !p.hasHeader(report.HeaderHash) {
		return report.Epoch
	}
	return 0
}

// LacksUnreadableHistory reports whether report names an unreadable ledger whose end no history of p has.
func (p Plan) LacksUnreadableHistory(report LostEpochsReport) bool {
	return slices.ContainsFunc(report.Unreadable, func(hash signing.Hash) bool { return !p.hasHeader(hash) })
}

// MayLackHistory reports whether the server of report may have a lost history of which it says nothing.
// One that has not followed the recovery may be on another branch, whatever the number of its epoch.
func (p Plan) MayLackHistory(report LostEpochsReport) bool {
	isBehind := membership.GetGeneration(report.Epoch) < membership.GetGeneration(p.Epoch)
	return report.IsIncomplete || report.HeaderHash == signing.Hash{} || (isBehind && !p.hasHeader(report.HeaderHash))
}

// PlanAnnouncement returns what the merge p certifies if it refuses because another server has the retirement of epoch.
// That server may refuse because of a retirement of p in turn, so this plan marks the contents that p leaves retired, and changes no path.
// It is empty if that server may have the continuation of every history of p. If that is another branch, its own merge announces it.
func (p Plan) PlanAnnouncement(epoch uint64) Plan {
	isNotContinued := func(last uint64) bool {
		return last >= epoch || membership.GetGeneration(last) != membership.GetGeneration(epoch)
	}
	if !slices.ContainsFunc(p.LastEpochs, isNotContinued) {
		return Plan{}
	}
	return Plan{HeaderHashes: p.Announcements}
}
