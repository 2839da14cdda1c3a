package ledger

import (
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// FindLastVoterChange returns the checkpoint of the epoch that appointed the voters of state, a
// result of [Ledger.Current]. That is epoch 0 if the voters have never changed.
func (l *Ledger) FindLastVoterChange(state *State) (certificate.Checkpoint, error) {
	var last *certificate.Transition
	end := makeEpochKey(transitionPrefix, state.Header.Epoch+1)
	err := l.database.scanBackward([]byte(transitionPrefix), end, func(_, value []byte) (bool, error) {
		transition, err := signing.Decode[certificate.Transition](value)
		last = &transition
		return false, err
	})
	if last == nil {
		return certificate.GenesisCheckpoint(l.genesis), err
	}
	return certificate.Checkpoint{Header: last.Certificate.Header, Voters: last.NextVoters}, err
}

// checkTransitionsComplete checks that chain has each epoch after baseEpoch that appointed a voter of
// members. Signatures cannot show that: a chain verifies without a change of voters and its reversal.
// An operator without a voter shows nothing, since it may have gained and lost its vote in one epoch.
func checkTransitionsComplete(chain certificate.Chain, baseEpoch uint64, members *membership.Membership) error {
	isListed := make(map[uint64]bool, len(chain.Transitions))
	for _, transition := range chain.Transitions {
		isListed[transition.Certificate.Header.Epoch] = true
	}
	for _, operator := range members.Operators {
		if operator.HasVoter() && operator.VoterEpoch > baseEpoch && !isListed[operator.VoterEpoch] {
			return fmt.Errorf("the chain omits epoch=%d, which appointed the voter of operator=%q", operator.VoterEpoch, operator.Name)
		}
	}
	return nil
}
