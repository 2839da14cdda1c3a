package merge

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// LostEpochsRoute is the public route that answers a GET with a [LostEpochsReport].
const LostEpochsRoute = "/v1/lost-epochs"

// LostEpochsReport tells a merge beside another server which retirements and files it may not know. It has no proof.
type LostEpochsReport struct {
	// Epochs has the last retirement of each abandoned ledger that the archive has no marks of, and the epoch of a server that has halted.
	Epochs []uint64 `json:"epochs"`
	// Epoch is that of the server's own ledger, which may not have followed the recovery yet.
	Epoch uint64 `json:"epoch"`
	// IsIncomplete means that the server has yet to read an abandoned ledger.
	IsIncomplete bool `json:"incomplete"`
	// OfflineDiskCount disks may have the last copy of any lost file.
	OfflineDiskCount int `json:"offline_disk_count"`
}

// FindLastRetirement returns the epoch of the last retirement of lost that needs a merge, or 0.
// A merge within lost counts as one, since its marks may be the only record of those of an earlier history.
func FindLastRetirement(lost History) (epoch uint64, _ error) {
	var reader treeReader
	reader.recordError(lost.Tree.ScanChanged("", manifest.Key{}, lost.AfterEpoch, func(entry manifest.Entry) bool {
		if entry.RetiredEpoch > lost.AfterEpoch {
			epoch = max(epoch, entry.RetiredEpoch)
		}
		return true
	}))
	reader.recordError(lost.Table.ScanChanged(markPrefix, "", lost.AfterEpoch, func(row manifest.Row) bool {
		epoch = max(epoch, row.Epoch)
		return true
	}))
	return epoch, reader.err
}

// HashAnnouncement returns the mark which says that the archive has the marks of the contents that the history with headerHash has retired.
func HashAnnouncement(headerHash signing.Hash) signing.Hash {
	return signing.HashBytes("merge-announced-history/1", headerHash[:])
}

// IsAnnounced reports whether archive has the mark of [HashAnnouncement].
func IsAnnounced(archive manifest.Table, headerHash signing.Hash) (bool, error) {
	var reader treeReader
	markEpoch := reader.findMark(archive, HashAnnouncement(headerHash))
	return markEpoch != 0, reader.err
}

// FindUnknownEpoch returns a lost epoch of report that no history of the server of p has, or 0. baseEpochs are the archive's.
// After a fork, the archive may have another epoch with the same number.
func (p Plan) FindUnknownEpoch(report LostEpochsReport, baseEpochs membership.BaseEpochs) uint64 {
	epochs := report.Epochs
	if baseEpochs.IsSkipped(report.Epoch, p.Epoch) {
		epochs = append(slices.Clip(epochs), report.Epoch)
	}
	for _, epoch := range epochs {
		isCovering := func(last uint64) bool {
			return last >= epoch && membership.GetGeneration(last) == membership.GetGeneration(epoch)
		}
		if epoch != 0 && !slices.ContainsFunc(p.CoveredEpochs, isCovering) {
			return epoch
		}
	}
	return 0
}

// PlanAnnouncement returns what the merge p certifies if it refuses because another server has the retirement of epoch.
// That server may refuse because of a retirement of p in turn, so this plan marks the contents that p leaves retired, and changes no path.
// It is empty if that server has the continuation of every history of p.
func (p Plan) PlanAnnouncement(epoch uint64) Plan {
	isOtherGeneration := func(last uint64) bool { return membership.GetGeneration(last) != membership.GetGeneration(epoch) }
	if len(p.Announcements) == 0 || !slices.ContainsFunc(p.LastEpochs, isOtherGeneration) {
		return Plan{}
	}
	return Plan{FilePlan: FilePlan{Marks: p.Marks[p.HistoryMarkCount:]}, HeaderHashes: p.Announcements}
}
