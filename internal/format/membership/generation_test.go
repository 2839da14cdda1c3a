package membership

import "testing"

func TestEpochsBetweenABaseAndTheNextGenerationAreSkipped(t *testing.T) {
	const first, third = EpochsPerGeneration, 3 * EpochsPerGeneration
	baseEpochs, newestEpoch := BaseEpochs{2, first}, uint64(third+1)
	for expected, epoch := range []uint64{0, 1, 2, first, third, third + 1} {
		if actual, exists := baseEpochs.CountEpochsBefore(epoch, newestEpoch); !exists || actual != uint64(expected) || baseEpochs.IsSkipped(epoch, newestEpoch) {
			t.Errorf("CountEpochsBefore(%d) = %d, %t, expected %d and an epoch that is not skipped", epoch, actual, exists, expected)
		}
	}
	for epoch, expected := range map[uint64]bool{3: true, first - 1: true, first + 1: true, 2 * first: true, third - 1: true, third + 2: false, 4 * first: false} {
		if _, exists := baseEpochs.CountEpochsBefore(epoch, newestEpoch); exists || baseEpochs.IsSkipped(epoch, newestEpoch) != expected {
			t.Errorf("epoch=%d: exists=%t isSkipped=%t, expected false and %t", epoch, exists, !expected, expected)
		}
	}
}
