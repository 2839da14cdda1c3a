package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// SetWitnesses makes Keys the witnesses of the sole voter, and names [Membership.WitnessRevision].
// It requires format 4. Signers: that voter.
const SetWitnesses ChangeKind = "set-witnesses"

// MaxWitnessCount is the largest number of witnesses. There are never two, which could store different locks and both be needed.
const MaxWitnessCount = 3

// NewWitnessChange returns the change by which the sole voter of members appoints witnesses.
func NewWitnessChange(archiveID signing.Hash, voterKey signing.PrivateKey, members *Membership, epoch uint64, witnesses []signing.PublicKey) SignedChange {
	return SignedChange{Change: Change{
		Kind: SetWitnesses, LastValidEpoch: epoch + VoteClaimEpochCount, Revision: members.WitnessRevision, Keys: witnesses,
	}}.Endorse(archiveID, voterKey)
}

// CountRequiredWitnesses returns how many witnesses the voter needs to save: a majority, or 0 if it has none.
func (m *Membership) CountRequiredWitnesses() int { return (len(m.Witnesses) + 1) / 2 }

func (s signerSet) requireSoleVoter(m *Membership) error {
	if voters := m.VoterSet(); len(voters) != 1 {
		return fmt.Errorf("%w: voterCount=%d, and only a sole voter has witnesses", ErrUnauthorized, len(voters))
	}
	return s.requireKey("the voter's", m.VoterSet()[0])
}

func (m *Membership) setWitnesses(change Change) error {
	if err := advanceRevision(&m.WitnessRevision, change.Revision); err != nil {
		return err
	}
	m.Witnesses = change.Keys
	return validateWitnesses(m)
}

// validateWitnesses uses no derived index, since m is under construction.
func validateWitnesses(m *Membership) error {
	var voters []signing.PublicKey
	for _, operator := range m.Operators {
		if operator.HasVoter() {
			voters = append(voters, operator.Voter)
		}
	}
	switch count := len(m.Witnesses); {
	case count == 0:
		return nil
	case count != 1 && count != MaxWitnessCount:
		return fmt.Errorf("witnessCount=%d, expected 0, 1 or %d", count, MaxWitnessCount)
	case len(voters) != 1:
		return errors.New("only a sole voter has witnesses")
	}
	for index, key := range m.Witnesses {
		isActive := slices.ContainsFunc(m.Servers, func(server Server) bool { return server.Key == key && server.State == ServerActive })
		if !isActive || key == voters[0] || slices.Contains(m.Witnesses[:index], key) {
			return fmt.Errorf("witness %s must be an active server other than the voter, and be named once", key)
		}
	}
	return nil
}
