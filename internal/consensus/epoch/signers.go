package epoch

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// signerSet lists the servers whose locks decide an epoch. An index names a voter, or after those a witness.
type signerSet struct {
	voters membership.VoterSet
	// signers holds the voters, and then the witnesses of a sole voter.
	signers []signing.PublicKey
	// isExcluded reports whether there is evidence against a server.
	isExcluded func(signing.PublicKey) bool
}

func newSignerSet(parent Parent, isExcluded func(signing.PublicKey) bool) signerSet {
	return signerSet{voters: parent.Voters, signers: slices.Concat(parent.Voters, parent.Witnesses), isExcluded: isExcluded}
}

func (s signerSet) getWitnesses() []signing.PublicKey { return s.signers[len(s.voters):] }

// getBlockingCount returns the fewest voters whose absence prevents a quorum. One of them is honest.
func (s signerSet) getBlockingCount() int { return len(s.voters) - s.voters.QuorumSize() + 1 }

// countSigners counts the voters, and the witnesses without evidence against them, for which isCounted is true.
func (s signerSet) countSigners(isCounted func(index int) bool) (voterCount, witnessCount int) {
	for index, key := range s.signers {
		switch {
		case !isCounted(index):
		case index < len(s.voters):
			voterCount++
		case !s.isExcluded(key):
			witnessCount++
		}
	}
	return voterCount, witnessCount
}

// hasQuorum reports whether isCounted is true for a quorum of the voters and a majority of the witnesses.
// An excluded witness is never waited for: it could block its own exclusion, and its word protects nothing.
func (s signerSet) hasQuorum(isCounted func(index int) bool) bool {
	voterCount, witnessCount := s.countSigners(isCounted)
	_, usableCount := s.countSigners(func(index int) bool { return index >= len(s.voters) })
	return voterCount >= s.voters.QuorumSize() && witnessCount >= min(len(s.getWitnesses())/2+1, usableCount)
}

// intersectsEveryQuorum reports whether isCounted is true for a member of every quorum.
func (s signerSet) intersectsEveryQuorum(isCounted func(index int) bool) bool {
	voterCount, witnessCount := s.countSigners(isCounted)
	return voterCount >= s.getBlockingCount() || 2*witnessCount > len(s.getWitnesses())
}
