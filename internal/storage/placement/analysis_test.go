package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// The benchmarks in this file report properties of placement, not times. Run them with -benchtime 1x.

// analyzeVariants runs analyze on members without its regions, without secondary copies, and as it is.
func analyzeVariants(b *testing.B, name string, members *membership.Membership, analyze func(*testing.B, *membership.Membership)) {
	b.Run(name+"/no-regions", func(b *testing.B) { analyze(b, removeRegions(members)) })
	b.Run(name+"/format-3", func(b *testing.B) { analyze(b, setFormat(members, 3)) })
	b.Run(name+"/regions", func(b *testing.B) { analyze(b, members) })
}

// measureHolderCounts returns the fraction of shards with each number of holders that match.
func measureHolderCounts(members *membership.Membership, isMatch func(membership.Server) bool) (fractions [holderCount + 1]float64) {
	table := New(members, shardBits)
	for shard := range uint32(shardCount) {
		matchCount := 0
		for _, index := range table.RankFirst(shard, holderCount) {
			if isMatch(members.Servers[index]) {
				matchCount++
			}
		}
		fractions[matchCount] += 1.0 / shardCount
	}
	return fractions
}

func BenchmarkAnalyzeBalance(b *testing.B) {
	for _, operatorCount := range []int{37, 150} {
		analyzeVariants(b, fmt.Sprint("operators=", operatorCount), buildReferenceMembers(operatorCount), func(b *testing.B, members *membership.Membership) {
			totals, counts := map[string]float64{}, map[string]float64{}
			for index, share := range measureServerShares(members, holderCount) {
				class := fmt.Sprint(members.Servers[index].Region, "-", members.Servers[index].LinkMbit)
				totals[class] += share * float64(len(members.Servers)) / holderCount
				counts[class]++
			}
			for class, total := range totals {
				b.ReportMetric(total/counts[class], class+"/mean")
			}
		})
	}
}

func BenchmarkAnalyzeRandomLoss(b *testing.B) {
	const trialCount = 2000
	for _, lostCount := range []int{15, 30, 45} {
		analyzeVariants(b, fmt.Sprint("lost-operators=", lostCount), buildReferenceMembers(150), func(b *testing.B, members *membership.Membership) {
			random := rand.New(rand.NewPCG(1, 0))
			var lostShardCount, lossTrialCount, belowFourFraction float64
			for range trialCount {
				order := random.Perm(len(members.Operators))
				survivors := measureHolderCounts(members, func(server membership.Server) bool { return order[server.OperatorIndex] >= lostCount })
				lostShardCount += survivors[0] * shardCount
				belowFourFraction += survivors[0] + survivors[1] + survivors[2] + survivors[3]
				if survivors[0] > 0 {
					lossTrialCount++
				}
			}
			b.ReportMetric(lostShardCount/trialCount, "lost-shards")
			b.ReportMetric(100*lossTrialCount/trialCount, "%any-loss")
			b.ReportMetric(100*belowFourFraction/trialCount, "%below-4")
		})
	}
}

// computeUnusableShardCount returns the expected number of shards without a usable one among their first copyCount
// holders, while half of the fast servers, and 15% of all servers, are unusable.
func computeUnusableShardCount(members *membership.Membership, copyCount int) (unusableCount float64) {
	table := New(members, shardBits)
	for shard := range uint32(shardCount) {
		probability := 1.0
		for _, index := range table.RankFirst(shard, copyCount) {
			if members.Servers[index].LinkMbit == referenceFastMbit {
				probability *= 1 - 0.5*0.85
			} else {
				probability *= 0.15
			}
		}
		unusableCount += probability
	}
	return unusableCount
}

func BenchmarkAnalyzeLossOfFastest(b *testing.B) {
	analyzeVariants(b, "operators=150", buildReferenceMembers(150), func(b *testing.B, members *membership.Membership) {
		for copyCount := holderCount; copyCount <= holderCount+2; copyCount++ {
			b.ReportMetric(computeUnusableShardCount(members, copyCount), fmt.Sprint("unusable-shards-of-", copyCount))
		}
	})
}

func BenchmarkAnalyzeCapture(b *testing.B) {
	analyzeGroup := func(name string, members *membership.Membership, isInGroup func(membership.Server) bool) {
		analyzeVariants(b, name, members, func(b *testing.B, members *membership.Membership) {
			fractions := measureHolderCounts(members, isInGroup)
			var copyCount float64
			for count, fraction := range fractions {
				copyCount += float64(count) * fraction
			}
			b.ReportMetric(100*copyCount/holderCount, "%copies")
			b.ReportMetric(100*(fractions[4]+fractions[5]+fractions[6]+fractions[7]), "%4-or-more")
			b.ReportMetric(fractions[holderCount]*shardCount, "whole-shards")
		})
	}
	analyzeGroup("eu", buildReferenceMembers(150), func(server membership.Server) bool { return server.Region == "eu" })
	analyzeGroup("fast", buildReferenceMembers(150), func(server membership.Server) bool { return server.LinkMbit == referenceFastMbit })
	isTenth := func(server membership.Server) bool { return server.OperatorIndex%10 == 0 }
	analyzeGroup("tenth", buildReferenceMembers(150), isTenth)
	for _, capacityBytes := range []int64{1000, 1e12} {
		members := buildReferenceMembers(150)
		addSybils(members, 1, capacityBytes, []string{"oc"})
		analyzeGroup(fmt.Sprint("sybils/capacity=", capacityBytes), members, func(server membership.Server) bool { return server.OperatorIndex == 150 })

		members = buildReferenceMembers(150)
		for index, server := range members.Servers {
			if isTenth(server) {
				members.Operators[server.OperatorIndex].CapacityBytes = capacityBytes
				members.Servers[index].Region = members.Regions[server.OperatorIndex/10%len(members.Regions)]
				members.Servers[index].LinkMbit = membership.MaxLinkMbit
			}
		}
		analyzeGroup(fmt.Sprint("false-tenth/capacity=", capacityBytes), members, isTenth)
	}
}
