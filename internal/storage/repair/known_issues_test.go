package repair

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// The full server at rank 3 needs space for a file with 3 holders. Its copy of testShard is one of 5.
func TestKnownIssueFullServerMakesNoRoomForARepair(t *testing.T) {
	s := newScenario(5, 5)
	s.ranked[3].Full = true
	s.advance(0)
	s.requireHolderCount(t, 5)
	isDisplaceable := NewChecker(s.policy, s.getInput().Snapshot, s.ranked[3].Key).IsDisplaceable(testShard, s.epoch)
	knownissue.ExpectFailure(t, isDisplaceable, "isDisplaceable=%t for a shard that 4 other operators hold", isDisplaceable)
}
