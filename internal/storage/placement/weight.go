package placement

import (
	"math"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// weightCapFactor bounds the weight of one prefix, as a multiple of the median prefix's.
const weightCapFactor = 4

type weightedOperator struct {
	index         int
	inverseWeight float64
}

// prefixGroup holds the storing operators of one network prefix, in index order.
type prefixGroup []weightedOperator

// score divides a uniform hash by the weight (sequential Poisson sampling), which makes the
// probability of a top rank proportional to the weight.
func (o weightedOperator) score(shard uint32) candidate {
	return candidate{operatorIndex: o.index, cost: float64(int64(hashSlot(operatorDomain, shard, o.index)>>11)) * o.inverseWeight}
}

func (o weightedOperator) getWeight() float64 { return 1 / o.inverseWeight }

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
	weightCap := weightCapFactor * findMedian(capacities)
	for groupIndex, group := range groups {
		excess := max(1, capacities[groupIndex]/weightCap)
		for index := range group {
			group[index].inverseWeight = excess / getCapacity(group[index].index)
		}
	}
	return groups
}

// findMedian returns the lower median of values, which must not be empty.
func findMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

type weightedServer struct {
	index  int
	weight float64
}

// serverGroup holds servers of one operator.
type serverGroup []weightedServer

// weighServers weights an operator's active servers by their capacities, scaled down so that they
// total at most the operator's weight. A server of unknown capacity has an equal part of the operator's.
func weighServers(members *membership.Membership, operator weightedOperator) serverGroup {
	indexes := members.ActiveServers(operator.index)
	defaultCapacity := float64(max(1, members.Operators[operator.index].CapacityBytes)) / float64(len(indexes))
	servers := make(serverGroup, len(indexes))
	for position, index := range indexes {
		servers[position] = weightedServer{index, defaultCapacity}
		if capacityBytes := members.Servers[index].CapacityBytes; capacityBytes > 0 {
			servers[position].weight = float64(capacityBytes)
		}
	}
	excess := max(1, servers.sumWeights()/operator.getWeight())
	for position := range servers {
		servers[position].weight /= excess
	}
	return servers
}

func (g serverGroup) sumWeights() (total float64) {
	for _, server := range g {
		total += server.weight
	}
	return total
}

// chooseServer returns the best-ranked server for shard among those that eligible marks, or among
// all if it is nil. With equal weights, that is the server with the highest hash.
func (g serverGroup) chooseServer(shard uint32, eligible []bool) (best ServerIndex, found bool) {
	bestCost := math.Inf(1)
	for _, server := range g {
		if eligible != nil && !eligible[server.index] {
			continue
		}
		if cost := sampleExponential(sampleUniform(serverDomain, shard, server.index)) / server.weight; cost <= bestCost {
			best, bestCost, found = ServerIndex(server.index), cost, true
		}
	}
	return best, found
}
