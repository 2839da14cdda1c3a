package ledger

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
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
