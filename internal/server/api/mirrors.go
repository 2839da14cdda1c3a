package api

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

func (h *Handler) addMirrors(answer *protocol.Answer, query protocol.Query, trace *protocol.Trace) {
	snapshot := h.config.Snapshot()
	if query.WithMirrors && len(trace.Entries) == 1 && trace.Entries[0].Path != "" && !trace.Entries[0].IsRetired() {
		entry := trace.Entries[0]
		answer.Mirrors = h.FindMirrors(entry.Object.ID, entry.StoredEpoch())
	}
	if !query.WithHolderMap && !query.WithDirectory {
		return
	}
	var unaudited map[placement.ServerIndex][]uint32
	if query.WithHolderMap {
		unaudited = listUnauditedShards(snapshot, snapshot.Members.ResolvePolicy(h.config.Ledger.Genesis().Policy))
	}
	for _, status := range snapshot.Servers {
		mirror := h.describeMirror(status)
		if shards := unaudited[placement.ServerIndex(status.Index)]; query.WithHolderMap && (status.State == audit.Verified || len(shards) > 0) {
			answer.HolderMap = append(answer.HolderMap, protocol.MirrorShards{Mirror: mirror, Shards: protocol.EncodeShards(status.Audited.Shards.With(shards...).All())})
		}
		if query.WithDirectory && mirror.URL != "" && status.IsActive() {
			answer.Directory = append(answer.Directory, mirror)
		}
	}
}

// listUnauditedShards returns the shards with few audited holders, by the assigned servers that are verified or await an audit,
// as after a start of the whole mesh, or that are offline and claim the shard: a reader may reach the other side of a partition.
// Placement selects them, as in [Handler.FindMirrors], so no operator gains reads by its claims.
func listUnauditedShards(snapshot *audit.Snapshot, policy membership.Policy) map[placement.ServerIndex][]uint32 {
	holderCounts := make([]int32, policy.ShardCount())
	for _, status := range snapshot.Servers {
		for shard := range status.Audited.Shards.All() {
			holderCounts[shard]++
		}
	}
	shards, table := map[placement.ServerIndex][]uint32{}, placement.New(snapshot.Members, policy.ShardBits)
	for shard := range uint32(len(holderCounts)) {
		if int(holderCounts[shard]) >= policy.ReceiptCount {
			continue
		}
		for _, index := range table.RankFirst(shard, policy.HolderCount) {
			status := snapshot.Servers[index]
			isRunning := status.State == audit.Verified || status.Cause == audit.CauseAwaitingAudit || status.Cause == audit.CauseNoAuditors
			mayHold := !status.Full && !status.Draining || status.Claimed.Shards.Contains(shard)
			isOfflineHolder := status.Cause == audit.CauseOffline && status.Claimed.Shards.Contains(shard)
			if isOfflineHolder || isRunning && mayHold && !status.Audited.Shards.Contains(shard) {
				shards[index] = append(shards[index], shard)
			}
		}
	}
	return shards
}

func (h *Handler) describeMirror(status *audit.ServerStatus) protocol.Mirror {
	mirror := status.DescribeMirror()
	if status.Key == h.config.ServerKey {
		mirror.URL = h.config.PublicURL // Known before the first attestation.
	}
	return mirror
}

// FindMirrors lists the servers to read a live object from: its audited holders, then, if those are
// few, the servers of its placement window, then the servers that claim its shard. It lists one server
// per operator, or two if the window has two. A file that was just saved has no audited holder yet, so
// while holders are few, a verified server that claims the shard or is among its targets also has
// Verified set.
func (h *Handler) FindMirrors(id content.ID, addedEpoch uint64) []protocol.Mirror {
	snapshot := h.config.Snapshot()
	policy := snapshot.Members.ResolvePolicy(h.config.Ledger.Genesis().Policy)
	mirrors := make([]protocol.Mirror, 0, policy.HolderCount)
	add := func(status *audit.ServerStatus, isLikelyHolder, allowsSibling bool) {
		mirror := h.describeMirror(status)
		mirror.Verified = mirror.Verified && isLikelyHolder
		isListed := slices.ContainsFunc(mirrors, func(other protocol.Mirror) bool {
			return other.ID == mirror.ID || other.Operator == mirror.Operator && !allowsSibling
		})
		if !isListed && status.IsActive() && mirror.URL != "" && len(mirrors) < protocol.MaxMirrorCount {
			mirrors = append(mirrors, mirror)
		}
	}
	for _, holder := range snapshot.Holders(id, addedEpoch) {
		add(holder, true, false)
	}
	hasFewHolders := len(mirrors) < policy.ReceiptCount
	if hasFewHolders {
		// Placement goes first here: a server that claims every shard must not displace a receipt's signer.
		isVerified := snapshot.MarkVerified()
		table, shard := placement.New(snapshot.Members, policy.ShardBits), content.Shard(id, policy.ShardBits)
		rankedCount := len(table.FindWindow(shard, &policy, nil))
		addWindow := func(usable []bool) {
			for rank, serverIndex := range table.FindWindow(shard, &policy, usable) {
				// An upload uses only the verified servers of the extension.
				if isExtension := rank >= rankedCount; !isExtension || usable[serverIndex] {
					add(snapshot.Servers[serverIndex], rank < policy.HolderCount || isExtension, isExtension)
				}
			}
		}
		addWindow(isVerified)
		// A draining server may have accepted the upload, or have refused it and so extended the window.
		usable := slices.Clone(isVerified)
		for index, status := range snapshot.Servers {
			usable[index] = usable[index] && !status.Draining
		}
		if !slices.Equal(usable, isVerified) {
			addWindow(usable)
		}
	}
	for _, claimant := range snapshot.Claimants(id) {
		add(claimant, hasFewHolders, false)
	}
	return mirrors
}
