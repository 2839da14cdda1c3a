package gossip

import (
	"hash/maphash"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func newChooser(members *membership.Membership, index int) neighborChooser {
	return neighborChooser{members.Servers[index].Key, maphash.MakeSeed(), func(signing.PublicKey) bool { return true }}
}

func isNeverExcluded(int) bool { return false }

func TestSybilsGetAtMostOneNeighborSlot(t *testing.T) {
	oneOperator, oneSubnet := newArchive(30, 120, 700).Genesis.Members, newArchive(130, 520, 0).Genesis.Members
	for index := 30; index < len(oneSubnet.Operators); index++ {
		oneSubnet.Operators[index].Prefix = "203.0.113.0/24"
	}
	for _, members := range []*membership.Membership{oneOperator, oneSubnet} {
		for index := range 120 {
			prefixes := map[string]bool{members.Operators[members.Servers[index].OperatorIndex].Prefix: true}
			for _, key := range newChooser(members, index).choose(members, uint64(index), isNeverExcluded) {
				prefixes[members.Operators[members.FindServerOperator(key)].Prefix] = true
			}
			if len(prefixes) != neighborCount+1 {
				t.Fatalf("server %d has neighbors in %d other prefixes, expected %d", index, len(prefixes)-1, neighborCount)
			}
		}
	}
}

func TestLargeOperatorMostlyGossipsWithItself(t *testing.T) {
	members := newArchive(30, 120, 700).Genesis.Members
	neighbors, externalCount := newChooser(members, 500).choose(members, 0, isNeverExcluded), 0
	for _, key := range neighbors {
		if members.FindServerOperator(key) != 30 {
			externalCount++
		}
	}
	if len(neighbors) != neighborCount || externalCount != minExternalCount {
		t.Errorf("%d of %d neighbors are external, expected %d of %d", externalCount, len(neighbors), minExternalCount, neighborCount)
	}
}

func TestNeighborsRotateSlowly(t *testing.T) {
	members := newArchive(150, 600, 0).Genesis.Members
	chooser, previous, freshCount := newChooser(members, 0), map[signing.PublicKey]bool{}, -neighborCount
	const roundCount = 4000
	for round := uint64(0); round < roundCount; round += refreshRounds {
		current := map[signing.PublicKey]bool{}
		for _, key := range chooser.choose(members, round, isNeverExcluded) {
			current[key] = true
			if !previous[key] {
				freshCount++
			}
		}
		previous = current
	}
	if actual := roundCount / freshCount; actual < 5 || actual > 14 {
		t.Errorf("a fresh neighbor every %d rounds, expected about 8", actual)
	}
}
