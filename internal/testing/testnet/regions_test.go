package testnet

import (
	"maps"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestWideAreaPlanHasTheReferenceProportionsAndCertifiesThem(t *testing.T) {
	for _, format := range []int{0, 1} {
		genesis, servers, err := planArchive(Topology{Seed: 3, OperatorCount: 37, ServerCount: 150, WideArea: true, Uneven: true, Format: format})
		require.NoError(t, err)
		actual, operatorRegions := map[string]map[int]int{}, map[string]string{}
		for index, server := range servers {
			if actual[server.Region] == nil {
				actual[server.Region] = map[int]int{}
			}
			actual[server.Region][server.LinkMbit]++
			if region, isKnown := operatorRegions[server.Operator]; isKnown && region != server.Region {
				t.Errorf("%s has servers in %s and %s, expected one region", server.Operator, region, server.Region)
			}
			operatorRegions[server.Operator] = server.Region
			if format == 1 {
				server.Region, server.LinkMbit = "", 0
			}
			if certified := genesis.Members.Servers[index]; certified.Region != server.Region || certified.LinkMbit != server.LinkMbit {
				t.Errorf("format=%d certifies %+v, expected region=%q linkMbit=%d", format, certified, server.Region, server.LinkMbit)
			}
		}
		for region, serverCount := range map[string]int{"eu": 60, "us": 50, "asia": 30, "oc": 10} {
			expected := map[int]int{50: serverCount * 3 / 10, 500: serverCount / 2, 2000: serverCount / 5}
			if !maps.Equal(actual[region], expected) {
				t.Errorf("region=%s has links %v, expected %v", region, actual[region], expected)
			}
		}
	}
}
