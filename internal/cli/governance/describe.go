package governance

import (
	"fmt"
	"reflect"

	"github.com/dustin/go-humanize"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// Describe returns one line for each thing that change does. change has passed validation.
func Describe(change membership.Change) []string {
	var lines []string
	addLine := func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }
	keyLabel, serverLabel, servers := "key", "add", change.Servers
	switch change.Kind {
	case membership.AdmitOperator:
		admission := change.Admission
		addLine("Admit operator %q with key %s", admission.Name, admission.Key)
		addLine("  %s, %s", describePrefix(admission.Prefix), describeLimits(admission.CapacityBytes, admission.ServerQuota))
		if admission.NonVoting {
			addLine("  it stores and serves files, and does not vote")
		}
		servers = admission.Servers
	case membership.RemoveOperator:
		addLine("Remove operator %q and all its servers, for good", change.Operator)
	case membership.SetOperatorLimits:
		addLine("Set the limits of operator %q: %s", change.Operator, describeLimits(change.CapacityBytes, change.ServerQuota))
	case membership.RotateOperatorKey:
		addLine("Replace the key of operator %q", change.Operator)
		keyLabel = "new key"
	case membership.ReinstateOperator:
		addLine("Let operator %q vote and add servers again", change.Operator)
	case membership.EditServers:
		addLine("Edit the servers of operator %q", change.Operator)
		keyLabel = "remove server"
	case membership.SetVoterCandidates:
		addLine("Set the servers that may vote for operator %q, in order of takeover", change.Operator)
		keyLabel = "server"
	case membership.ClaimVote:
		addLine("Move the vote of operator %q", change.Operator)
		keyLabel = "to server"
	case membership.SetWitnesses:
		addLine("Give the only voter %d witnesses", len(change.Keys))
		keyLabel = "witness"
	case membership.SetAdmins:
		addLine("Replace the admins; %d of these %d must then sign", change.Threshold, len(change.Keys))
	case membership.UpdateServers:
		addLine("Update the servers of operator %q", change.Operator)
		serverLabel = "update"
	case membership.SetVoting:
		if change.NonVoting {
			addLine("Let operator %q store and serve files without voting", change.Operator)
		} else {
			addLine("Let operator %q vote", change.Operator)
		}
	case membership.SetOperatorPrefix:
		addLine("Give operator %q the %s", change.Operator, describePrefix(change.Prefix))
	case membership.UpgradeFormat:
		addLine("Move the archive to format %d, for good; servers and commands of a release without it stop working", change.Format)
	case membership.SetRegions:
		addLine("Set the regions to %q; a server in any other region loses it", change.Regions)
		serverLabel = "update"
	case membership.SetAddress:
		addLine("Set the archive's address to %q", change.Address)
	case membership.SetPolicy:
		addLine("Set the policy")
		for field, value := range reflect.ValueOf(*change.Policy).Fields() {
			addLine("  %s %v", field.Name, value)
		}
	case membership.AddPublisher:
		addLine("Add a publisher %s", describePublisher(change))
	case membership.UpdatePublisher:
		addLine("Turn this key into a publisher %s", describePublisher(change))
	case membership.RevokePublisher:
		addLine("Revoke a publisher, for good")
	case membership.PurgeObjects:
		addLine("Delete the bytes of retired files")
	}
	for _, key := range change.Keys {
		addLine("  %s %s", keyLabel, key)
	}
	for _, server := range servers {
		addLine("  %s server %q with ID %s%s", serverLabel, server.Name, server.Key, describeProfile(server))
	}
	for _, version := range change.Versions {
		addLine("  blake3:%s %q of epoch %d", version.ID, version.Path, version.AddedEpoch)
	}
	for _, id := range change.IDs {
		addLine("  blake3:%s", id)
	}
	return lines
}

func describePublisher(change membership.Change) string {
	text := "that may change every path"
	if len(change.PathPrefixes) > 0 {
		text = fmt.Sprintf("that may change only %q", change.PathPrefixes)
	}
	if change.PublisherName != "" {
		text = fmt.Sprintf("named %q %s", change.PublisherName, text)
	}
	return text
}

func describeProfile(server membership.NewServer) string {
	text := fmt.Sprintf(", region %q, link %d Mbit/s", server.Region, server.LinkMbit)
	if server.Region == "" && server.LinkMbit == 0 {
		text = ", no region or link rate"
	}
	if server.CapacityBytes > 0 {
		text += ", capacity " + humanize.Bytes(uint64(server.CapacityBytes))
	}
	return text
}

func describeLimits(capacityBytes int64, serverQuota int) string {
	return fmt.Sprintf("capacity %s, at most %d servers", humanize.Bytes(uint64(capacityBytes)), serverQuota)
}

// Quorum describes the voting of a membership once every operator that may vote has caught up.
type Quorum struct {
	VoterCount int `json:"voter_count"`
	QuorumSize int `json:"quorum_size"`
	// OfflineTolerance is the number of voters that may be offline while epochs advance.
	OfflineTolerance int `json:"offline_tolerance"`
	// ByzantineTolerance is the number of voters that may cheat without a fork.
	ByzantineTolerance int `json:"byzantine_tolerance"`
}

// ComputeQuorum counts the operators that vote, or that have a candidate which will claim the vote.
func ComputeQuorum(members *membership.Membership) Quorum {
	voterCount := 0
	for index, operator := range members.Operators {
		if operator.HasVoter() || (len(operator.VoterCandidates) > 0 && members.IsVoteEligible(index)) {
			voterCount++
		}
	}
	return newQuorum(voterCount)
}

// ComputeInterimQuorum returns the quorum of after's own voters, if a change from before has ended a vote
// that a server must claim again. It is nil otherwise.
func ComputeInterimQuorum(before, after *membership.Membership) *Quorum {
	for index, operator := range before.Operators {
		if edited := after.Operators[index]; operator.HasVoter() && !edited.HasVoter() && len(edited.VoterCandidates) > 0 && after.IsVoteEligible(index) {
			return new(newQuorum(len(after.VoterSet())))
		}
	}
	return nil
}

func newQuorum(voterCount int) Quorum {
	quorumSize := membership.QuorumSize(voterCount)
	return Quorum{voterCount, quorumSize, voterCount - quorumSize, (voterCount - 1) / 3}
}

func (q Quorum) String() string {
	return fmt.Sprintf("%d of %d voters must sign; %d may be offline, %d may cheat", q.QuorumSize, q.VoterCount, q.OfflineTolerance, q.ByzantineTolerance)
}
