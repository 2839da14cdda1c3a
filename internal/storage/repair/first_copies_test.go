package repair

import (
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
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
