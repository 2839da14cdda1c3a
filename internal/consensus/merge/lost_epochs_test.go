package merge

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The archive continues from epoch 20. The plan's history left it earlier, in a fork, and went on after a recovery at epoch 12.
func TestPlanFindsEachLostEpochOutsideItsHistories(t *testing.T) {
	const generation = membership.EpochsPerGeneration
	own, laterOwn, other := signing.Hash{1}, signing.Hash{2}, signing.Hash{3}
	plan := Plan{Epoch: 2*generation + 5, HeaderHashes: []signing.Hash{own, laterOwn}}
	newReport := func(epochs []uint64, hashes ...signing.Hash) LostEpochsReport {
		return LostEpochsReport{Epoch: plan.Epoch, HeaderHash: other, Epochs: epochs, HeaderHashes: hashes}
	}
	for name, test := range map[string]struct {
		report         LostEpochsReport
		expectedEpoch  uint64
		mayLackHistory bool
	}{
		"covered":                          {newReport([]uint64{12, generation + 3}, own, laterOwn), 0, false},
		"server behind the archive":        {LostEpochsReport{Epoch: 18, HeaderHash: other}, 0, true},
		"server on a lost history":         {LostEpochsReport{Epoch: 21, HeaderHash: other}, 21, true},
		"server on the plan's history":     {LostEpochsReport{Epoch: generation + 3, HeaderHash: laterOwn}, 0, false},
		"number that the archive has too":  {newReport([]uint64{13}, other), 13, false},
		"number that the plan has too":     {newReport([]uint64{12}, other), 12, false},
		"earlier generation":               {newReport([]uint64{25}, other), 25, false},
		"continuation of the same history": {newReport([]uint64{12, generation + 4}, own, other), generation + 4, false},
		"report without hashes":            {LostEpochsReport{Epoch: plan.Epoch, Epochs: []uint64{12}}, 12, true},
	} {
		require.Equal(t, name, plan.FindUnknownEpoch(test.report, membership.BaseEpochs{20, generation}), test.expectedEpoch)
		require.Equal(t, name, plan.MayLackHistory(test.report), test.mayLackHistory)
	}
}

func TestUnreadableLedgerNeedsAHistoryWithItsEnd(t *testing.T) {
	plan := Plan{HeaderHashes: []signing.Hash{{1}}}
	for hash, expected := range map[signing.Hash]bool{{}: true, {1}: false, {2}: true} {
		require.Equal(t, hash.String(), plan.LacksUnreadableHistory(LostEpochsReport{Unreadable: []signing.Hash{hash}}), expected)
	}
}
