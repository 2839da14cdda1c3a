package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// setFormat returns a copy of members with another format.
func setFormat(members *membership.Membership, format int) *membership.Membership {
	return &membership.Membership{Format: format, Regions: members.Regions, Operators: members.Operators, Servers: members.Servers}
}

// countMovedCopies returns the mean number of holders of a shard in before that are not holders in after.
func countMovedCopies(before, after *membership.Membership) (movedCount float64) {
	beforeTable, afterTable := New(before, shardBits), New(after, shardBits)
	for shard := range uint32(shardCount) {
		for _, index := range beforeTable.RankFirst(shard, holderCount) {
			if !slices.Contains(afterTable.RankFirst(shard, holderCount), index) {
				movedCount += 1.0 / shardCount
			}
		}
	}
	return movedCount
}

func TestTheThreeLargestRegionsHaveASecondCopyOnAMediumLink(t *testing.T) {
	for _, operatorCount := range []int{15, 37, 150} {
		members := buildReferenceMembers(operatorCount)
		for region, expectedCount := range map[string]int{"eu": 2, "us": 2, "asia": 2, "oc": 1} {
			isInRegion := func(server membership.Server) bool { return server.Region == region }
			if actual := measureHolderCounts(members, isInRegion)[expectedCount]; actual < 0.9 {
				t.Errorf("operatorCount=%d region=%s: %.3f of the shards have copyCount=%d, expected at least 0.9", operatorCount, region, actual, expectedCount)
			}
		}
		copyCounts := map[int]float64{}
		for index, share := range measureServerShares(members, holderCount) {
			copyCounts[members.Servers[index].LinkMbit] += share
		}
		if copyCounts[500] < 2.4 || copyCounts[50] < 0.1 {
			t.Errorf("operatorCount=%d: copyCounts=%v by link, expected at least 2.4 at 500 Mbit/s and 0.1 at 50", operatorCount, copyCounts)
		}
	}
}

func TestSecondaryCopiesDoNotOverfillTheFewMediumLinks(t *testing.T) {
	members := buildReferenceMembers(150)
	for index, server := range members.Servers {
		if server.LinkMbit == 500 && index%20 != 0 {
			members.Servers[index].LinkMbit = 10
		}
	}
	meanShare := float64(holderCount) / float64(len(members.Servers))
	for index, share := range measureServerShares(members, holderCount) {
		// The copies that no region covers follow the base ranking, and add less than 0.6 times the mean.
		if limit := (maxSecondaryFillFactor + 0.6) * meanShare; members.Servers[index].LinkMbit == 500 && share > limit {
			t.Errorf("server=%d: share=%.4f exceeds %.4f", index, share, limit)
		}
	}
}

func TestUpgradeMovesNoPrimaryCopy(t *testing.T) {
	members := buildReferenceMembers(150)
	before, after, regionCount := New(setFormat(members, 3), shardBits), New(members, shardBits), len(members.Regions)
	for shard := range uint32(shardCount) {
		if actual, expected := after.RankFirst(shard, regionCount), before.RankFirst(shard, regionCount); !slices.Equal(actual, expected) {
			t.Fatalf("shard=%d: primary holders=%v, expected %v", shard, actual, expected)
		}
	}
}

func TestSecondaryCopiesMoveLittleAndKeepOldOperatorsInTheWindow(t *testing.T) {
	for operatorCount, tolerance := range map[int]float64{37: 0.02, 150: 0.01} {
		t.Run(fmt.Sprint("operatorCount=", operatorCount), func(t *testing.T) { checkMovesToFormat4(t, buildReferenceMembers(operatorCount), tolerance) })
	}
}

func checkMovesToFormat4(t *testing.T, members *membership.Membership, tolerance float64) {
	// requiredCount follows from the new ranking itself, so only these limits detect a ranking that requires too much.
	maxMovedCounts := map[string]float64{"format 3": 1.5, "no regions": 3.7}
	for name, previous := range map[string]*membership.Membership{"format 3": setFormat(members, 3), "no regions": removeRegions(members)} {
		before, after := New(previous, shardBits), New(members, shardBits)
		var requiredCount float64
		for shard := range uint32(shardCount) {
			var unmatched []membership.Server
			for _, index := range after.RankFirst(shard, holderCount) {
				unmatched = append(unmatched, members.Servers[index])
			}
			for _, index := range before.RankFirst(shard, holderCount) {
				old := members.Servers[index]
				if !slices.ContainsFunc(after.Rank(shard), func(other ServerIndex) bool { return members.Servers[other].OperatorIndex == old.OperatorIndex }) {
					t.Fatalf("%s: shard=%d: the operator of server=%d left the window", name, shard, index)
				}
				isEquivalent := func(server membership.Server) bool {
					return server.Region == old.Region && server.LinkMbit == old.LinkMbit
				}
				if position := slices.IndexFunc(unmatched, isEquivalent); position >= 0 {
					unmatched = slices.Delete(unmatched, position, position+1)
				}
			}
			requiredCount += float64(len(unmatched)) / shardCount
		}
		movedCount := countMovedCopies(previous, members)
		t.Logf("%s: movedCount=%.2f requiredCount=%.2f per shard", name, movedCount, requiredCount)
		if movedCount > (1+tolerance)*requiredCount {
			t.Errorf("%s: movedCount=%.2f exceeds requiredCount=%.2f by more than tolerance=%v", name, movedCount, requiredCount, tolerance)
		}
		if movedCount > maxMovedCounts[name] {
			t.Errorf("%s: movedCount=%.2f, expected at most %.2f", name, movedCount, maxMovedCounts[name])
		}
	}
}

func TestUpgradeWithoutRegionsMovesNothing(t *testing.T) {
	members := removeRegions(buildReferenceMembers(37))
	if actual := countMovedCopies(members, setFormat(members, secondaryFormat)); actual != 0 {
		t.Errorf("movedCount=%.4f per shard, expected 0", actual)
	}
}

func TestRegionThatOvertakesAnotherMovesFewCopies(t *testing.T) {
	buildWithLargerRegion := func(firstOperatorIndex int) *membership.Membership {
		members := buildReferenceMembers(100)
		for index := range members.Servers {
			members.Servers[index].Region = members.Regions[index/100]
		}
		members.Operators[firstOperatorIndex].CapacityBytes++
		return members
	}
	if actual := countMovedCopies(buildWithLargerRegion(0), buildWithLargerRegion(99)); actual > 0.02 {
		t.Errorf("movedCount=%.3f per shard, expected at most 0.02", actual)
	}
}
