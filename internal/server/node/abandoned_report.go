package node

import (
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// lostRetirement is what other merges must know of an abandoned ledger.
type lostRetirement struct {
	// epoch is the result of [merge.FindLastRetirement], and headerHash the hash of that epoch or of a later one.
	epoch      uint64
	headerHash signing.Hash
	// readHash is the hash of the last header that was read, and lastHash that of the ledger's last one, or zero if that is unknown.
	readHash, lastHash signing.Hash
	// isUnreadable means that the ledger may have a retirement after epoch.
	isUnreadable bool
}

// readHistory sets every field but lastHash from history, which describes lost.
func (r *lostRetirement) readHistory(lost *ledger.State, history merge.History) {
	epoch, err := merge.FindLastRetirement(history)
	if err != nil {
		return
	}
	r.epoch, r.headerHash, r.readHash, r.isUnreadable = epoch, lost.HeaderHash, lost.HeaderHash, lost.HeaderHash != r.lastHash
	if hash, err := lost.History.FindHeaderHash(epoch); err == nil {
		r.headerHash = hash
	}
}

// newLostEpochsHandler serves [merge.LostEpochsRoute].
func (a *abandonedLedgers) newLostEpochsHandler(s *Services) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		report := a.reportLostEpochs(s.getMergeTarget())
		if s.Catchup.CheckHalted() != nil {
			report.AddEpoch(report.Epoch, report.HeaderHash)
		}
		writer.Header().Set("Cache-Control", "no-store")
		writeJSON(writer, http.StatusOK, report)
	}
}

func (a *abandonedLedgers) reportLostEpochs(archive mergeTarget) merge.LostEpochsReport {
	state := archive.Current()
	paths, err := a.listPaths()
	report := merge.LostEpochsReport{
		Epochs: []uint64{}, HeaderHashes: []signing.Hash{}, Unreadable: []signing.Hash{},
		Epoch: state.Header.Epoch, HeaderHash: state.HeaderHash, IsIncomplete: err != nil, OfflineDiskCount: archive.countOfflineDisks(),
	}
	isMerged := func(hash signing.Hash) bool {
		isMerged, _ := changeset.IsHeaderMerged(state.Table, hash) // It is false after an error, like isAnnounced.
		return isMerged
	}
	for _, path := range paths {
		value, isInspected := a.retirements.Load(path)
		retirement, _ := value.(lostRetirement)
		isAnnounced, _ := merge.IsAnnounced(state.Table, retirement.readHash)
		if report.IsIncomplete = report.IsIncomplete || !isInspected; retirement.epoch != 0 && !isAnnounced && !isMerged(retirement.headerHash) {
			report.AddEpoch(retirement.epoch, retirement.headerHash)
		}
		if retirement.isUnreadable && !isMerged(retirement.lastHash) {
			report.Unreadable = append(report.Unreadable, retirement.lastHash)
		}
	}
	return report
}
