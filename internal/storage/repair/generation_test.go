package repair

import (
	"testing"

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
