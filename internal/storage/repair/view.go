package repair

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// view answers questions about one [Input].
type view struct {
	Input
	policy  *membership.Policy
	servers []*audit.ServerStatus
	// isVerified has the indexes of servers.
	isVerified []bool
	table      *placement.Table
	self       *audit.ServerStatus // Nil if the membership lacks this server.
	// target is the number of holders of a shard. At threshold or fewer, repair starts at once.
	target, threshold int
	// requiredEpoch is the newest epoch whose claims are due, and auditedEpoch the newest whose audits are.
	requiredEpoch, auditedEpoch uint64
	// reportDelay is how long a repair may stay unreported.
	reportDelay time.Duration
	// oversizedServers are the verified servers that attest some shard as oversized.
	oversizedServers []*audit.ServerStatus
}

func (p *Planner) newView(input Input) *view {
	members := input.Snapshot.Members
	v := &view{
		Input: input, policy: &p.policy, servers: input.Snapshot.Servers, isVerified: input.Snapshot.MarkVerified(), self: input.Snapshot.Find(p.self),
		table: placement.New(members, p.policy.ShardBits), target: p.policy.HolderTarget(members.StoringOperatorCount()),
		reportDelay: attestation.ComputeReportDelay(members, &p.policy),
	}
	v.threshold = min(p.policy.RepairThreshold, v.target-1)
	for _, server := range v.servers {
		if server.State == audit.Verified && !server.ShardFlags.Oversized.IsEmpty() {
			v.oversizedServers = append(v.oversizedServers, server)
		}
	}
	v.requiredEpoch, v.auditedEpoch = p.findDueEpoch(input.Now), p.findDueEpoch(input.Now.Add(-ComputeAuditDelay(members, &p.policy)))
	return v
}

// isUsable reports whether server can take on a shard now.
func isUsable(server *audit.ServerStatus) bool {
	return server.State == audit.Verified && !server.Full && !server.Draining
}

func (v *view) listUsable() []bool {
	usable := make([]bool, len(v.servers))
	for index, server := range v.servers {
		usable[index] = isUsable(server)
	}
	return usable
}

// findWindow returns the servers whose copies of shard count, best first. A server is not usable
// for a shard that it attests as oversized, so the window extends past it.
func (v *view) findWindow(shard uint32, usable []bool) []placement.ServerIndex {
	isShared := true
	for _, server := range v.oversizedServers {
		if usable != nil && usable[server.Index] && server.ShardFlags.Oversized.Contains(shard) {
			if isShared {
				usable, isShared = slices.Clone(usable), false
			}
			usable[server.Index] = false
		}
	}
	return v.table.FindWindow(shard, v.policy, usable)
}

// getRequiredCount returns the number of holders below which a copy may use any space of a server.
func (v *view) getRequiredCount() int { return min(v.policy.RepairThreshold, v.target) }

// holderSet counts servers that are independent of each other, up to twice the largest
// Policy.HolderCount. It does not allocate.
type holderSet struct {
	view   *view
	groups [64]uint16
	size   int
}

// add reports whether server is the first of its network prefix. In a mesh with fewer
// prefixes than holders, it reports whether server is the first of its operator.
func (s *holderSet) add(server *audit.ServerStatus) bool {
	if !s.accepts(server) {
		return false
	}
	s.groups[s.size] = uint16(s.findGroup(server))
	s.size++
	return true
}

// accepts returns the result of add, without adding server.
func (s *holderSet) accepts(server *audit.ServerStatus) bool {
	return s.size < len(s.groups) && !slices.Contains(s.groups[:s.size], uint16(s.findGroup(server)))
}

func (s *holderSet) findGroup(server *audit.ServerStatus) int {
	if s.view.table.PrefixCount() < s.view.target {
		return server.OperatorIndex
	}
	return s.view.table.FindPrefixIndex(server.OperatorIndex)
}

func (s *holderSet) count() int { return s.size }

// isAvailable reports whether server keeps its rank for shard.
func (v *view) isAvailable(server *audit.ServerStatus, shard uint32) bool {
	switch {
	case !server.IsActive() || server.Draining || v.lacksSpace(server, shard):
		return false
	case server.Full && !v.holdsAll(&server.Claimed, shard):
		// It keeps its complete shards, or filling up would hand over every one, and free the space again.
		return false
	default:
		// An unverified server may be the one that is cut off, so it takes over nothing.
		return !v.isLost(server) || v.self.State != audit.Verified
	}
}

// lacksSpace reports whether a file of shard does not fit on server. One that only refuses reads lists no missing file.
func (v *view) lacksSpace(server *audit.ServerStatus, shard uint32) bool {
	return server.ShardFlags.Oversized.Contains(shard) && (!isRefusing(server, shard) || !v.holdsThrough(&server.Claimed, shard, server.Claimed.Epoch) && server.Claimed.Shards.Contains(shard))
}

// isLost reports whether server has been unverified for Policy.UnavailableDelay.
func (v *view) isLost(server *audit.ServerStatus) bool {
	return server.MeasureUnverified(v.Snapshot.Time, v.policy) >= v.policy.UnavailableDelay
}

// isAssigned reports whether this server is among the best-ranked available servers. Its own
// audit state does not matter: holding its shards is how it becomes verified.
func (v *view) isAssigned(window shardWindow) bool {
	if v.self.Draining || v.self.Full && !v.self.Claimed.Shards.Contains(window.shard) {
		return false
	}
	// The first entries of a ranking are independent of each other, so their availability does not matter.
	if slices.Contains(v.table.RankFirst(window.shard, min(v.target, len(window.servers))), placement.ServerIndex(v.self.Index)) {
		return true
	}
	available := holderSet{view: v}
	for _, index := range window.servers {
		server := v.servers[index]
		if server == v.self {
			return available.add(server)
		}
		if v.isAvailable(server, window.shard) && available.add(server) && available.count() == v.target {
			break
		}
	}
	return false
}

func (v *view) getRequiredEpoch(shard uint32) uint64 {
	return min(v.Summarize(shard).LastAddedEpoch, v.requiredEpoch)
}

// holdsAll reports whether inventory covers every file of shard that is past the grace period.
func (v *view) holdsAll(inventory *attestation.Inventory, shard uint32) bool {
	return v.holdsThrough(inventory, shard, v.getRequiredEpoch(shard))
}

// holdsThrough reports whether inventory covers every file of shard that was added by epoch.
func (v *view) holdsThrough(inventory *attestation.Inventory, shard uint32, epoch uint64) bool {
	return coversShard(inventory, shard, epoch) && len(v.listMissing(inventory, shard)) == 0
}

func coversShard(inventory *attestation.Inventory, shard uint32, epoch uint64) bool {
	return inventory.Shards.Contains(shard) && inventory.GetShardEpoch(shard) >= epoch
}
