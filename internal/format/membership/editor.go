package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Errors that callers of [Editor] branch on.
var (
	// ErrVoterChangeLimit marks a valid change that must wait for a later epoch.
	ErrVoterChangeLimit = errors.New("an epoch changes at most one voter in ten")
	// ErrExpired marks a change whose last valid epoch has passed.
	ErrExpired = errors.New("the change has expired")
	// ErrNoEffect marks an exclusion or a suspension that the membership already holds.
	ErrNoEffect = errors.New("already in effect")
)

// Editor derives the membership of one epoch from that of its parent. A method that
// returns an error changes nothing.
type Editor struct {
	archiveID       signing.Hash
	epoch           uint64
	parent, current *Membership
}

// NewEditor starts the membership of epoch from parent, which it never modifies.
func NewEditor(archiveID signing.Hash, epoch uint64, parent *Membership) *Editor {
	return &Editor{archiveID: archiveID, epoch: epoch, parent: parent, current: parent}
}

// Result returns the edited membership: the parent itself if nothing was applied.
func (e *Editor) Result() *Membership { return e.current }

// Apply verifies the signatures of signed against the parent membership and applies it.
func (e *Editor) Apply(signed SignedChange) error {
	change := signed.Change
	signers, err := verifyEndorsements(e.archiveID, signed)
	if err == nil {
		err = e.apply(change, func(operator Operator) (authority, error) { return signers.findAuthority(e.parent, change, operator) })
	}
	if err != nil {
		return fmt.Errorf("%.40s (%.200s): %w", change.Kind, change.Subject(), err)
	}
	return nil
}

// Preview applies change without checking any signature, to show its effect before it is signed.
func (e *Editor) Preview(change Change) error {
	return e.apply(change, func(Operator) (authority, error) {
		if change.isGovernable() {
			return governanceAuthority, nil
		}
		return operatorAuthority, nil
	})
}

func (e *Editor) apply(change Change, authorize func(Operator) (authority, error)) error {
	if change.LastValidEpoch < e.epoch {
		return fmt.Errorf("lastValidEpoch=%d is before epoch=%d: %w", change.LastValidEpoch, e.epoch, ErrExpired)
	}
	if err := validateShape(change); err != nil {
		return err
	}
	if format := change.requiredFormat(); !e.parent.HasFormat(format) {
		return fmt.Errorf("the change requires archive format %d; the admins must run `mirrormesh admin upgrade` first", format)
	}
	if change.Operator == "" {
		if _, err := authorize(Operator{}); err != nil {
			return err
		}
		return e.edit(func(m *Membership) error { return m.applyToArchive(change, e.epoch) })
	}
	index, ok := e.current.FindOperator(change.Operator)
	if !ok || e.current.Operators[index].Removed {
		return fmt.Errorf("operator %.100q is not a member", change.Operator)
	}
	signedBy, err := authorize(e.current.Operators[index])
	if err != nil {
		return err
	}
	return e.edit(func(m *Membership) error {
		if err := m.applyToOperator(index, change, signedBy, e.epoch); err != nil || change.Registration == nil {
			return err
		}
		return registerKey(e.archiveID, m, index, change)
	})
}

// VoteLiabilityEpochCount is the number of epochs after the end of a key's vote in which evidence against
// the key affects its operator although the key is inactive, so that replacing the key is no escape.
const VoteLiabilityEpochCount = 32

// Exclude marks a server as excluded by evidence, which the caller has verified.
// doubleVote also bars its operator from voting. From format 3 it does so once for a server that
// other evidence has excluded, which the server can create against itself. From format 3, evidence
// against an inactive key affects its operator only within [VoteLiabilityEpochCount], since anyone may hold a former key.
func (e *Editor) Exclude(key signing.PublicKey, doubleVote bool) error {
	return e.editServer(key, func(server *Server, operator *Operator) error {
		hasVotedRecently := server.VoteEndedEpoch != 0 && e.epoch <= server.VoteEndedEpoch+VoteLiabilityEpochCount
		if e.current.HasFormat(3) && server.State != ServerActive && !hasVotedRecently {
			if server.State == ServerExcluded {
				return ErrNoEffect
			}
			server.State, server.DoubleVoteApplied = ServerExcluded, true
			return nil
		}
		isNewDoubleVote := doubleVote && e.current.HasFormat(3) && !server.DoubleVoteApplied
		if server.State == ServerExcluded && !isNewDoubleVote {
			return ErrNoEffect
		}
		server.DoubleVoteApplied = isNewDoubleVote
		server.State, operator.NeedsApproval = ServerExcluded, true
		operator.VoteBarred = operator.VoteBarred || doubleVote
		operator.removeCandidate(key)
		if doubleVote {
			operator.Voter = signing.PublicKey{}
		}
		return nil
	})
}

// SuspendVote ends for good the voting of a server key whose incarnations signed conflicting votes.
func (e *Editor) SuspendVote(key signing.PublicKey) error {
	return e.editServer(key, func(server *Server, operator *Operator) error {
		if server.VoteSuspended || server.State != ServerActive {
			return ErrNoEffect
		}
		server.VoteSuspended = true
		operator.removeCandidate(key)
		return nil
	})
}

func (e *Editor) editServer(key signing.PublicKey, modify func(*Server, *Operator) error) error {
	index, ok := e.current.FindServer(key)
	if !ok {
		return fmt.Errorf("server %s is not a member", key)
	}
	return e.edit(func(m *Membership) error {
		if err := modify(&m.Servers[index], &m.Operators[m.Servers[index].OperatorIndex]); err != nil {
			return fmt.Errorf("server %s: %w", key, err)
		}
		return nil
	})
}

// CancelPublications returns a copy of m whose CancelledLastValidEpoch is at least lastValidEpoch.
func (m *Membership) CancelPublications(lastValidEpoch uint64) *Membership {
	next := m.clone()
	next.CancelledLastValidEpoch = max(m.CancelledLastValidEpoch, lastValidEpoch)
	return next
}

func (m *Membership) clone() *Membership {
	return &Membership{
		Admins: m.Admins, AdminThreshold: m.AdminThreshold, AdminRevision: m.AdminRevision,
		Publishers: slices.Clone(m.Publishers), Operators: slices.Clone(m.Operators),
		Servers: slices.Clone(m.Servers), Purges: slices.Clip(m.Purges),
		VoterChangeCount: m.VoterChangeCount, FirstCountedEpoch: m.FirstCountedEpoch, BaseEpochs: m.BaseEpochs,
		Format: m.Format, Regions: m.Regions, Address: m.Address, PolicySettings: m.PolicySettings,
		Witnesses: m.Witnesses, WitnessRevision: m.WitnessRevision,
		CancelledLastValidEpoch: m.CancelledLastValidEpoch,
	}
}

// edit runs modify on a copy, and keeps the copy if the voter set stays within its rules.
func (e *Editor) edit(modify func(*Membership) error) error {
	next := e.current.clone()
	if err := modify(next); err != nil {
		return err
	}
	changedCount := 0
	for index := range next.Operators {
		var previous signing.PublicKey
		if index < len(e.parent.Operators) {
			previous = e.parent.Operators[index].Voter
		}
		if next.Operators[index].Voter != previous {
			next.Operators[index].VoterEpoch = e.epoch
			if serverIndex, isMember := e.parent.FindServer(previous); isMember && next.HasFormat(3) {
				next.Servers[serverIndex].VoteEndedEpoch = e.epoch
			}
			changedCount++
		}
	}
	next.VoterChangeCount, next.FirstCountedEpoch = e.parent.VoterChangeCount, e.parent.FirstCountedEpoch
	if (changedCount > 0 || hasNewAggregationKey(e.parent, next)) && next.HasFormat(3) {
		next.VoterChangeCount, next.FirstCountedEpoch = next.VoterChangeCount+1, cmp.Or(next.FirstCountedEpoch, e.epoch)
	}
	if !slices.ContainsFunc(next.Operators, Operator.HasVoter) {
		return errors.New("the archive would have no voter; let another server claim a vote first")
	}
	if changedCount > max(1, len(e.parent.VoterSet())/10) {
		return ErrVoterChangeLimit
	}
	if validateWitnesses(next) != nil {
		next.Witnesses = nil
	}
	e.current = next
	return nil
}

// validateShape checks that change has the fields that its kind reads.
func validateShape(change Change) error {
	needsOperator, needsOneKey := false, false
	switch change.Kind {
	case AdmitOperator, SetAdmins, PurgeObjects, UpgradeFormat, SetRegions, SetAddress, SetPolicy, SetWitnesses:
	case AddPublisher, UpdatePublisher, RevokePublisher:
		needsOneKey = true
	case RotateOperatorKey, ClaimVote:
		needsOperator, needsOneKey = true, true
	case RemoveOperator, SetOperatorLimits, ReinstateOperator, EditServers, SetVoterCandidates, UpdateServers, SetVoting, SetOperatorPrefix:
		needsOperator = true
	default:
		return fmt.Errorf("kind=%.40q is unknown", change.Kind)
	}
	switch {
	case (change.Admission != nil) != (change.Kind == AdmitOperator):
		return errors.New("an admission is required for admit-operator, and not allowed otherwise")
	case (change.Policy != nil) != (change.Kind == SetPolicy):
		return errors.New("a policy is required for set-policy, and not allowed otherwise")
	case (change.Format != 0) != (change.Kind == UpgradeFormat):
		return errors.New("a format is required for upgrade-format, and not allowed otherwise")
	case change.describesPublisher() && change.Kind != AddPublisher && change.Kind != UpdatePublisher:
		return errors.New("a publisher's name and prefixes are allowed only for add-publisher and update-publisher")
	case change.Registration != nil && change.Kind != ClaimVote:
		return errors.New("an aggregation key is allowed only for claim-vote")
	case (change.Operator != "") != needsOperator:
		return fmt.Errorf("operator=%.100q does not match the kind of change", change.Operator)
	case needsOneKey && len(change.Keys) != 1:
		return fmt.Errorf("keyCount=%d, expected 1", len(change.Keys))
	case len(change.Keys) > maxServerQuota || len(change.Servers) > maxServerQuota:
		return fmt.Errorf("keyCount=%d and serverCount=%d must be at most %d", len(change.Keys), len(change.Servers), maxServerQuota)
	}
	return nil
}
