package repairer

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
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

func TestMetricShowsNoRiskWhileTheHealthIsUnknown(t *testing.T) {
	f, registry := openFixture(t, membershiptest.New(4, 4), 0, 0), prometheus.NewRegistry()
	newMetrics(registry, f.Service)
	for isStarting, expected := range map[bool]float64{true: 0, false: 5} {
		f.health = healthCache{Health: repair.Health{IsStarting: isStarting, AtRiskFileCount: 5}, measuredAt: time.Now().Add(time.Hour)}
		families, err := registry.Gather()
		require.NoError(t, err)
		actual := -1.0
		for _, family := range families {
			if family.GetName() == "mirrormesh_files_at_risk" {
				actual = family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		if actual != expected {
			t.Errorf("isStarting=%t: mirrormesh_files_at_risk=%v, expected %v", isStarting, actual, expected)
		}
	}
}
