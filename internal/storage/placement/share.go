package placement

import (
	"cmp"
	"slices"
)

const (
	// nominalHolderCount is the number of copies for which the limits on shares are computed. It is
	// the default Policy.HolderCount, and is fixed so that a change of policy changes no ranking.
	nominalHolderCount = 7
	// maxFillFactor bounds a site's share, as a multiple of its servers' share without regions.
	maxFillFactor = 16
	// shareIterationCount is the number of fixed-point iterations in assignShares.
	shareIterationCount = 8
)

// assignShares divides each region's copy of the archive among its sites, and deletes the sites
// that get none of it.
//
// The limits depend on the mean number of regional copies, which is lower where they leave a region
// partly uncovered. The iteration starts from full coverage and converges from above.
func (w *weights) assignShares() {
	if len(w.regions) == 0 {
		return
	}
	regionalCount := float64(len(w.regions))
	for range shareIterationCount {
		getLimit := w.computeLimits(min(regionalCount, maxRegionalCount))
		regionalCount = 0
		for index := range w.regions {
			w.regions[index].fillSites(getLimit)
			regionalCount += 1 - w.regions[index].uncoveredShare
		}
	}
	for index, region := range w.regions {
		w.regions[index].sites = slices.DeleteFunc(region.sites, func(s site) bool { return s.share == 0 })
	}
}

// computeLimits returns the largest share of each site when a shard has regionalCount regional
// copies on average. Together with its other copies, a prefix then holds at most weightCapFactor
// times what it, or the median prefix if that is less, holds without regions.
func (w *weights) computeLimits(regionalCount float64) func(*site) float64 {
	var totalWeight float64
	prefixWeights := make([]float64, len(w.groups))
	for index, group := range w.groups {
		for _, operator := range group {
			prefixWeights[index] += operator.getWeight()
		}
		totalWeight += prefixWeights[index]
	}
	medianWeight := findMedian(prefixWeights)
	nonRegionalFactor := 1 - regionalCount/nominalHolderCount
	return func(s *site) float64 {
		prefixWeight := prefixWeights[w.prefixIndexes[s.operator.index]]
		regionalFactor := max(0, weightCapFactor/max(1, prefixWeight/medianWeight)-nonRegionalFactor)
		operatorLimit := regionalFactor * s.operator.getWeight() * s.regionFraction
		serverLimit := maxFillFactor * s.servers.sumWeights()
		return min(operatorLimit, serverLimit) * nominalHolderCount / totalWeight
	}
}

// fillSites gives the sites of the best link class shares in proportion to their weights, up to
// their limits. What exceeds the limits of a whole class goes to the next one.
func (r *region) fillSites(getLimit func(*site) float64) {
	type allocation struct {
		*site
		weight, limit float64
	}
	allocations := make([]allocation, len(r.sites))
	remainingWeights := map[int]float64{}
	for index := range r.sites {
		site := &r.sites[index]
		allocations[index] = allocation{site, site.servers.sumWeights(), getLimit(site)}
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
