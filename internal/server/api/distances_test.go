package api_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func TestServerMeasuresTheOtherRegionsBeforeAnyRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		genesis := membershiptest.New(3, 3).Genesis
		var statuses []*audit.ServerStatus
		for index, region := range []string{"eu", "oc", "us"} {
			statuses = append(statuses, &audit.ServerStatus{
				Index: index, Key: genesis.Members.Servers[index].Key, OperatorIndex: index, State: audit.Verified,
				Link: protocol.Link{Region: region, LinkMbit: 500}, PublicURL: "http://" + region + ".example.org",
			})
		}
		snapshot := audit.NewSnapshot(time.Now(), genesis.Members, genesis.Policy.ShardBits, statuses)
		var actual []string
		var distances []protocol.Distance
		handler := api.New(api.Config{
			ServerKey: statuses[0].Key, Snapshot: func() *audit.Snapshot { return snapshot },
			MeasureDistances: func(caches map[string][]schedule.Mirror) []protocol.Distance {
				actual = slices.Sorted(maps.Keys(caches))
				return distances
			},
		})
		for roundTrip, expected := range map[time.Duration][]string{90 * time.Millisecond: {"oc", "us"}, 5 * time.Millisecond: {"eu", "oc", "us"}} {
			distances = []protocol.Distance{{Region: "us", RoundTrip: roundTrip}, {Region: "eu", RoundTrip: 20 * time.Millisecond}}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			require.NoError(t, handler.WatchDistances(ctx))
			cancel()
			if !slices.Equal(actual, expected) {
				t.Errorf("roundTrip=%v to us: measured regions=%q, expected %q", roundTrip, actual, expected)
			}
		}
	})
}
