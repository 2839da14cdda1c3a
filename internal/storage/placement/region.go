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
	// regionFraction is the part of the operator's capacity that is in the region, in any class.
	regionFraction float64
	// serverFraction is the part of the operator's capacity that servers have.
	serverFraction float64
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
	totalWeight := w.servers[operator.index].sumWeights()
	result.regionFraction = regionWeight / totalWeight
	result.serverFraction = result.servers.sumWeights() / totalWeight
	return result
}

// appendRegional appends to the empty slice chosen the holders of the regional copies of shard,
// best first. They have distinct prefixes.
func (w *weights) appendRegional(chosen []candidate, shard uint32) []candidate {
	for _, region := range w.regions {
		var best *site
		bestCost := sampleExponential(sampleUniform(uncoveredDomain, shard, 0)) / region.uncoveredShare
		for index := range region.sites {
			site := &region.sites[index]
			cost := w.scoreSite(site, shard, bestCost)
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

// scoreSite returns an exponential sample divided by the site's share. The sample is lowest where the
// operator ranks well without regions and its server is then in the site, so an existing copy on a
// fast server becomes the regional one and does not move. For a result that cannot be
// below maxCost, it returns maxCost.
func (w *weights) scoreSite(s *site, shard uint32, maxCost float64) float64 {
	operatorSample := sampleUniform(operatorDomain, shard, s.operator.index)
	if lowerBound := s.serverFraction * operatorSample / s.share; lowerBound >= maxCost {
		return maxCost
	}
	chosen, _ := w.servers[s.operator.index].chooseServer(shard, nil)
	// The two cases cover intervals whose lengths are their probabilities, so the result is uniform.
	uniform := (1 - s.serverFraction) * (1 - operatorSample)
	if slices.ContainsFunc(s.servers, func(server weightedServer) bool { return server.index == int(chosen) }) {
		uniform = 1 - float64(s.serverFraction*operatorSample)
	}
	return sampleExponential(uniform) / s.share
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
