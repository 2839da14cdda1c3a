package placement

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// maxWindowFactor bounds an extended window, in multiples of Policy.RankedHolderCount. It
// bounds what the servers on the small side of a partition take on.
const maxWindowFactor = 4

// FindWindow returns the servers among which uploads, reads and repair look for shard, best first:
// the best-ranked Policy.RankedHolderCount. If usable, by server index, marks fewer of those than
// the holder target, the window extends down the ranking, and then to the other servers of the
// operators in it. A nil usable never extends it. The caller must not modify the result.
func (t *Table) FindWindow(shard uint32, policy *membership.Policy, usable []bool) []ServerIndex {
	window := t.RankFirst(shard, policy.RankedHolderCount)
	if usable == nil {
		return window
	}
	shortfall := policy.HolderTarget(t.members.StoringOperatorCount())
	for _, index := range window {
		if usable[index] {
			shortfall--
			if shortfall == 0 {
				return window
			}
		}
	}
	rank := len(window)
	for window = t.RankFirst(shard, maxWindowFactor*policy.RankedHolderCount); rank < len(window); rank++ {
		if usable[window[rank]] {
			shortfall--
			if shortfall == 0 {
				return slices.Clip(window[:rank+1])
			}
		}
	}
	for _, index := range window {
		if !usable[index] && shortfall > 0 {
			if sibling, found := t.ChooseServer(shard, t.members.Servers[index].OperatorIndex, usable); found {
				window, shortfall = append(window, sibling), shortfall-1
			}
		}
	}
	return window
}
