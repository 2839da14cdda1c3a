package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const (
	// maxRegionalCount bounds the regional copies of a shard, so that slower servers store some of
	// the copies, and the holders from before the regions stay in the window.
	maxRegionalCount = 5
	// fastLinkMbit is the lowest rate of link class 0. Claiming a higher one gains nothing.
	fastLinkMbit = 1000
	// maxLinkClassSpread is the number of classes below a region's best that may hold its copy.
	maxLinkClassSpread = 2
)

// site is one operator's servers of its best link class in one region.
type site struct {
	operator  weightedOperator
	servers   serverGroup
	linkClass int
	// operatorFraction is the part of the operator's capacity that is in the region, in any class.
	operatorFraction float64
	// share is the fraction of all shards whose regional copy the site holds.
	share float64
}

// region holds the sites that may hold its copy of a shard, best link class first.
type region struct {
	sites []site
	// uncoveredShare is the fraction of all shards that exceeds the limits of the sites.
	uncoveredShare float64
}

// classifyLink returns 0 for a fast link, and one more for each halving of the rate.
// An unknown rate has the last class.
func classifyLink(linkMbit int) (linkClass int) {
	for threshold := fastLinkMbit; linkMbit < threshold; threshold /= 2 {
		linkClass++
	}
	return linkClass
}

// listRegions returns the regions that have an active server, without shares.
func (w *weights) listRegions(members *membership.Membership) []region {
	var regions []region
	for _, name := range slices.Sorted(slices.Values(members.Regions)) {
		var sites []site
		for _, operator := range slices.Concat(w.groups...) {
			if added := w.buildSite(members, operator, name); len(added.servers) > 0 {
				sites = append(sites, added)
			}
		}
		if len(sites) == 0 {
			continue
		}
		slices.SortStableFunc(sites, func(a, b site) int { return cmp.Compare(a.linkClass, b.linkClass) })
		lastClass := sites[0].linkClass + maxLinkClassSpread
		sites = slices.DeleteFunc(sites, func(s site) bool { return s.linkClass > lastClass })
		regions = append(regions, region{sites: sites})
	}
	return regions
}

func (w *weights) buildSite(members *membership.Membership, operator weightedOperator, regionName string) site {
	result := site{operator: operator, linkClass: math.MaxInt}
	var regionWeight float64
	for _, server := range w.servers[operator.index] {
		if members.Servers[server.index].Region != regionName {
			continue
		}
		regionWeight += server.weight
		linkClass := classifyLink(members.Servers[server.index].LinkMbit)
		if linkClass < result.linkClass {
			result.linkClass, result.servers = linkClass, nil
		}
		if linkClass == result.linkClass {
			result.servers = append(result.servers, server)
		}
	}
	result.operatorFraction = regionWeight / w.servers[operator.index].sumWeights()
	return result
}

// appendRegional appends to the empty slice chosen the holders of the regional copies of shard,
// best first. They have distinct prefixes.
func (w *weights) appendRegional(chosen []candidate, shard uint32) []candidate {
	for _, region := range w.regions {
		var best *site
		bestCost := sampleExponential(hashSlot(uncoveredDomain, shard, 0)) / region.uncoveredShare
		for index := range region.sites {
			site := &region.sites[index]
			// The complement favors a low hash, as score does. The winner is then often a holder
			// without regions too, and its copy does not move.
			cost := sampleExponential(^hashSlot(operatorDomain, shard, site.operator.index)) / site.share
			if cost < bestCost && w.findByPrefix(chosen, w.prefixIndexes[site.operator.index]) < 0 {
				best, bestCost = site, cost
			}
		}
		if best != nil {
			winner := best.operator.score(shard)
			winner.site = best
			chosen = insertCandidate(chosen, winner, maxRegionalCount)
		}
	}
	return chosen
}

// findByPrefix returns the operator index of the first candidate with prefixIndex, or -1.
func (w *weights) findByPrefix(candidates []candidate, prefixIndex int) int {
	for _, candidate := range candidates {
		if w.prefixIndexes[candidate.operatorIndex] == prefixIndex {
			return candidate.operatorIndex
		}
	}
	return -1
}
