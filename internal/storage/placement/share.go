package placement

import (
	"cmp"
	"slices"
)

const (
	// nominalHolderCount is the number of copies for which the limits on shares are computed. It is
	// the default Policy.HolderCount, and is fixed so that a change of policy changes no ranking.
	nominalHolderCount = 7
	// maxFillFactor bounds a site's primary copies, as a multiple of its servers' share without regions.
	maxFillFactor = 16
	// shareIterationCount is the number of fixed-point iterations in assignShares.
	shareIterationCount = 8
)

// assignShares divides each region's primary copy of the archive among its sites, and deletes the sites
// that get none of it.
//
// The limits depend on the mean number of primary copies, which is lower where they leave a region
// partly uncovered. The iteration starts from full coverage and converges from above.
func (w *weights) assignShares() (limits shareLimits) {
	primaryCount := float64(len(w.regions))
	for range shareIterationCount {
		limits = w.computeLimits(min(primaryCount, maxPrimaryCount))
		primaryCount = 0
		for index := range w.regions {
			w.regions[index].fillSites(limits)
			primaryCount += 1 - w.regions[index].uncoveredShare
		}
	}
	for index, region := range w.regions {
		w.regions[index].sites = slices.DeleteFunc(region.sites, func(s site) bool { return s.share == 0 })
	}
	return limits
}

// shareLimits bounds the shares of sites.
type shareLimits struct {
	totalWeight float64
	// regionalFactors is by operator index. It is the multiple of the operator's share without regions that its sites may hold.
	regionalFactors []float64
}

// computeLimits returns the limits when a shard has primaryCount primary copies on average.
// Together with its other copies, a prefix then holds at most weightCapFactor
// times what it, or the median prefix if that is less, holds without regions.
func (w *weights) computeLimits(primaryCount float64) shareLimits {
	limits := shareLimits{regionalFactors: make([]float64, len(w.prefixIndexes))}
	prefixWeights := make([]float64, len(w.groups))
	for index, group := range w.groups {
		for _, operator := range group {
			prefixWeights[index] += operator.getWeight()
		}
		limits.totalWeight += prefixWeights[index]
	}
	medianWeight := findMedian(prefixWeights)
	nonRegionalFactor := 1 - primaryCount/nominalHolderCount
	for operatorIndex, prefixIndex := range w.prefixIndexes {
		limits.regionalFactors[operatorIndex] = max(0, weightCapFactor/max(1, prefixWeights[prefixIndex]/medianWeight)-nonRegionalFactor)
	}
	return limits
}

// computeOperatorLimit returns the largest total share of the sites that the operator of s has in its region.
func (l shareLimits) computeOperatorLimit(s *site) float64 {
	return l.regionalFactors[s.operator.index] * s.operator.getWeight() * s.regionFraction * nominalHolderCount / l.totalWeight
}

// computeServerLimit returns fillFactor times the share of the servers of s without regions.
func (l shareLimits) computeServerLimit(s *site, fillFactor float64) float64 {
	return fillFactor * s.servers.sumWeights() * nominalHolderCount / l.totalWeight
}

// fillSites gives the sites of the best link class shares in proportion to their weights, up to
// their limits. What exceeds the limits of a whole class goes to the next one.
func (r *region) fillSites(limits shareLimits) {
	type allocation struct {
		*site
		weight, limit float64
	}
	allocations := make([]allocation, len(r.sites))
	remainingWeights := map[int]float64{}
	for index := range r.sites {
		site := &r.sites[index]
		allocations[index] = allocation{site, site.servers.sumWeights(), min(limits.computeOperatorLimit(site), limits.computeServerLimit(site, maxFillFactor))}
		remainingWeights[site.linkClass] += allocations[index].weight
	}
	// The sites that reach their limits go first, so that the later ones divide the excess.
	slices.SortStableFunc(allocations, func(a, b allocation) int {
		return cmp.Or(cmp.Compare(a.linkClass, b.linkClass), cmp.Compare(a.limit/a.weight, b.limit/b.weight))
	})
	r.uncoveredShare = 1
	for _, a := range allocations {
		a.share = min(a.limit, r.uncoveredShare/max(1, remainingWeights[a.linkClass]/a.weight))
		r.uncoveredShare -= a.share
		remainingWeights[a.linkClass] -= a.weight
	}
}
