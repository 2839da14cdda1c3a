package upload

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// Substitution governs the use of substitutes: servers outside an object's placement window, which
// readers and repairers ask only as a last resort. The attempts to save one batch share it, and
// must not run concurrently. See journal/stranded-file.md.
type Substitution struct {
	// Delay is how long a window must have had too few working servers before a substitute is used.
	// It does not apply to a window that lacks only space.
	Delay time.Duration

	firstShortfallAt time.Time
	items            map[content.Object]Item
}

// recordShortfall returns the time until substitutes may be used.
func (s *Substitution) recordShortfall() time.Duration {
	if s.firstShortfallAt.IsZero() {
		s.firstShortfallAt = time.Now()
	}
	return s.Delay - time.Since(s.firstShortfallAt)
}

func (s *Substitution) addItem(item Item) {
	if s.items == nil {
		s.items = map[content.Object]Item{}
	}
	s.items[item.Object] = item
}

// ListItems returns the items that have been offered to a substitute although their window was not full, for [Batch.Replicate].
func (s *Substitution) ListItems() []Item { return slices.Collect(maps.Values(s.items)) }

// assignment is one round of new transfers.
type assignment struct {
	*collector
	// itemIndexes holds the items to offer to each server.
	itemIndexes map[signing.PublicKey][]uint32
	// isUsable and isVerified are by server index.
	isUsable, isVerified []bool
}

// assignHolders starts transfers until each item has been offered to the ranks of the holder target,
// and has enough receipts and active transfers for a quorum. If an item waits for substitutes, the
// result delivers when they may be used. Otherwise it is nil.
func (c *collector) assignHolders(ctx context.Context) (substitutionTimer <-chan time.Time) {
	serverCount := len(c.Members.Servers)
	a := assignment{c, map[signing.PublicKey][]uint32{}, make([]bool, serverCount), make([]bool, serverCount)}
	for serverIndex, server := range c.Members.Servers {
		mirror, isKnown := c.Mirrors[server.Key]
		a.isUsable[serverIndex] = isKnown && server.State == membership.ServerActive && c.failures[server.Key] == nil
		a.isVerified[serverIndex] = mirror.Verified
	}
	if !a.hasVerifiedQuorum() {
		clear(a.isVerified)
	}
	// The window extends past a draining server, as it does for reads and repair.
	for serverIndex, server := range c.Members.Servers {
		if errors.Is(c.failures[server.Key], errDraining) {
			a.isVerified[serverIndex] = false
		}
	}
	for index := range c.states {
		a.assignRanked(index)
	}
	for _, serverIndex := range c.stalledServers {
		a.isUsable[serverIndex] = false
	}
	for index := range c.states {
		a.assignExtension(index)
		if c.hasEnoughCandidates(index) || c.Substitution == nil {
			continue
		}
		if a.isWindowFull(index) {
			a.assignSubstitutes(index)
		} else if delay := c.Substitution.recordShortfall(); delay <= 0 {
			c.Substitution.addItem(c.Items[index])
			a.assignSubstitutes(index)
		} else if substitutionTimer == nil {
			substitutionTimer = time.After(delay)
		}
	}
	for server, indexes := range a.itemIndexes {
		for offered := range slices.Chunk(indexes, protocol.MaxUploadObjects) {
			c.startTransfer(ctx, &transfer{batch: c, mirror: c.Mirrors[server], itemIndexes: offered})
		}
	}
	return substitutionTimer
}

// hasVerifiedQuorum reports whether more than two thirds of the operators have a verified server. The
// first servers to start after a power loss verify each other, which says nothing about the rest.
func (a assignment) hasVerifiedQuorum() bool {
	operators := map[int]bool{}
	for serverIndex, isVerified := range a.isVerified {
		if isVerified {
			operators[a.Members.Servers[serverIndex].OperatorIndex] = true
		}
	}
	return len(operators) >= membership.QuorumSize(a.Members.StoringOperatorCount())
}

func (c *collector) hasEnoughCandidates(index int) bool {
	return c.rule.IsMetBy(c.states[index].candidates)
}

func (c *collector) getShard(index int) uint32 {
	return content.Shard(c.Items[index].Object.ID, c.Policy.ShardBits)
}

// assign adds an item to the transfer of a usable server, unless its operator is a candidate already.
func (a assignment) assign(index int, serverIndex placement.ServerIndex) {
	server, state := a.Members.Servers[serverIndex], &a.states[index]
	if !a.isUsable[serverIndex] || slices.Contains(state.candidates, server.OperatorIndex) {
		return
	}
	a.itemIndexes[server.Key] = append(a.itemIndexes[server.Key], uint32(index))
	state.candidates = append(state.candidates, server.OperatorIndex)
}

// assignRanked continues through the best-ranked Policy.RankedHolderCount servers.
func (a assignment) assignRanked(index int) {
	state, ranking := &a.states[index], a.table.FindWindow(a.getShard(index), &a.Policy, nil)
	holderTarget := a.Policy.HolderTarget(a.Members.StoringOperatorCount())
	for ; state.nextRank < len(ranking) && (state.nextRank < holderTarget || !a.hasEnoughCandidates(index)); state.nextRank++ {
		a.assign(index, ranking[state.nextRank])
	}
}

// assignExtension uses the verified servers that the window gains while few ranked ones are verified.
func (a assignment) assignExtension(index int) {
	if a.hasEnoughCandidates(index) {
		return
	}
	for _, serverIndex := range a.table.FindWindow(a.getShard(index), &a.Policy, a.isVerified)[a.states[index].nextRank:] {
		if a.isVerified[serverIndex] && !a.hasEnoughCandidates(index) {
			a.assign(index, serverIndex)
		}
	}
}

// isWindowFull reports whether each server of an item's window is a candidate's or has refused an upload
// for lack of space. No server that is starting can then complete the quorum.
func (a assignment) isWindowFull(index int) bool {
	return !slices.ContainsFunc(a.table.FindWindow(a.getShard(index), &a.Policy, a.isVerified), func(serverIndex placement.ServerIndex) bool {
		server := a.Members.Servers[serverIndex]
		return !slices.Contains(a.states[index].candidates, server.OperatorIndex) && !errors.Is(a.failures[server.Key], errNoSpace)
	})
}

// assignSubstitutes uses the rest of the ranking, and then the operators' other servers. The window
// extends in the same order once the audits have found the failed servers.
func (a assignment) assignSubstitutes(index int) {
	shard := a.getShard(index)
	ranking := a.table.RankAll(shard)
	for _, serverIndex := range ranking[a.states[index].nextRank:] {
		if !a.hasEnoughCandidates(index) {
			a.assign(index, serverIndex)
		}
	}
	for _, serverIndex := range ranking {
		if sibling, found := a.table.ChooseServer(shard, a.Members.Servers[serverIndex].OperatorIndex, a.isUsable); found && !a.hasEnoughCandidates(index) {
			a.assign(index, sibling)
		}
	}
}
