package upload

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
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
	*router
	// candidates has, for each item, the operators that have signed or have an active transfer. holders are its new servers.
	candidates [][]int
	holders    [][]placement.ServerIndex
	// isUsable and isVerified are by server index.
	isUsable, isVerified []bool
}

func (c *collector) newAssignment() assignment {
	serverCount := len(c.Members.Servers)
	a := assignment{c.newRouter(), make([][]int, len(c.states)), make([][]placement.ServerIndex, len(c.states)), make([]bool, serverCount), make([]bool, serverCount)}
	for serverIndex, server := range c.Members.Servers {
		mirror, isKnown := c.Mirrors[server.Key]
		a.isUsable[serverIndex] = isKnown && server.State == membership.ServerActive && c.failures[server.Key] == nil
		a.isVerified[serverIndex] = mirror.Verified
	}
	if !a.hasVerifiedQuorum() {
		clear(a.isVerified)
	} else {
		for serverIndex, isVerified := range a.isVerified {
			a.loads[serverIndex].isSuspect = a.loads[serverIndex].isSuspect || !isVerified
		}
	}
	// The window extends past a draining server, as it does for reads and repair.
	for serverIndex, server := range c.Members.Servers {
		if errors.Is(c.failures[server.Key], errDraining) {
			a.isVerified[serverIndex] = false
		}
	}
	hasStalledPush := make([]bool, serverCount)
	for t := range c.running {
		hasStalledPush[t.server] = hasStalledPush[t.server] || (t.sources == nil && t.isStalled)
	}
	for index, state := range c.states {
		a.candidates[index] = slices.Clone(state.signers)
		for _, t := range state.transfers {
			// A job is not polled during the pushes, so it shares the fate of a push to its server.
			isFailed := t.sources != nil && !t.isRetry && (!a.isUsable[t.server] || hasStalledPush[t.server])
			if operator := c.Members.Servers[t.server].OperatorIndex; !t.isStalled && !isFailed && !slices.Contains(a.candidates[index], operator) {
				a.candidates[index] = append(a.candidates[index], operator)
			}
		}
	}
	return a
}

// assignHolders starts transfers until each item has enough receipts and active transfers for a quorum. If an item
// waits for substitutes, the result delivers when they may be used. Otherwise it is nil.
func (c *collector) assignHolders(ctx context.Context) (substitutionTimer <-chan time.Time) {
	a := c.newAssignment()
	// A starved holder gets another try beside the backups. After that the publisher's own bytes precede further backups.
	a.assignStarved(func(count int) bool { return count >= maxStarvationCount })
	a.assignRanked()
	a.assignStarved(func(count int) bool { return count < maxStarvationCount })
	c.starved = nil
	for _, serverIndex := range c.stalledServers {
		a.isUsable[serverIndex] = false
	}
	for index := range c.states {
		a.assignExtension(index)
		if a.hasEnoughCandidates(index) || c.Substitution == nil {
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
	a.routeItems(ctx, false)
	return substitutionTimer
}

func (a assignment) routeItems(ctx context.Context, isRetry bool) {
	for index, holders := range a.holders {
		a.routeItem(index, holders)
	}
	a.startTransfers(ctx, isRetry)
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

func (a assignment) hasEnoughCandidates(index int) bool { return a.rule.IsMetBy(a.candidates[index]) }

func (c *collector) getShard(index int) uint32 {
	return content.Shard(c.Items[index].Object.ID, c.Policy.ShardBits)
}

// assign is addHolder for a usable server.
func (a assignment) assign(index int, serverIndex placement.ServerIndex) {
	if a.isUsable[serverIndex] {
		a.addHolder(index, serverIndex)
	}
}

// addHolder adds a server to the new holders of an item, unless its operator is a candidate already.
func (a assignment) addHolder(index int, serverIndex placement.ServerIndex) {
	if operator := a.Members.Servers[serverIndex].OperatorIndex; !slices.Contains(a.candidates[index], operator) {
		a.candidates[index], a.holders[index] = append(a.candidates[index], operator), append(a.holders[index], serverIndex)
		a.states[index].offered = append(a.states[index].offered, serverIndex)
		a.loads[serverIndex].byteCount += a.Items[index].Object.Size
	}
}

// assignStarved offers the items that lack receipts again to the starved holders whose starvation count isSelected accepts.
func (a assignment) assignStarved(isSelected func(count int) bool) {
	for _, t := range a.starved {
		for _, index := range t.itemIndexes {
			if isSelected(a.starvationCounts[t.server]) && !a.rule.IsMetBy(a.states[index].signers) {
				a.assign(int(index), t.server)
			}
		}
	}
}

// assignRanked gives each item to all ranks of the holder target, and to as many of the
// other Policy.RankedHolderCount ranks as its quorum needs.
func (a assignment) assignRanked() {
	holderTarget := a.Policy.HolderTarget(a.Members.StoringOperatorCount())
	for index := range a.Items {
		if a.hasEnoughCandidates(index) {
			continue
		}
		for rank, serverIndex := range a.table.FindWindow(a.getShard(index), &a.Policy, nil) {
			if isNeeded := rank < holderTarget || !a.hasEnoughCandidates(index); isNeeded && !slices.Contains(a.states[index].offered, serverIndex) {
				a.assign(index, serverIndex)
			}
		}
	}
}

// assignExtension uses the verified servers that the window gains while few ranked ones are verified.
func (a assignment) assignExtension(index int) {
	if a.hasEnoughCandidates(index) {
		return
	}
	for _, serverIndex := range a.table.FindWindow(a.getShard(index), &a.Policy, a.isVerified) {
		if a.isVerified[serverIndex] && !slices.Contains(a.states[index].offered, serverIndex) && !a.hasEnoughCandidates(index) {
			a.assign(index, serverIndex)
		}
	}
}

// isWindowFull reports whether each server of an item's window is a candidate's or has refused an upload
// for lack of space. No server that is starting can then complete the quorum.
func (a assignment) isWindowFull(index int) bool {
	return !slices.ContainsFunc(a.table.FindWindow(a.getShard(index), &a.Policy, a.isVerified), func(serverIndex placement.ServerIndex) bool {
		server := a.Members.Servers[serverIndex]
		return !slices.Contains(a.candidates[index], server.OperatorIndex) && !errors.Is(a.failures[server.Key], errNoSpace)
	})
}

// assignSubstitutes uses the rest of the ranking, and then the operators' other servers. The window
// extends in the same order once the audits have found the failed servers.
func (a assignment) assignSubstitutes(index int) {
	shard := a.getShard(index)
	ranking := a.table.RankAll(shard)
	for _, serverIndex := range ranking {
		if !a.hasEnoughCandidates(index) && !slices.Contains(a.states[index].offered, serverIndex) {
			a.assign(index, serverIndex)
		}
	}
	for _, serverIndex := range ranking {
		if sibling, found := a.table.ChooseServer(shard, a.Members.Servers[serverIndex].OperatorIndex, a.isUsable); found && !a.hasEnoughCandidates(index) {
			a.assign(index, sibling)
		}
	}
}
