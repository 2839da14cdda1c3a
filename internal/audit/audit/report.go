package audit

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// DescribeServers returns the public form of statuses, which belong to snapshot. The result is not nil.
func DescribeServers(snapshot *Snapshot, statuses ...*ServerStatus) []protocol.ServerReport {
	reports := make([]protocol.ServerReport, len(statuses))
	for index, status := range statuses {
		operator := snapshot.Members.Operators[status.OperatorIndex]
		member := snapshot.Members.Servers[status.Index]
		reports[index] = protocol.ServerReport{
			ID: status.Key, Name: member.Name, Operator: operator.Name, Region: member.Region, LinkMbit: member.LinkMbit,
			AssumedRegion: status.Link.Region, AssumedLinkMbit: status.Link.LinkMbit,
			State: string(status.State), Cause: string(status.Cause), Reason: status.Reason, Remedy: status.Remedy,
			PublicURL: status.PublicURL, IsVoter: operator.Voter == status.Key, Epoch: status.Epoch,
			AttestedAt: status.AttestedAt.UTC(), LastPassAt: status.LastPassAt.UTC(), PassCount: status.PassCount, AuditorCount: status.AuditorCount,
			ClaimedShardCount: status.Claimed.Shards.Len(), AuditedShardCount: status.Audited.Shards.Len(),
			RepairCount: len(status.Repairs), IsFull: status.Full, IsDraining: status.Draining, HasAdoptedTree: status.ShardFlags.HasAdoptedTree,
		}
	}
	return reports
}

// DescribeHolders returns the public form of the holders of a live file that was added in addedEpoch.
func DescribeHolders(resolver *Resolver, object content.Object, addedEpoch uint64) protocol.HoldersReport {
	snapshot := resolver.Snapshot
	holders, unknown := resolver.FindHolders(object.ID, addedEpoch)
	return protocol.HoldersReport{
		BLAKE3: object.ID, Size: object.Size, Holders: DescribeServers(snapshot, holders...),
		OperatorCount: CountOperators(holders), ClaimedOperatorCount: CountOperators(resolver.FindClaimants(object.ID, addedEpoch)),
		UnknownOperatorCount: CountOperators(slices.Concat(holders, unknown)) - CountOperators(holders),
	}
}
