package repairer

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

func TestStatusHasTheShardsForAWholeListOfFilesAtRisk(t *testing.T) {
	f := openFixture(t, membershiptest.New(4, 4), 0, 0)
	for shardCount, expected := range map[int]int{137: 137, 510: 510} {
		// The fixture has too few shards, so a recent measurement stands in for the planner.
		f.health = healthCache{measuredAt: time.Now().Add(time.Hour)}
		f.health.AtRiskShards = make([]repair.ShardHealth, shardCount)
		if actual := len(f.Status().Shards); actual != expected {
			t.Errorf("shardCount=%d: Status has %d shards, expected %d", shardCount, actual, expected)
		}
	}
}
