package repair

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func TestHoldersOfALaterGenerationJustifyNoDeletion(t *testing.T) {
	s := newScenario(20, 20)
	s.hold(7)
	for _, server := range s.ranked {
		server.Audited.Epoch = membership.EpochsPerGeneration
	}
	for _, hasFollowed := range []bool{false, true} {
		if hasFollowed {
			s.ranked[7].Epoch = membership.EpochsPerGeneration
		}
		s.requireReleasable(t, 7, hasFollowed)
		if actual := NewChecker(s.policy, s.getInput().Snapshot, s.ranked[7].Key).IsHeldElsewhere(testFile, 1); actual != hasFollowed {
			t.Errorf("IsHeldElsewhere = %t with hasFollowed=%t", actual, hasFollowed)
		}
	}
}

func TestHolderWithAGapInUnknownEpochsJustifiesNoDrain(t *testing.T) {
	s := newScenario(2, 2)
	self, holder := s.ranked[0], s.ranked[1]
	holder.Claimed.Epoch, holder.Audited.Epoch = 9, 9
	holder.Audited.SetGaps(map[uint32]attestation.EpochRange{testShard: {First: 8, Last: 9}})
	for ownEpoch, expected := range map[uint64]bool{7: false, 9: true} {
		self.Epoch = ownEpoch
		if actual := NewChecker(s.policy, s.getInput().Snapshot, self.Key).IsHeldElsewhere(testFile, 1); actual != expected {
			t.Errorf("IsHeldElsewhere = %t at epoch=%d, expected %t", actual, ownEpoch, expected)
		}
	}
}
