package merge

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The archive continues from epoch 20. The plan's history left it earlier, in a fork, and went on after a recovery at epoch 12.
func TestPlanFindsEachLostEpochOutsideItsHistories(t *testing.T) {
	const generation = membership.EpochsPerGeneration
	plan := Plan{Epoch: 2*generation + 5, CoveredEpochs: []uint64{12, generation + 3}}
	for name, test := range map[string]struct {
		report        LostEpochsReport
		expectedEpoch uint64
	}{
		"covered":                          {LostEpochsReport{Epoch: plan.Epoch, Epochs: []uint64{12, generation + 3}}, 0},
		"server behind the archive":        {LostEpochsReport{Epoch: 18}, 0},
		"server on a lost history":         {LostEpochsReport{Epoch: 21}, 21},
		"number that the archive has too":  {LostEpochsReport{Epoch: plan.Epoch, Epochs: []uint64{13}}, 13},
		"earlier generation":               {LostEpochsReport{Epoch: plan.Epoch, Epochs: []uint64{25}}, 25},
		"continuation of the same history": {LostEpochsReport{Epoch: plan.Epoch, Epochs: []uint64{generation + 4}}, generation + 4},
	} {
		require.Equal(t, name, plan.FindUnknownEpoch(test.report, membership.BaseEpochs{20}), test.expectedEpoch)
	}
}
