package repair

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// The shard has 5 holders, and only the fourth in rank needs the space.
func TestKnownIssueBestRankedCopyMakesNoRoomForARepair(t *testing.T) {
	s := newScenario(5, 5)
	isDisplaceable := NewChecker(s.policy, s.getInput().Snapshot, s.ranked[3].Key).IsDisplaceable(testShard, s.epoch)
	knownissue.ExpectFailure(t, isDisplaceable, "isDisplaceable=%t for a shard that 4 other operators hold", isDisplaceable)
}
