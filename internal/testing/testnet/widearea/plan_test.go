package widearea

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

var quarterScale = testnet.Topology{Seed: 1, OperatorCount: 37, ServerCount: 150, WideArea: true}

func planQuarterScale(t *testing.T) []testnet.Server {
	t.Helper()
	servers, err := testnet.PlanServers(quarterScale)
	require.NoError(t, err)
	return servers
}

func checkNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual/expected-1) <= tolerance) {
		t.Errorf("%s=%v, expected %v within %v%%", name, actual, expected, 100*tolerance)
	}
}

func TestMachinesTogetherOfferTheReferenceLoad(t *testing.T) {
	machines, err := Layout{}.PlanMachines(quarterScale)
	require.NoError(t, err)
	servers, scenario := planQuarterScale(t), DefaultScenario()
	scenario.Duration, scenario.Event, scenario.EventStart = 40*time.Second, eventCrowd, 0
	ranks, err := scenario.drawPopularity(Files{Seed: 1, FileCount: 30_000})
	require.NoError(t, err)
	if !slices.ContainsFunc(ranks.files[:20], func(file dataset.File) bool { return file.Size >= 16<<20 }) {
		t.Error("none of the 20 most read files has 16 MiB")
	}
	var counts, byteCounts [kindCount]float64
	var firstRankCount, europeCount float64
	for index := range machines {
		for _, group := range (&Mesh{Machines: machines, MachineIndex: index}).listReaderGroups(2) {
			for _, read := range scenario.drawTrace(ranks, servers, group) {
				counts[read.kind]++
				byteCounts[read.kind] += float64(read.length)
				if read.file == ranks.files[0] {
					firstRankCount++
				}
				if group.region == 0 && read.kind == kindWarm {
					europeCount++
				}
			}
		}
	}
	const readCount, capacityBytes = 5000 * 40, 150 * 665e6 / 8 * 40
	checkNear(t, "warm reads", counts[kindWarm], 0.96*readCount, 0.01)
	checkNear(t, "one-shot reads", counts[kindOneShot], 0.02*readCount, 0.1)
	checkNear(t, "share of eu", europeCount/counts[kindWarm], 0.4, 0.02)
	checkNear(t, "share of rank 1", firstRankCount/readCount, 0.0537, 0.05)
	checkNear(t, "share of the live links", byteCounts[kindWarm]/0.96/(0.9*capacityBytes), 0.5, 0.07)
	checkNear(t, "crowd's share of all links", byteCounts[kindCrowd]/capacityBytes, 0.25, 0.1)
}

func TestSharedMachinesHoldEachSlowerServerOnceInItsRegion(t *testing.T) {
	machines, err := Layout{SharedMachineMbit: 1600}.PlanMachines(quarterScale)
	require.NoError(t, err)
	servers := planQuarterScale(t)
	var indexes []int
	for _, machine := range machines {
		totalMbit := 0
		for _, index := range machine.serverIndexes {
			if server := servers[index]; server.Region != machine.Region || (server.LinkMbit < 1600) != (machine.Role == roleShared) {
				t.Errorf("region=%s linkMbit=%d is on machine %+v", server.Region, server.LinkMbit, machine)
			}
			totalMbit += servers[index].LinkMbit
		}
		if totalMbit > 2100 || (machine.Role == roleShared && totalMbit < 1000) {
			t.Errorf("totalMbit=%d on machine %+v, expected 1000 to 2100", totalMbit, machine)
		}
		indexes = append(indexes, machine.serverIndexes...)
	}
	if distinctCount := len(slices.Compact(slices.Sorted(slices.Values(indexes)))); len(indexes) != len(servers) || distinctCount != len(servers) {
		t.Errorf("the machines have %d servers with distinctCount=%d, expected %d", len(indexes), distinctCount, len(servers))
	}
}

func TestFaultsKeepTheirFractionsWhileTheOfflineServersChange(t *testing.T) {
	servers, scenario := planQuarterScale(t), DefaultScenario()
	for scenario.Seed = range 10 {
		plan, wasOffline := scenario.drawFaults(servers), map[int]bool{}
		for offset := time.Duration(0); offset < scenario.Duration+readTimeout; offset += time.Second {
			var offlineCount, cheatCount, faultyVoterCount int
			for index, server := range servers {
				kind := plan.findKind(index, offset, offset)
				if kind.isOffline() {
					offlineCount++
					wasOffline[index] = true
				} else if kind == faultCheat {
					cheatCount++
				}
				if kind != faultNone && server.Voter {
					faultyVoterCount++
				}
			}
			if offlineCount != 15 || cheatCount != 8 || faultyVoterCount != 4 {
				t.Fatalf("seed=%d offset=%v: %d offline, %d cheats, %d of them voters; expected 15, 8 and 4", scenario.Seed, offset, offlineCount, cheatCount, faultyVoterCount)
			}
		}
		if len(wasOffline) < 25 {
			t.Errorf("seed=%d: %d servers were offline at some time, expected at least 25", scenario.Seed, len(wasOffline))
		}
	}
}

func TestLossOfTheFastestTenthHitsOnlyFastServers(t *testing.T) {
	servers, scenario := planQuarterScale(t), DefaultScenario()
	scenario.Event = eventLoseFastest
	var actual []int
	for _, fault := range scenario.drawEventFaults(servers) {
		actual = append(actual, servers[fault.Server].LinkMbit)
	}
	if expected := slices.Repeat([]int{2000}, 15); !slices.Equal(actual, expected) {
		t.Errorf("lost links %v, expected %v", actual, expected)
	}
}
