package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

func TestFirstCopyFallsToOneAdopter(t *testing.T) {
	s := newScenario(5, 5)
	requirePlans := func(first, uncopied []int) {
		t.Helper()
		s.advance(0)
		s.requireRanks(t, "first", func(plan Plan) bool { return slices.Contains(plan.FirstCopies, testShard) }, first)
		s.requireRanks(t, "reserving", func(plan Plan) bool { return plan.Uncopied.Contains(testShard) }, uncopied)
	}
	// Rank 0 has no links in any shard, so its copy does not count.
	s.setFlags(linkedFlags, 1, 2, 3, 4)
	requirePlans([]int{1}, []int{1, 2, 3})

	s.setFlags(attestation.ShardFlags{Linked: attestation.NewShardSet(testShard + 1)}, 1)
	requirePlans(nil, nil)

	s.setFlags(linkedFlags, 0, 2, 3, 4)
	requirePlans(nil, nil)
	s.requireRanks(t, "urgent", func(plan Plan) bool { return plan.UrgentOwnCopies.Contains(testShard) }, nil)

	s.setFlags(refusingFlags, 0)
	s.setFlags(linkedFlags, 1)
	requirePlans([]int{0, 1}, []int{0, 1, 2, 3, 4})
}

func TestFirstCopiesFollowTheRankAtFormat1(t *testing.T) {
	s := newStartingScenario(membershiptest.NewFormat1(4, 4).Genesis.Members)
	s.advance(2 * time.Minute)
	otherRanking := placement.New(s.members, s.policy.ShardBits).RankAll(1)
	var reversedCount int
	for rank, server := range s.ranked[:3] { // Among 4 operators, the 3 best-ranked keep own copies.
		expected := []uint32{testShard, 1}
		if slices.Index(otherRanking, placement.ServerIndex(server.Index)) < rank {
			slices.Reverse(expected)
			reversedCount++
		}
		if plan := s.plans[server.Index]; !slices.Equal(plan.FirstCopies, expected) || !plan.Uncopied.IsEmpty() {
			t.Errorf("rank=%d has FirstCopies=%v and uncopiedCount=%d, expected %v and 0", rank, plan.FirstCopies, plan.Uncopied.Len(), expected)
		}
	}
	if reversedCount == 0 {
		t.Fatal("both shards have the same ranking")
	}
}
