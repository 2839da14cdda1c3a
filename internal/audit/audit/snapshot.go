// Package audit decides who audits whom, and derives each server's state and each file's holders
// from attestations. docs/design/audits.md describes the rules.
//
// Invariants: only evidence excludes a server; a claim counts only as far as most of the server's
// auditors have sampled it; every auditor of a server is from a different operator. Time is an
// input, and nothing here performs I/O.
package audit

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// State is a server's state, as one node sees it.
type State string

// The states. Only a verified server gets reads and holder credit.
const (
	Verified   State = "verified"
	Unverified State = "unverified"
	Excluded   State = "excluded"
	Removed    State = "removed"
)

// ListStates returns every [State].
func ListStates() []State { return []State{Verified, Unverified, Excluded, Removed} }

// ServerStatus describes one server. It is immutable once it is in a [Snapshot].
type ServerStatus struct {
	// Index is the server's index in the membership.
	Index         int
	Key           signing.PublicKey
	OperatorIndex int
	State         State
	// Cause says why the server is in State. Reason and Remedy put it in plain words.
	Cause          Cause
	Reason, Remedy string
	PublicURL      string
	// Link is the region and the rate that readers should assume: the certified ones, unless the
	// auditors' measurements contradict them.
	Link     protocol.Link
	Measured MeasuredLink
	// AttestedAt is zero if no attestation is known, and LastPassAt if no pass is.
	AttestedAt, LastPassAt time.Time
	// VerifiedSince is set only while the server is verified, and UnverifiedSince only while it is
	// not. Neither is earlier than the start of the observing node.
	VerifiedSince, UnverifiedSince time.Time
	// MayBeEarlier means that the state may precede that time: the observing node had just started, or lacked
	// a third of the operators. What it saw then is not what the mesh saw, so VerifiedSince restarts when they return.
	MayBeEarlier bool
	// PriorUnverified is the time for which earlier processes of the observing node saw the server unverified.
	PriorUnverified time.Duration
	// PassCount of the server's AuditorCount auditors have a current pass.
	PassCount, AuditorCount int
	// Epoch is the certified epoch in the latest attestation.
	Epoch uint64
	// Claimed is the latest attested inventory; it is empty for an excluded or removed server.
	// Audited is the part of it that counts; it is empty unless the server is verified.
	// In a shard with a gap both may cover too little. A [Resolver] is exact.
	Claimed, Audited attestation.Inventory
	Repairs          []attestation.Repair
	Full, Draining   bool
	ShardFlags       attestation.ShardFlags
	Budget           attestation.Budget

	// OperatorIndex plus mergedOffset is the operator that the server counts for as a holder,
	// and OperatorIndex plus auditingOffset the one that it counts for in audits.
	mergedOffset, auditingOffset int
	// auditedClaims decide the files in the gaps of Audited. If there are none, Audited itself does.
	auditedClaims []auditedClaim
}

// AuditingOperator returns the operator that the server counts for in audits. Operators of one
// network prefix are one, unless the archive has very few prefixes.
func (s *ServerStatus) AuditingOperator() int { return s.OperatorIndex + s.auditingOffset }

// Snapshot is an immutable view of every server, safe for concurrent use.
type Snapshot struct {
	Time    time.Time
	Members *membership.Membership
	// Servers has the indexes of Members.Servers. A status that did not change keeps its pointer.
	Servers []*ServerStatus
	// Generation increases when the membership, a state, an inventory, a URL, a link, a repair list, Full
	// or Draining changes. Snapshots of one node with equal generations differ only in times,
	// counts, epochs of attestations and reasons.
	Generation uint64
	// FetchPage serves a [Resolver]. The owner of the tracker sets it before it shares the snapshot. It may be nil.
	FetchPage PageFetcher

	shardBits int
	blocks    []*claimBlock
}

// NewSnapshot returns a snapshot that owns servers. A [Tracker] is the source of a node's snapshots.
func NewSnapshot(now time.Time, members *membership.Membership, shardBits int, servers []*ServerStatus) *Snapshot {
	return (&Snapshot{shardBits: shardBits}).derive(now, members, servers, 1)
}

// derive returns the successor of s, which reuses the blocks whose claims did not change.
func (s *Snapshot) derive(now time.Time, members *membership.Membership, servers []*ServerStatus, generation uint64) *Snapshot {
	next := &Snapshot{Time: now, Members: members, Servers: servers, Generation: generation, shardBits: s.shardBits}
	for start := 0; start < len(servers); start += blockSize {
		current := servers[start:min(start+blockSize, len(servers))]
		if start < len(s.Servers) && slices.EqualFunc(current, s.Servers[start:min(start+blockSize, len(s.Servers))],
			func(a, b *ServerStatus) bool { return a == b || a.Claimed.Shards.Equal(b.Claimed.Shards) }) {
			next.blocks = append(next.blocks, s.blocks[start/blockSize])
			continue
		}
		var previous *claimBlock
		if start < len(s.Servers) {
			previous = s.blocks[start/blockSize]
		}
		next.blocks = append(next.blocks, newClaimBlock(current, previous))
	}
	return next
}

// Find returns the status of the server with key, or nil if it is not a member.
func (s *Snapshot) Find(key signing.PublicKey) *ServerStatus {
	if index, found := s.Members.FindServer(key); found {
		return s.Servers[index]
	}
	return nil
}

// GetShard returns the shard of id.
func (s *Snapshot) GetShard(id content.ID) uint32 { return content.Shard(id, s.shardBits) }

// Holders returns the audited holders of the live file id, in membership order.
// Several may belong to one operator: count them with [CountOperators]. It does no I/O and may omit
// a holder with a gap, so a count for users comes from [Resolver.FindHolders].
func (s *Snapshot) Holders(id content.ID, addedEpoch uint64) []*ServerStatus {
	shard := content.Shard(id, s.shardBits)
	return s.selectClaimants(shard, func(status *ServerStatus) bool {
		if s.shardBits <= maxBucketBits && status.Audited.Shards.Equal(status.Claimed.Shards) {
			// The index has already checked the shard, which saves two cache misses for each holder.
			return status.State == Verified && status.Audited.CoversInShard(id, addedEpoch, shard)
		}
		return status.State == Verified && status.Audited.Covers(id, addedEpoch, s.shardBits)
	})
}

// Claimants returns the verified and unverified servers whose latest inventory has the shard of
// id and does not list it as missing. It ignores epochs, since a server stores a new file before it attests.
func (s *Snapshot) Claimants(id content.ID) []*ServerStatus {
	return s.selectClaimants(content.Shard(id, s.shardBits), func(status *ServerStatus) bool {
		return status.Claimed.Covers(id, 0, s.shardBits)
	})
}

// ShardHolders returns the verified servers whose audited inventory has shard. Each holds it
// through Audited.GetShardEpoch, except for Audited.Missing.
func (s *Snapshot) ShardHolders(shard uint32) []*ServerStatus {
	return s.selectClaimants(shard, func(status *ServerStatus) bool {
		return status.State == Verified && status.Audited.Shards.Contains(shard)
	})
}

// ShardClaimants returns the verified and unverified servers whose latest inventory has shard.
func (s *Snapshot) ShardClaimants(shard uint32) []*ServerStatus {
	return s.selectClaimants(shard, func(status *ServerStatus) bool { return status.Claimed.Shards.Contains(shard) })
}

func (s *Snapshot) selectClaimants(shard uint32, accept func(*ServerStatus) bool) []*ServerStatus {
	if shard >= 1<<s.shardBits {
		return nil
	}
	selected := make([]*ServerStatus, 0, 8)
	for index := range ListPossibleClaimants(s, shard) {
		if status := s.Servers[index]; accept(status) {
			selected = append(selected, status)
		}
	}
	return selected
}

// ListPossibleClaimants yields the index of each server that claims shard, in ascending order, and reads no status.
// Above 14 shard bits it also yields the claimants of adjacent shards. shard must be less than the shard count.
func ListPossibleClaimants(s *Snapshot, shard uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		for blockIndex, block := range s.blocks {
			for mask := block.findClaimants(shard, s.shardBits); mask != 0; mask &= mask - 1 {
				if !yield(blockIndex*blockSize + bits.TrailingZeros64(mask)) {
					return
				}
			}
		}
	}
}

// CountOperators returns the number of distinct operators among servers. Operators of one network
// prefix count once, as in repair, unless the archive has fewer prefixes than a file has holders.
func CountOperators(servers []*ServerStatus) int {
	var seen [membership.MaxOperatorCount]bool
	count := 0
	for _, status := range servers {
		if operator := status.OperatorIndex + status.mergedOffset; !seen[operator] {
			seen[operator] = true
			count++
		}
	}
	return count
}

// MarkVerified reports, by server index, whether each server is verified.
func (s *Snapshot) MarkVerified() []bool {
	isVerified := make([]bool, len(s.Servers))
	for index, status := range s.Servers {
		isVerified[index] = status.State == Verified
	}
	return isVerified
}

// MeasureUnverified returns for how long the server has been unverified at now, the time of its snapshot, or 0 in another state.
func (s *ServerStatus) MeasureUnverified(now time.Time, policy *membership.Policy) time.Duration {
	if s.State != Unverified {
		return 0
	}
	duration := now.Sub(s.UnverifiedSince)
	duration = max(duration, duration+s.PriorUnverified) // The sum may overflow.
	if !s.AttestedAt.IsZero() {
		duration = max(duration, now.Sub(s.AttestedAt.Add(policy.PassLifetime)))
	}
	return duration
}

// IsActive reports whether the server is verified or unverified, and so neither excluded nor removed.
func (s *ServerStatus) IsActive() bool { return s.State == Verified || s.State == Unverified }

// IsRepairing reports whether the server's attestation names shard among its repairs.
func (s *ServerStatus) IsRepairing(shard uint32) bool {
	return slices.ContainsFunc(s.Repairs, func(repair attestation.Repair) bool { return repair.Shard == shard })
}
