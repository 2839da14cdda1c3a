package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// RecoveryAuthority holds the keys that may sign a recovery of one membership.
type RecoveryAuthority struct {
	Admins         []signing.PublicKey `cbor:"1,keyasint"`
	AdminThreshold int                 `cbor:"2,keyasint"`
	Voters         VoterSet            `cbor:"3,keyasint"`
	// OperatorKeys has the key of each voter's operator, which may sign in its place.
	OperatorKeys []signing.PublicKey `cbor:"4,keyasint"`
}

// NewRecoveryAuthority returns the authority of m.
func NewRecoveryAuthority(m *Membership) RecoveryAuthority {
	authority := RecoveryAuthority{Admins: m.Admins, AdminThreshold: m.AdminThreshold, Voters: m.VoterSet()}
	for _, operator := range m.Operators {
		if operator.HasVoter() {
			authority.OperatorKeys = append(authority.OperatorKeys, operator.Key)
		}
	}
	return authority
}

// Hash returns the value that a header certifies.
func (a RecoveryAuthority) Hash() signing.Hash { return signing.HashValue("recovery-authority/1", a) }

// HasKey reports whether a signature of key counts.
func (a RecoveryAuthority) HasKey(key signing.PublicKey) bool {
	return slices.Contains(a.Admins, key) || slices.Contains(a.Voters, key) || slices.Contains(a.OperatorKeys, key)
}

// CheckSigners returns an error that wraps [ErrUnauthorized] unless signers has the admin threshold and a quorum of operators.
func (a RecoveryAuthority) CheckSigners(signers map[signing.PublicKey]bool) error {
	keys := slices.Clone(a.Voters)
	for index, key := range a.OperatorKeys[:min(len(a.OperatorKeys), len(keys))] {
		if signers[key] {
			keys[index] = key
		}
	}
	return errors.Join(
		signerSet(signers).requireThreshold("admin", a.Admins, a.AdminThreshold),
		signerSet(signers).requireThreshold("voter or operator", keys, a.Voters.QuorumSize()),
	)
}

// Recover returns the membership of firstEpoch, which a recovery derives from base, that of baseEpoch.
// It has the latest format. The vote of a removed server passes to its operator's first standby, if there is one.
func Recover(base *Membership, baseEpoch, firstEpoch uint64, removedServers []signing.PublicKey) (*Membership, error) {
	next := base.clone()
	if !next.HasFormat(4) {
		next.AdminRevision++
		if err := next.upgradeFormat(4); err != nil {
			return nil, err
		}
	}
	for _, key := range removedServers {
		index, ok := base.FindServer(key)
		if !ok || next.Servers[index].State != ServerActive {
			return nil, fmt.Errorf("server %s must be active in epoch=%d, and be listed once", key, baseEpoch)
		}
		next.Servers[index].State = ServerRemoved
		next.Operators[next.Servers[index].OperatorIndex].removeCandidate(key)
	}
	for index, previous := range base.Operators {
		operator := &next.Operators[index]
		if operator.Voter == previous.Voter {
			continue
		}
		if len(operator.VoterCandidates) > 0 {
			operator.Voter = operator.VoterCandidates[0]
		}
		serverIndex, _ := base.FindServer(previous.Voter)
		operator.VoterEpoch, next.Servers[serverIndex].VoteEndedEpoch = firstEpoch, firstEpoch
	}
	if !slices.ContainsFunc(next.Operators, Operator.HasVoter) {
		return nil, errors.New("the archive would have no voter; keep one voter or one of its standbys")
	}
	// Every chain across a recovery lists it as a transition.
	next.VoterChangeCount, next.FirstCountedEpoch = next.VoterChangeCount+1, cmp.Or(next.FirstCountedEpoch, firstEpoch)
	next.BaseEpochs = append(slices.Clip(base.BaseEpochs), baseEpoch)
	next.Witnesses = nil // They may be lost, and the voter appoints those that run.
	return next, nil
}
