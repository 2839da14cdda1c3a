package membership

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// HasEffect reports whether m is in the state that change produces. A submitter uses it to
// confirm a change from a verified membership. change has passed [SignedChange.Validate].
func (m *Membership) HasEffect(change Change) bool {
	switch change.Kind {
	case AdmitOperator:
		index, ok := m.FindOperator(change.Admission.Name)
		return ok && m.Operators[index].matchesAdmission(change.Admission) && m.hasServers(index, change.Admission.Servers)
	case SetAdmins:
		return m.AdminRevision > change.Revision && slices.Equal(m.Admins, change.Keys) && m.AdminThreshold == change.Threshold
	case SetWitnesses:
		return m.WitnessRevision > change.Revision && slices.Equal(m.Witnesses, change.Keys)
	case UpgradeFormat:
		return m.HasFormat(change.Format)
	case SetRegions:
		return m.AdminRevision > change.Revision && slices.Equal(m.Regions, change.Regions) && m.hasProfiles(change)
	case SetAddress:
		return m.AdminRevision > change.Revision && m.Address == change.Address
	case SetPolicy:
		return m.AdminRevision > change.Revision && m.PolicySettings != nil && *m.PolicySettings == *change.Policy
	case AddPublisher:
		return slices.ContainsFunc(m.Publishers, change.getPublisher().isEqual)
	case UpdatePublisher:
		return m.AdminRevision > change.Revision && slices.ContainsFunc(m.Publishers, change.getPublisher().isEqual)
	case RevokePublisher:
		return slices.ContainsFunc(m.Publishers, func(publisher Publisher) bool { return publisher.Key == change.Keys[0] && publisher.Revoked })
	case PurgeObjects:
		return m.AdminRevision > change.Revision && !slices.ContainsFunc(change.IDs, func(id signing.Hash) bool { return !m.IsPurged(id, 1) })
	default:
		index, ok := m.FindOperator(change.Operator)
		return ok && m.hasOperatorEffect(index, change)
	}
}

// matchesAdmission compares the fields that a later change can edit only while there has been none.
func (o Operator) matchesAdmission(admission *Admission) bool {
	isUnedited := o.Key == admission.Key && o.NonVoting == admission.NonVoting &&
		o.CapacityBytes == admission.CapacityBytes && o.ServerQuota == admission.ServerQuota
	return !o.Removed && o.Prefix == admission.Prefix && (o.Revision > 0 || isUnedited)
}

func (m *Membership) hasOperatorEffect(index int, change Change) bool {
	operator := m.Operators[index]
	if change.Kind == ClaimVote {
		return operator.Voter == change.Keys[0] && (change.Registration == nil || GetVoterKeys(m).HasAggregationKey(operator.Voter))
	}
	if operator.Revision <= change.Revision {
		return false
	}
	switch change.Kind {
	case RemoveOperator:
		return operator.Removed
	case SetOperatorLimits:
		return operator.CapacityBytes == change.CapacityBytes && operator.ServerQuota == change.ServerQuota
	case RotateOperatorKey:
		return operator.Key == change.Keys[0]
	case ReinstateOperator:
		return !operator.NeedsApproval && !operator.VoteBarred
	case UpdateServers:
		return m.hasProfiles(change)
	case SetVoting:
		return operator.NonVoting == change.NonVoting
	case SetOperatorPrefix:
		return operator.Prefix == change.Prefix
	case EditServers:
		isNotRemoved := func(key signing.PublicKey) bool {
			serverIndex, ok := m.FindServer(key)
			return !ok || m.Servers[serverIndex].OperatorIndex != index || m.Servers[serverIndex].State == ServerActive
		}
		return m.hasServers(index, change.Servers) && !slices.ContainsFunc(change.Keys, isNotRemoved)
	default: // SetVoterCandidates
		return slices.Equal(operator.VoterCandidates, change.Keys)
	}
}

func (m *Membership) hasServers(operatorIndex int, servers []NewServer) bool {
	return !slices.ContainsFunc(servers, func(server NewServer) bool { return m.findActiveServer(operatorIndex, server.Key) == nil })
}
