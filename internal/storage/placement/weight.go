package placement

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// weightCapFactor bounds the weight of one prefix, as a multiple of the median prefix's.
const weightCapFactor = 4

// Domains of [hashSlot].
const (
	operatorDomain = 1
	serverDomain   = 2
)

type weightedOperator struct {
	index         int
	inverseWeight float64
}

// prefixGroup holds the storing operators of one network prefix, in index order.
type prefixGroup []weightedOperator

// score divides a uniform hash by the weight (sequential Poisson sampling), which makes the
// probability of a top rank proportional to the weight. One IEEE 754 multiplication has the
// same result on every platform; a logarithm would not.
func (o weightedOperator) score(shard uint32) candidate {
	return candidate{o.index, float64(int64(hashSlot(operatorDomain, shard, o.index)>>11)) * o.inverseWeight}
}

// groupOperators weights each operator by its certified capacity. The operators of one prefix
// share one capped weight, so admitting more of them attracts no more shards.
func groupOperators(members *membership.Membership) []prefixGroup {
	var groups []prefixGroup
	var capacities []float64
	groupIndexes := map[string]int{}
	getCapacity := func(index int) float64 { return float64(max(1, members.Operators[index].CapacityBytes)) }
	for index, operator := range members.Operators {
		if len(members.ActiveServers(index)) == 0 {
			continue
		}
		groupIndex, found := groupIndexes[operator.Prefix]
		if !found {
			groupIndex, groupIndexes[operator.Prefix] = len(groups), len(groups)
			groups, capacities = append(groups, nil), append(capacities, 0)
		}
		groups[groupIndex] = append(groups[groupIndex], weightedOperator{index: index})
		capacities[groupIndex] += getCapacity(index)
	}
	if len(groups) == 0 {
		return nil
	}
	weightCap := weightCapFactor * slices.Sorted(slices.Values(capacities))[(len(capacities)-1)/2]
	for groupIndex, group := range groups {
		excess := max(1, capacities[groupIndex]/weightCap)
		for index := range group {
			group[index].inverseWeight = excess / getCapacity(group[index].index)
		}
	}
	return groups
}

// hashSlot applies the SplitMix64 output function to domain<<56 | shard<<24 | index. The
// inputs are not attacker-chosen, so the hash needs to be uniform but not cryptographic.
func hashSlot(domain uint64, shard uint32, index int) uint64 {
	state := (domain<<56 | uint64(shard)<<24 | uint64(index)) * 0x9e3779b97f4a7c15
	state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
	state = (state ^ state>>27) * 0x94d049bb133111eb
	return state ^ state>>31
}
