package merge

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"

// LostEpochsRoute is the public route that answers a GET with a [LostEpochsReport].
const LostEpochsRoute = "/v1/lost-epochs"

// LostEpochsReport tells a merge beside another server which retirements it may not know. It has no proof.
type LostEpochsReport struct {
	// Epochs has the last unmerged retirement of each abandoned ledger, and the epoch of a server that has halted.
	Epochs []uint64 `json:"epochs"`
}

// FindLastRetirement returns the epoch of the last retirement of lost that needs a merge, or 0.
func FindLastRetirement(lost History) (epoch uint64, _ error) {
	err := lost.Tree.ScanChanged("", manifest.Key{}, lost.AfterEpoch, func(entry manifest.Entry) bool {
		if entry.RetiredEpoch > lost.AfterEpoch {
			epoch = max(epoch, entry.RetiredEpoch)
		}
		return true
	})
	return epoch, err
}
