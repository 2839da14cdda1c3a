package repair

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// transientPassLifetimes is the longest outage that counts as transient, in units of Policy.PassLifetime.
const transientPassLifetimes = 4

// transientCauses are those of a server that is offline, has just returned, or is overloaded.
var transientCauses = []audit.Cause{audit.CauseOffline, audit.CauseAwaitingAudit, audit.CauseOpenChallenge, audit.CausePublicRead}

// inventorySelector chooses which inventory of a verified server is counted.
type inventorySelector func(*audit.ServerStatus) *attestation.Inventory

func selectAudited(server *audit.ServerStatus) *attestation.Inventory { return &server.Audited }
func selectClaimed(server *audit.ServerStatus) *attestation.Inventory { return &server.Claimed }

// listMissing returns the IDs of shard in inventory.Missing.
func (v *view) listMissing(inventory *attestation.Inventory, shard uint32) []content.ID {
	missing := inventory.Missing
	if len(missing) == 0 {
		return nil
	}
	start := sort.Search(len(missing), func(index int) bool { return content.Shard(missing[index], v.policy.ShardBits) >= shard })
	end := start
	for end < len(missing) && content.Shard(missing[end], v.policy.ShardBits) == shard {
		end++
	}
	return missing[start:end]
}

// appendHolders appends the independent verified servers of the window's operators that hold its shard
// through epoch, missing files aside. It also returns the files that some of them lack.
func (v *view) appendHolders(holders []*audit.ServerStatus, window shardWindow, epoch uint64, selectInventory inventorySelector) (_ []*audit.ServerStatus, missingIDs map[content.ID]bool) {
	set := holderSet{view: v}
	// A server that lacks files must not hide a complete copy of the same operator, so it is added last.
	var incomplete []*audit.ServerStatus
	addHolder := func(server *audit.ServerStatus) {
		inventory := selectInventory(server)
		switch {
		case !coversShard(inventory, window.shard, epoch):
		case len(v.listMissing(inventory, window.shard)) > 0:
			incomplete = append(incomplete, server)
		case set.add(server):
			holders = append(holders, server)
		}
	}
	// An extended window has several times as many servers as the shard has claimants, so only those are read.
	var buffer [32]placement.ServerIndex
	claimants := buffer[:0]
	for index := range audit.ListPossibleClaimants(v.Snapshot, window.shard) {
		if v.isVerified[index] {
			claimants = append(claimants, placement.ServerIndex(index))
		}
	}
	for _, index := range window.servers {
		if position := slices.Index(claimants, index); position >= 0 {
			addHolder(v.servers[index])
			claimants = slices.Delete(claimants, position, position+1)
		}
	}
	if set.count() < v.target {
		// After the ranking has changed, an operator's copy may be on another of its servers.
		for _, claimant := range claimants {
			server := v.servers[claimant]
			if slices.ContainsFunc(window.servers, func(index placement.ServerIndex) bool { return v.servers[index].OperatorIndex == server.OperatorIndex }) {
				addHolder(server)
			}
		}
	}
	for _, server := range incomplete {
		if !set.add(server) {
			continue
		}
		holders = append(holders, server)
		if missingIDs == nil {
			missingIDs = map[content.ID]bool{}
		}
		for _, id := range v.listMissing(selectInventory(server), window.shard) {
			missingIDs[id] = true
		}
	}
	return holders, missingIDs
}

// hasTransientOutage reports whether a server of window claims an own copy of its shard, and has a transient outage.
// After its return it fetches the files that it has missed.
func (v *view) hasTransientOutage(window shardWindow) bool {
	return slices.ContainsFunc(window.servers, func(index placement.ServerIndex) bool {
		server := v.servers[index]
		return IsOutageTransient(server, v.Snapshot.Time, v.policy) && server.Claimed.Shards.Contains(window.shard) && hasOwnCopy(server, window.shard)
	})
}

// IsOutageTransient reports whether server has become unverified shortly before now, by absent or late answers alone. Most such servers return.
func IsOutageTransient(server *audit.ServerStatus, now time.Time, policy *membership.Policy) bool {
	return slices.Contains(transientCauses, server.Cause) && server.MeasureUnverified(now, policy) < transientPassLifetimes*policy.PassLifetime
}

// isAboveThreshold reports whether more than the threshold of the window's servers are audited holders
// of the whole shard, with own copies. It reads only as many as it needs, which settles most shards.
func (v *view) isAboveThreshold(window shardWindow) bool {
	holders, epoch := holderSet{view: v}, v.getRequiredEpoch(window.shard)
	for _, index := range window.servers {
		server := v.servers[index]
		isHolder := server.State == audit.Verified && v.holdsThrough(&server.Audited, window.shard, epoch) && hasOwnCopy(server, window.shard)
		if isHolder && holders.add(server) && holders.count() > v.threshold {
			return true
		}
	}
	return false
}

// appendFewestHolders appends the holders that count for the shard's file that has the fewest.
func (v *view) appendFewestHolders(holders []*audit.ServerStatus, window shardWindow, epoch uint64, selectInventory inventorySelector) []*audit.ServerStatus {
	holders, missingIDs := v.appendHolders(holders, window, epoch, selectInventory)
	var rarest content.ID
	lowestCount := math.MaxInt
	for id := range missingIDs {
		count := v.countFileCopies(holders, id, selectInventory)
		if count < lowestCount || count == lowestCount && slices.Compare(id[:], rarest[:]) < 0 {
			rarest, lowestCount = id, count
		}
	}
	if len(missingIDs) > 0 {
		holders = slices.DeleteFunc(holders, func(server *audit.ServerStatus) bool { return selectInventory(server).IsMissing(rarest) })
	}
	return v.deleteUncounted(holders, window.shard)
}

// countFileCopies is countCopies for the file id, which some of holders list as missing.
func (v *view) countFileCopies(holders []*audit.ServerStatus, id content.ID, selectInventory inventorySelector) int {
	return v.countCopies(holders, content.Shard(id, v.policy.ShardBits), func(server *audit.ServerStatus) bool { return selectInventory(server).IsMissing(id) })
}
