package placement

import (
	"cmp"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const (
	// maxPrimaryCount bounds the primary copies of a shard, so that slower servers store some of the copies.
	maxPrimaryCount = 5
	// fastLinkMbit is the lowest rate of link class 0. Claiming a higher one gains nothing.
	fastLinkMbit = 1000
	// maxLinkClassSpread is the number of classes below a region's best that may hold its copies.
	maxLinkClassSpread = 2
)

// site is one operator's servers of one link class in one region.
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

// region holds the sites that may hold its primary copy of a shard: the best of each operator, best link class first.
type region struct {
	name          string
	sites         []site
	lastLinkClass int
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
			if added := w.listSites(members, operator, name); len(added) > 0 {
				sites = append(sites, added[0])
			}
		}
		if len(sites) == 0 {
			continue
		}
		slices.SortStableFunc(sites, func(a, b site) int { return cmp.Compare(a.linkClass, b.linkClass) })
		lastClass := sites[0].linkClass + maxLinkClassSpread
		sites = slices.DeleteFunc(sites, func(s site) bool { return s.linkClass > lastClass })
		regions = append(regions, region{name: name, sites: sites, lastLinkClass: lastClass})
	}
	return regions
}

// listSites returns the sites of operator in a region, best link class first.
func (w *weights) listSites(members *membership.Membership, operator weightedOperator, regionName string) (sites []site) {
	var regionWeight float64
	for _, server := range w.servers[operator.index] {
		if members.Servers[server.index].Region != regionName {
			continue
		}
		regionWeight += server.weight
		linkClass := classifyLink(members.Servers[server.index].LinkMbit)
		index, isFound := slices.BinarySearchFunc(sites, linkClass, func(s site, linkClass int) int { return cmp.Compare(s.linkClass, linkClass) })
		if !isFound {
			sites = slices.Insert(sites, index, site{operator: operator, linkClass: linkClass})
		}
		sites[index].servers = append(sites[index].servers, server)
	}
	totalWeight := w.servers[operator.index].sumWeights()
	for index := range sites {
		sites[index].regionFraction = regionWeight / totalWeight
		sites[index].serverFraction = sites[index].servers.sumWeights() / totalWeight
	}
	return sites
}

// appendPrimary appends to the empty slice chosen the holders of the primary copies of shard,
// best first. They have distinct prefixes.
func (w *weights) appendPrimary(chosen []candidate, shard uint32) []candidate {
	for _, region := range w.regions {
		uncoveredCost := sampleExponential(sampleUniform(uncoveredDomain, shard, 0)) / region.uncoveredShare
		if winner := w.chooseSite(region.sites, uncoveredCost, chosen, shard); winner.site != nil {
			chosen = insertCandidate(chosen, winner, maxPrimaryCount)
		}
	}
	return chosen
}

// chooseSite returns the site with the lowest cost below maxCost whose prefix is not in chosen, or a candidate without a site.
func (w *weights) chooseSite(sites []site, maxCost float64, chosen []candidate, shard uint32) (winner candidate) {
	for index := range sites {
		site := &sites[index]
		if cost := w.scoreSite(site, shard, maxCost); cost < maxCost && w.findByPrefix(chosen, w.prefixIndexes[site.operator.index]) < 0 {
			winner, maxCost = site.operator.score(shard), cost
			winner.site = site
		}
	}
	return winner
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
