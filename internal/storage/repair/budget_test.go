package repair

import (
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// Each of 9 servers has a budget of budgetPercent of what it stores.
func TestOwnCopiesFitInTheirBudgetsTogether(t *testing.T) {
	const shardBytes = 1000
	genesis := membershiptest.New(9, 9).Genesis
	policy := genesis.Policy
	policy.ShardBits = 10
	table := placement.New(genesis.Members, policy.ShardBits)
	for budgetPercent, expectedSafeCount := range map[int64]int{50: 1024, 25: 1024, 17: 1024, 8: 0} {
		ownCounts := make([]int, policy.ShardCount())
		for index, server := range genesis.Members.Servers {
			budget := Budget{Server: server.Key}
			for shard := range uint32(policy.ShardCount()) {
				if slices.Contains(table.RankFirst(shard, policy.HolderCount), placement.ServerIndex(index)) {
					budget.Claimed, budget.RemainingBytes = budget.Claimed.With(shard), budget.RemainingBytes+shardBytes*budgetPercent/100
				}
			}
			covered := budget.Claimed.Without(budget.ListUncovered(policy, genesis.Members, func(uint32) ShardSummary { return ShardSummary{ByteCount: shardBytes} })...)
			if shareBytes := int64(covered.Len() * shardBytes / policy.RepairThreshold); shareBytes > budget.RemainingBytes {
				t.Errorf("budgetPercent=%d: shareBytes=%d exceeds remainingBytes=%d", budgetPercent, shareBytes, budget.RemainingBytes)
			}
			for shard := range covered.All() {
				ownCounts[shard]++
			}
		}
		if safeCount := len(slices.DeleteFunc(ownCounts, func(count int) bool { return count < policy.RepairThreshold })); safeCount != expectedSafeCount {
			t.Errorf("budgetPercent=%d: safeCount=%d, expected %d", budgetPercent, safeCount, expectedSafeCount)
		}
	}
}
