package placement

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
)

const referenceFastMbit = 2000

// buildReferenceMembers returns operatorCount operators of 4 servers with the regions and links
// of the reference network. Server 0 is fast.
func buildReferenceMembers(operatorCount int) *membership.Membership {
	members, random := buildMembers(operatorCount), rand.New(rand.NewPCG(1, uint64(operatorCount)))
	members.Format, members.Regions = secondaryFormat, []string{"eu", "us", "asia", "oc"}
	links := []int{referenceFastMbit, 500, 50, 500, 50, referenceFastMbit, 500, 50, 500, 500}
	start := 0
	for regionIndex, cumulativePercent := range []int{40, 73, 93, 100} {
		end := 4 * ((operatorCount*cumulativePercent + 50) / 100)
		servers := members.Servers[start:end]
		order := random.Perm(len(servers))
		order[slices.Index(order, 0)], order[0] = order[0], 0
		for position, index := range order {
			servers[index].Region, servers[index].LinkMbit = members.Regions[regionIndex], links[position%len(links)]
		}
		start = end
	}
	return members
}

// removeRegions returns a copy of members with no region list.
func removeRegions(members *membership.Membership) *membership.Membership {
	return &membership.Membership{Operators: members.Operators, Servers: members.Servers}
}

// measureServerShares returns the fraction of shards for which each server is among the first rankCount.
func measureServerShares(members *membership.Membership, rankCount int) []float64 {
	shares, table := make([]float64, len(members.Servers)), New(members, shardBits)
	for shard := range uint32(shardCount) {
		for _, server := range table.RankFirst(shard, rankCount) {
			shares[server] += 1.0 / shardCount
		}
	}
	return shares
}

// measureCoverage returns the fraction of shards that have a holder in region with at least linkMbit.
func measureCoverage(members *membership.Membership, region string, linkMbit int) (coverage float64) {
	table := New(members, shardBits)
	isMatch := func(index ServerIndex) bool {
		return members.Servers[index].Region == region && members.Servers[index].LinkMbit >= linkMbit
	}
	for shard := range uint32(shardCount) {
		if slices.ContainsFunc(table.RankFirst(shard, holderCount), isMatch) {
			coverage += 1.0 / shardCount
		}
	}
	return coverage
}

func TestEveryRegionHasAFastCopyOfEveryShard(t *testing.T) {
	for _, operatorCount := range []int{15, 37, 150} {
		members := buildReferenceMembers(operatorCount)
		for _, region := range members.Regions {
			if actual := measureCoverage(members, region, referenceFastMbit); actual != 1 {
				t.Errorf("operatorCount=%d region=%s: coverage=%.3f, expected 1", operatorCount, region, actual)
			}
		}
	}
}

func TestFastServersOfARegionHaveEqualShares(t *testing.T) {
	members := buildReferenceMembers(37)
	shares := map[string][]float64{}
	for index, share := range measureServerShares(members, len(members.Regions)) {
		if server := members.Servers[index]; server.LinkMbit == referenceFastMbit {
			shares[server.Region] = append(shares[server.Region], share)
		}
	}
	for _, region := range members.Regions {
		if slices.Max(shares[region]) > 1.15*slices.Min(shares[region]) {
			t.Errorf("region=%s: shares=%.3f, expected them within 15%%", region, shares[region])
		}
	}
}

func TestSmallRegionUsesItsBestServersWithinTheCap(t *testing.T) {
	const operatorLimit = (weightCapFactor*holderCount - 3) / 37.0
	for name, test := range map[string]struct {
		links              [3]int // Of the first server of each operator. The others have 10 Mbit/s.
		firstCapacityBytes int64
		expected           [3]float64
	}{
		"no fast server":    {[3]int{500, 500, 50}, 0, [3]float64{0.5, 0.5, 0}},
		"only slow servers": {[3]int{50, 50, 50}, 0, [3]float64{0.333, 0.333, 0.333}},
		"one fast server":   {[3]int{2000, 500, 50}, 0, [3]float64{operatorLimit, 1 - operatorLimit, 0}},
		"inflated rate":     {[3]int{membership.MaxLinkMbit, 1000, 50}, 0, [3]float64{0.5, 0.5, 0}},
		"small fast disk":   {[3]int{2000, 500, 500}, 10, [3]float64{0.03, 0.485, 0.485}},
	} {
		members := buildReferenceMembers(37)
		first := len(members.Servers) - 12
		for index := range 12 {
			members.Servers[first+index].LinkMbit = 10
		}
		for index, linkMbit := range test.links {
			members.Servers[first+4*index].LinkMbit = linkMbit
		}
		members.Servers[first].CapacityBytes = test.firstCapacityBytes
		shares := measureServerShares(members, len(members.Regions))
		for index, expected := range test.expected {
			if actual := shares[first+4*index]; math.Abs(actual-expected) > 0.015 {
				t.Errorf("%s: operator=%d has share=%.3f, expected %.3f", name, index, actual, expected)
			}
		}
	}
}

func TestFalseRegionsAndRatesStayWithinTheCap(t *testing.T) {
	for _, regions := range [][]string{{"oc"}, {"empty"}, {"eu", "us", "asia", "oc", "empty"}} {
		for _, capacityBytes := range []int64{1000, 1e12} {
			for _, operatorCount := range []int{1, 100} {
				members := buildReferenceMembers(150)
				members.Regions = append(members.Regions, "empty")
				addSybils(members, operatorCount, capacityBytes, regions)
				var actual float64
				for _, share := range measureServerShares(members, holderCount)[600:] {
					actual += share
				}
				if limit := weightCapFactor * holderCount / 150.0; actual > 1.02*limit {
					t.Errorf("regions=%v capacityBytes=%d operatorCount=%d: share=%.3f exceeds %.3f", regions, capacityBytes, operatorCount, actual, limit)
				}
			}
		}
	}
}

// addSybils adds 700 servers that claim the highest rate, under operatorCount operators of one prefix.
func addSybils(members *membership.Membership, operatorCount int, capacityBytes int64, regions []string) {
	for index := range 700 {
		members.Servers = append(members.Servers, membership.Server{
			OperatorIndex: len(members.Operators) + index*operatorCount/700, Region: regions[index%len(regions)], LinkMbit: membership.MaxLinkMbit,
		})
	}
	for range operatorCount {
		members.Operators = append(members.Operators, membership.Operator{Prefix: "sybil", CapacityBytes: capacityBytes})
	}
}

func buildRandomMembers(seed uint64, format int) *membership.Membership {
	random := rand.New(rand.NewPCG(seed, 0))
	members := buildMembers(1 + random.IntN(30))
	for index := range 1 + random.IntN(9) {
		members.Regions = append(members.Regions, fmt.Sprint("region-", index))
	}
	for index := range members.Operators {
		members.Operators[index] = membership.Operator{Prefix: fmt.Sprint(random.IntN(20)), CapacityBytes: 1 << random.IntN(63)}
	}
	for index := range members.Servers {
		server := &members.Servers[index]
		server.Region = members.Regions[random.IntN(len(members.Regions))]
		server.LinkMbit, server.CapacityBytes = random.IntN(1500), random.Int64N(1<<random.IntN(63))
	}
	members.Format = format
	return members
}

func TestRegionalRankingsAreStableAcrossVersions(t *testing.T) {
	var text strings.Builder
	for _, format := range []int{3, 4} {
		digest := sha256.New()
		for seed := range uint64(200) {
			table := New(buildRandomMembers(seed, format), 5)
			for shard := range uint32(32) {
				_, _ = fmt.Fprintln(digest, table.RankAll(shard)) // A hash returns no error.
			}
		}
		members := buildReferenceMembers(150)
		members.Format = format
		for shard, table := uint32(0), New(members, shardBits); shard < shardCount; shard++ {
			_, _ = fmt.Fprintln(digest, table.Rank(shard)) // As above.
		}
		fmt.Fprintf(&text, "format=%d %x\n", format, digest.Sum(nil))
	}
	golden.Check(t, "testdata/regional-rankings.txt", []byte(text.String()))
}

func TestRandomRegionalRankingsHaveDistinctOperatorsAndPrefixes(t *testing.T) {
	for seed := range uint64(200) {
		members := buildRandomMembers(seed, secondaryFormat-int(seed%2))
		table := New(members, 5)
		for shard := range uint32(32) {
			ranking := table.appendRanking(nil, shard, len(members.Operators))
			operators, prefixes := map[int]bool{}, map[string]bool{}
			for rank, server := range ranking {
				operator := members.Servers[server].OperatorIndex
				operators[operator] = true
				if rank < table.PrefixCount() {
					prefixes[members.Operators[operator].Prefix] = true
				}
			}
			cached := table.Rank(shard)
			if len(ranking) != len(members.Operators) || len(operators) != len(ranking) || len(prefixes) != table.PrefixCount() || !slices.Equal(cached, ranking[:len(cached)]) {
				t.Fatalf("seed=%d shard=%d: ranking=%v cached=%v", seed, shard, ranking, cached)
			}
		}
	}
}

func TestAdoptingRegionsMovesLittleAndKeepsOldOperatorsInTheWindow(t *testing.T) {
	for _, operatorCount := range []int{37, 150} {
		members := setFormat(buildReferenceMembers(operatorCount), 3)
		var requiredCount, movedCount float64
		for _, region := range members.Regions {
			requiredCount += 1 - measureCoverage(removeRegions(members), region, referenceFastMbit)
		}
		before, after := New(removeRegions(members), shardBits), New(members, shardBits)
		for shard := range uint32(shardCount) {
			for _, old := range before.RankFirst(shard, holderCount) {
				if !slices.Contains(after.RankFirst(shard, holderCount), old) {
					movedCount += 1.0 / shardCount
				}
				isSibling := func(index ServerIndex) bool {
					return members.Servers[index].OperatorIndex == members.Servers[old].OperatorIndex
				}
				if !slices.ContainsFunc(after.Rank(shard), isSibling) {
					t.Fatalf("operatorCount=%d shard=%d: the operator of server=%d left the window", operatorCount, shard, old)
				}
			}
		}
		t.Logf("operatorCount=%d: movedCount=%.2f requiredCount=%.2f per shard", operatorCount, movedCount, requiredCount)
		if movedCount > 1.01*requiredCount {
			t.Errorf("operatorCount=%d: movedCount=%.2f exceeds requiredCount=%.2f by more than 1%%", operatorCount, movedCount, requiredCount)
		}
	}
}
