package membership

import (
	"reflect"
	"slices"
)

// MayDescendFrom is false only if no sequence of changes leads from previous, the membership of epoch, to m.
// It compares what a change cannot undo, and the fields of each revision that has not advanced.
func (m *Membership) MayDescendFrom(previous *Membership, epoch uint64) bool {
	hasSameSettings := slices.Equal(m.Admins, previous.Admins) && m.AdminThreshold == previous.AdminThreshold && m.Format == previous.Format &&
		slices.Equal(m.Regions, previous.Regions) && m.Address == previous.Address && reflect.DeepEqual(m.PolicySettings, previous.PolicySettings)
	return isRevisionConsistent(m.AdminRevision, previous.AdminRevision, hasSameSettings) && m.Format >= previous.Format &&
		hasPrefixFunc(m.Purges, previous.Purges, func(now, before Purge) bool { return now == before }) &&
		hasPrefixFunc(m.Publishers, previous.Publishers, Publisher.mayDescendFrom) &&
		hasPrefixFunc(m.Operators, previous.Operators, func(now, before Operator) bool { return now.mayDescendFrom(before, epoch) }) &&
		hasPrefixFunc(m.Servers, previous.Servers, Server.mayDescendFrom)
}

func (p Publisher) mayDescendFrom(previous Publisher) bool {
	return p.Key == previous.Key && (p.Revoked || !previous.Revoked)
}

func (o Operator) mayDescendFrom(previous Operator, epoch uint64) bool {
	hasSameSettings := o.Key == previous.Key && o.Prefix == previous.Prefix && o.CapacityBytes == previous.CapacityBytes &&
		o.ServerQuota == previous.ServerQuota && o.NonVoting == previous.NonVoting
	return o.Name == previous.Name && isRevisionConsistent(o.Revision, previous.Revision, hasSameSettings) && (o.Removed || !previous.Removed) &&
		(o.VoterEpoch > epoch || o.Voter == previous.Voter) && len(o.FormerKeys) >= len(previous.FormerKeys)
}

func (s Server) mayDescendFrom(previous Server) bool {
	return s.Key == previous.Key && s.OperatorIndex == previous.OperatorIndex && (s.VoteSuspended || !previous.VoteSuspended) &&
		(s.State == previous.State || s.State == ServerExcluded || previous.State == ServerActive)
}

func isRevisionConsistent(revision, previousRevision uint64, hasSameSettings bool) bool {
	return revision > previousRevision || (revision == previousRevision && hasSameSettings)
}

func hasPrefixFunc[T any](items, prefix []T, isMatch func(item, prefixItem T) bool) bool {
	return len(items) >= len(prefix) && slices.EqualFunc(items[:len(prefix)], prefix, isMatch)
}
