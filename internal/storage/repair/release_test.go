package repair

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func (s *scenario) requireReleasable(t *testing.T, rank int, expected bool) {
	t.Helper()
	s.requireServerReleasable(t, s.ranked[rank], expected)
}

func (s *scenario) requireServerReleasable(t *testing.T, server *audit.ServerStatus, expected bool) {
	t.Helper()
	isRetracted := s.planners[server.Index].SelectReleasable(s.getInput(), attestation.NewShardSet(testShard)).Contains(testShard)
	isDeletable := NewChecker(s.policy, s.getInput().Snapshot, server.Key).IsReleasable(testFile, 1)
	if isRetracted != expected || isDeletable != expected {
		t.Fatalf("isRetracted=%v isDeletable=%v, expected %v", isRetracted, isDeletable, expected)
	}
}

func (s *scenario) setFlags(flags attestation.ShardFlags, ranks ...int) {
	for _, rank := range ranks {
		s.ranked[rank].ShardFlags = flags
	}
}

func (s *scenario) requireOwnCopies(t *testing.T, expected ...int) {
	t.Helper()
	s.advance(0)
	s.requireRanks(t, "link-replacing", func(plan Plan) bool { return plan.OwnCopies.Contains(testShard) }, expected)
}

var linkedFlags = attestation.ShardFlags{Linked: attestation.NewShardSet(testShard)}

func TestAdoptedLinksJustifyNoEviction(t *testing.T) {
	s := newScenario(20, 20)
	s.hold(7)
	s.setFlags(linkedFlags, 0, 1, 2)
	s.requireReleasable(t, 7, true)
	s.setFlags(linkedFlags, 3)
	s.requireReleasable(t, 7, false)
}

func TestAdoptersMakeTheCopiesThatADrainNeeds(t *testing.T) {
	s := newScenario(20, 20)
	s.hold(7)
	s.setFlags(linkedFlags, 1, 2, 3, 4, 5, 7)
	s.requireOwnCopies(t, 1, 2)
	s.ranked[0].Draining = true
	s.requireOwnCopies(t, 1, 2, 3)
	for rank := 1; rank <= 4; rank++ {
		if actual := NewChecker(s.policy, s.getInput().Snapshot, s.ranked[0].Key).IsHeldElsewhere(testFile, 1); actual != (rank == 4) {
			t.Errorf("IsHeldElsewhere = %v with ownCopyCount=%d", actual, rank)
		}
		s.setFlags(attestation.ShardFlags{}, rank)
	}
}

func TestOversizedFileMovesOnToServersWithSpace(t *testing.T) {
	s := newScenario(20, 20)
	s.hold(7)
	for _, rank := range []int{0, 1, 2, 7} {
		s.setFlags(attestation.ShardFlags{Oversized: attestation.NewShardSet(testShard)}, rank)
		s.ranked[rank].Claimed.Missing = []content.ID{testFile}
		s.ranked[rank].Audited = s.ranked[rank].Claimed
	}
	s.advance(0)
	s.requireRepairers(t, 0, 1, 2, 7, 8)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
}

func TestCopiesFromAnEarlierRankingCountUntilTheNewOnesAreAudited(t *testing.T) {
	s := newScenario(20, 40)
	var sibling *audit.ServerStatus
	for _, ranked := range s.ranked[:7] {
		sibling = s.servers[slices.IndexFunc(s.servers, func(server *audit.ServerStatus) bool {
			return server != ranked && server.OperatorIndex == ranked.OperatorIndex
		})]
		sibling.Claimed, sibling.Audited = ranked.Claimed, ranked.Audited
		ranked.Claimed, ranked.Audited = attestation.Inventory{}, attestation.Inventory{}
	}
	s.advance(2 * time.Minute)
	s.requireRepairers(t)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6)
	if health := s.planners[0].MeasureHealth(s.getInput()); health.FileCountByHolders[7] != 100 {
		t.Errorf("health = %+v, expected 7 holders", health)
	}
	s.claim(0, 1, 2, 3, 4, 5, 6)
	s.requireServerReleasable(t, sibling, false)
	s.hold(0, 1, 2, 3, 4, 5, 6)
	s.requireServerReleasable(t, sibling, true)
}

func TestOverloadStartsOnlyTheRepairsThatArePromised(t *testing.T) {
	runOverloaded := func(duration time.Duration, ranks ...int) *scenario {
		s := newScenario(20, 20)
		s.fail(ranks...)
		for range duration / (10 * time.Second) {
			for _, rank := range ranks {
				s.ranked[rank].Cause, s.ranked[rank].AttestedAt = audit.CauseOpenChallenge, s.now
			}
			s.advance(10 * time.Second)
		}
		return s
	}
	runOverloaded(5*time.Minute, 0, 1, 2).requireRepairers(t)
	runOverloaded(6*time.Minute, 0, 1, 2).requireRepairers(t, 7)
	runOverloaded(10*time.Second, 0, 1, 2, 3).requireRepairers(t, 7, 8)
}

func TestMergeCopiesReturnsOnlyTheIntactObject(t *testing.T) {
	expected := bytes.Repeat([]byte("mirror"), 10_000)
	damage := func(offsets ...int) []byte {
		data := bytes.Clone(expected)
		for _, offset := range offsets {
			data[offset] ^= 1
		}
		return data
	}
	for name, test := range map[string]struct {
		copies   [][]byte
		isIntact bool
	}{
		"no majority":                         {[][]byte{damage(0, 5000), damage(2000, 59_999)}, true},
		"one invented copy":                   {[][]byte{damage(0), make([]byte, len(expected)), damage(2000)}, true},
		"late damage beside an invented copy": {[][]byte{damage(50_000), make([]byte, len(expected)), damage(59_999)}, true},
		"common damage":                       {[][]byte{damage(0), damage(0, 2000)}, false},
	} {
		actual, isIntact := MergeCopies(content.DescribeBytes(expected), test.copies)
		if isIntact != test.isIntact || isIntact != bytes.Equal(actual, expected) {
			t.Errorf("%s: isIntact=%v byteCount=%d, expected isIntact=%v", name, isIntact, len(actual), test.isIntact)
		}
	}
}

func TestServerThatIsLowOnSpaceMakesOnlyRequiredCopies(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(0, 1, 2, 3)
	input := s.getInput()
	input.AvailableBytes, input.HeadroomBytes = s.summary.ByteCount, 1
	for rank, expected := range map[int]bool{7: true, 8: false} { // The fourth and the fifth copy.
		if actual := s.planners[s.ranked[rank].Index].Plan(input).Assigned.Contains(testShard); actual != expected {
			t.Errorf("rank=%d: isAssigned=%v, expected %v", rank, actual, expected)
		}
	}
}
