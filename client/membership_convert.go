package client

import (
	"encoding/base64"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func newMembership(members *membership.Membership) *Membership {
	return &Membership{
		Admins: members.Admins, AdminThreshold: members.AdminThreshold, AdminRevision: members.AdminRevision,
		Format: members.Format, Regions: members.Regions, Address: members.Address, PolicySettings: (*PolicySettings)(members.PolicySettings),
		Publishers: slicemap.Convert(members.Publishers, func(item membership.Publisher) PublisherKey { return PublisherKey(item) }),
		Operators:  slicemap.Convert(members.Operators, func(item membership.Operator) Operator { return Operator(item) }),
		Purges:     slicemap.Convert(members.Purges, func(item membership.Purge) Purge { return Purge(item) }),
		Servers:    slicemap.Convert(members.Servers, newServer),
		certified:  members,

		VoterChangeCount: members.VoterChangeCount, FirstCountedEpoch: members.FirstCountedEpoch,
		CancelledLastValidEpoch: members.CancelledLastValidEpoch, BaseEpochs: members.BaseEpochs,
		Witnesses: members.Witnesses, WitnessRevision: members.WitnessRevision,
	}
}

func newServer(member membership.Server) Server {
	return Server{
		Key: member.Key, Name: member.Name, OperatorIndex: member.OperatorIndex, State: ServerState(member.State),
		VoteSuspended: member.VoteSuspended, Region: member.Region, LinkMbit: member.LinkMbit, CapacityBytes: member.CapacityBytes,
		DoubleVoteApplied: member.DoubleVoteApplied, VoteEndedEpoch: member.VoteEndedEpoch,
		AggregationKey: base64.StdEncoding.EncodeToString(member.AggregationKey),
	}
}

func newServerProfile(profile membership.NewServer) ServerProfile { return ServerProfile(profile) }

func (p ServerProfile) convertToFormat() membership.NewServer { return membership.NewServer(p) }

func newMembershipEdit(change membership.Change) MembershipEdit {
	edit := MembershipEdit{
		Kind: EditKind(change.Kind), Policy: (*PolicySettings)(change.Policy), Servers: slicemap.Convert(change.Servers, newServerProfile),
		LastValidEpoch: change.LastValidEpoch, Operator: change.Operator, Revision: change.Revision, Keys: change.Keys, Threshold: change.Threshold,
		CapacityBytes: change.CapacityBytes, ServerQuota: change.ServerQuota, CaughtUpEpoch: change.CaughtUpEpoch, IDs: change.IDs,
		Format: change.Format, Regions: change.Regions, Address: change.Address, NonVoting: change.NonVoting, Prefix: change.Prefix,
		PublisherName: change.PublisherName, PathPrefixes: change.PathPrefixes,
		Versions: slicemap.Convert(change.Versions, func(item membership.PurgedVersion) PurgedVersion { return PurgedVersion(item) }),
	}
	if admission := change.Admission; admission != nil {
		edit.Admission = &Admission{
			Key: admission.Key, Name: admission.Name, Prefix: admission.Prefix, CapacityBytes: admission.CapacityBytes,
			ServerQuota: admission.ServerQuota, NonVoting: admission.NonVoting, Servers: slicemap.Convert(admission.Servers, newServerProfile),
		}
	}
	if registration := change.Registration; registration != nil {
		edit.Registration = &KeyRegistration{Key: registration.Key, Proof: registration.Proof}
	}
	return edit
}

func (e MembershipEdit) convertToFormat() membership.Change {
	change := membership.Change{
		Kind: membership.ChangeKind(e.Kind), Policy: (*membership.PolicySettings)(e.Policy), Servers: slicemap.Convert(e.Servers, ServerProfile.convertToFormat),
		LastValidEpoch: e.LastValidEpoch, Operator: e.Operator, Revision: e.Revision, Keys: e.Keys, Threshold: e.Threshold,
		CapacityBytes: e.CapacityBytes, ServerQuota: e.ServerQuota, CaughtUpEpoch: e.CaughtUpEpoch, IDs: e.IDs,
		Format: e.Format, Regions: e.Regions, Address: e.Address, NonVoting: e.NonVoting, Prefix: e.Prefix,
		PublisherName: e.PublisherName, PathPrefixes: e.PathPrefixes,
		Versions: slicemap.Convert(e.Versions, func(item PurgedVersion) membership.PurgedVersion { return membership.PurgedVersion(item) }),
	}
	if admission := e.Admission; admission != nil {
		change.Admission = &membership.Admission{
			Key: admission.Key, Name: admission.Name, Prefix: admission.Prefix, CapacityBytes: admission.CapacityBytes,
			ServerQuota: admission.ServerQuota, NonVoting: admission.NonVoting, Servers: slicemap.Convert(admission.Servers, ServerProfile.convertToFormat),
		}
	}
	if registration := e.Registration; registration != nil {
		change.Registration = &aggregate.Registration{Key: registration.Key, Proof: registration.Proof}
	}
	return change
}

func (c MembershipChange) convertToFormat() membership.SignedChange {
	return membership.SignedChange{
		Change:       c.Change.convertToFormat(),
		Endorsements: slicemap.Convert(c.Endorsements, func(item Endorsement) membership.Endorsement { return membership.Endorsement(item) }),
	}
}
