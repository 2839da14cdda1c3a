package placement

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
)

const (
	shardBits   = 14
	shardCount  = 1 << shardBits
	holderCount = 7
)

type operatorShape struct {
	serverCount   int
	capacityBytes int64
	prefix        string
}

// buildMembers returns count operators of 4 servers and equal capacity, then the extra ones.
func buildMembers(count int, extra ...operatorShape) *membership.Membership {
	members := &membership.Membership{}
	for index, shape := range append(slices.Repeat([]operatorShape{{4, 1000, ""}}, count), extra...) {
		if shape.prefix == "" {
			shape.prefix = fmt.Sprint(index)
		}
		members.Operators = append(members.Operators, membership.Operator{Prefix: shape.prefix, CapacityBytes: shape.capacityBytes})
		members.Servers = append(members.Servers, slices.Repeat([]membership.Server{{OperatorIndex: index}}, shape.serverCount)...)
	}
	return members
}

// countShards returns the number of shards that each operator holds.
func countShards(members *membership.Membership) []float64 {
	counts, table := make([]float64, len(members.Operators)), New(members, shardBits)
	for shard := range uint32(shardCount) {
		for _, server := range table.RankFirst(shard, holderCount) {
			counts[members.Servers[server].OperatorIndex]++
		}
	}
	return counts
}

func TestRankingIsStableAcrossVersions(t *testing.T) {
	table := New(buildMembers(20, operatorShape{9, 3000, ""}, operatorShape{1, 1 << 50, "0"}), shardBits)
	var text strings.Builder
	for _, shard := range []uint32{0, 1, 4097, shardCount - 1} {
		fmt.Fprintln(&text, shard, table.RankAll(shard))
	}
	golden.Check(t, "testdata/rankings.txt", []byte(text.String()))
}

func TestRankingListsEachOperatorOnceAndRepeatsNoPrefixEarly(t *testing.T) {
	for _, count := range []int{0, 1, 5, 13, 40} {
		members := buildMembers(count, append(slices.Repeat([]operatorShape{{2, 1000, "shared"}}, 6), operatorShape{700, 1000, ""}, operatorShape{0, 1000, ""})...)
		table := New(members, shardBits)
		for shard := range uint32(200) {
			ranking := table.RankAll(shard)
			operators, prefixes := map[int]bool{}, map[string]bool{}
			for rank, server := range ranking {
				operator := members.Servers[server].OperatorIndex
				operators[operator], prefixes[members.Operators[operator].Prefix] = true, true
				if rank < table.PrefixCount() && len(prefixes) != rank+1 {
					t.Fatalf("count=%d shard=%d: rank=%d repeats a prefix", count, shard, rank)
				}
			}
			if len(operators) != count+7 || len(ranking) != count+7 || !slices.Equal(table.Rank(shard), ranking[:min(len(ranking), CachedRankCount)]) {
				t.Fatalf("count=%d shard=%d: Rank=%v RankAll=%v", count, shard, table.Rank(shard), ranking)
			}
		}
	}
}

func TestShareFollowsCappedCapacityAndNothingElse(t *testing.T) {
	for name, test := range map[string]struct {
		extra    []operatorShape
		expected float64
	}{
		"700 servers":                 {[]operatorShape{{700, 1000, ""}}, 1},
		"half the capacity":           {[]operatorShape{{4, 500, ""}}, 0.5},
		"three times the capacity":    {[]operatorShape{{4, 3000, ""}}, 3},
		"a million times":             {[]operatorShape{{700, 1e9, ""}}, weightCapFactor},
		"100 operators on one subnet": {slices.Repeat([]operatorShape{{4, 1e9, "shared"}}, 100), 3.7}, // One copy per shard at most.
	} {
		var ordinary, extra float64
		for index, count := range countShards(buildMembers(150, test.extra...)) {
			if index < 150 {
				ordinary += count / 150
			} else {
				extra += count
			}
		}
		t.Logf("%s: %.2f times the share of an ordinary operator", name, extra/ordinary)
		if math.Abs(extra/ordinary/test.expected-1) > 0.12 {
			t.Errorf("%s: relative share = %.2f, expected %.2f", name, extra/ordinary, test.expected)
		}
	}
}

func TestAdmittingAnOperatorMovesShardsOnlyToIt(t *testing.T) {
	before, after := New(buildMembers(150), shardBits), New(buildMembers(151), shardBits)
	for shard := range uint32(shardCount) {
		for _, server := range after.RankFirst(shard, holderCount) {
			if server < 600 && !slices.Contains(before.RankFirst(shard, holderCount), server) {
				t.Fatalf("shard=%d moved to the existing server=%d", shard, server)
			}
		}
	}
}

func BenchmarkRankEveryShard(b *testing.B) {
	for _, members := range []*membership.Membership{buildMembers(150), buildMembers(500), buildReferenceMembers(150)} {
		b.Run(fmt.Sprintf("operators=%d/regions=%d", len(members.Operators), len(members.Regions)), func(b *testing.B) {
			for b.Loop() {
				latestTable.Store(nil)
				countShards(members)
			}
		})
	}
}

func TestCachedRankingsFollowEveryChangeOfMembership(t *testing.T) {
	const smallShardBits = 8
	for name, test := range map[string]struct {
		edit          func(*membership.Membership)
		isCacheShared bool
	}{
		"publisher":    {func(m *membership.Membership) { m.Publishers = []membership.Publisher{{}} }, true},
		"exclusion":    {func(m *membership.Membership) { m.Servers[5].State = membership.ServerExcluded }, false},
		"added server": {func(m *membership.Membership) { m.Servers = append(m.Servers, membership.Server{OperatorIndex: 9}) }, false},
		"capacity":     {func(m *membership.Membership) { m.Servers[5].CapacityBytes = 1 }, false},
		"link":         {func(m *membership.Membership) { m.Servers[0].LinkMbit = 50 }, false},
		"region":       {func(m *membership.Membership) { m.Servers[0].Region = "oc" }, false},
	} {
		previous := New(buildReferenceMembers(60), smallShardBits)
		for shard := range uint32(1 << smallShardBits) {
			previous.Rank(shard)
			previous.RankFirst(shard, 2*CachedRankCount)
		}
		members := buildReferenceMembers(60)
		test.edit(members)
		table := New(members, smallShardBits)
		if actual := table.short.blocks[0].Load() != nil; actual != test.isCacheShared {
			t.Errorf("%s: isCacheShared=%t, expected %t", name, actual, test.isCacheShared)
		}
		for shard := range uint32(1 << smallShardBits) {
			computed := table.RankAll(shard)
			for _, count := range []int{CachedRankCount, 2 * CachedRankCount} {
				if actual := table.RankFirst(shard, count); !slices.Equal(actual, computed[:count]) {
					t.Fatalf("%s: shard=%d has ranking %v, expected %v", name, shard, actual, computed[:count])
				}
			}
		}
	}
}

func TestServersOfOneOperatorShareByCapacity(t *testing.T) {
	members := buildMembers(7)
	for index, capacityBytes := range []int64{50, 100, 600, 0} { // An unknown capacity counts as 1000/4.
		members.Servers[index].CapacityBytes = capacityBytes
	}
	shares := measureServerShares(members, holderCount)
	for index, expected := range []float64{0.05, 0.1, 0.6, 0.25} {
		if math.Abs(shares[index]-expected) > 0.01 {
			t.Errorf("server=%d: share=%.3f, expected %.3f", index, shares[index], expected)
		}
	}
}
