package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const (
	// secondaryFormat is the first archive format whose rankings have secondary copies.
	secondaryFormat = 4
	// maxSecondaryFillFactor bounds a site's primary and secondary copies together, as a multiple of its servers' share without regions.
	maxSecondaryFillFactor = 2
	// regionWeightJitter is the largest relative amount that a shard adds to a region's weight. A small change
	// of two similar weights then reorders their regions for few shards.
	regionWeightJitter = 0.25
)

// secondaryRegion holds the sites that may hold a region's second copy of a shard. A site's share is its limit.
type secondaryRegion struct {
	sites []site
	// weight is that of all servers of the region.
	weight float64
}

// listSecondaryRegions has a site for each operator and link class. It gets what its primary copies leave of
// maxSecondaryFillFactor, halved for each class below those of primary copies. An operator's sites stay within its limit together.
func (w *weights) listSecondaryRegions(members *membership.Membership, limits shareLimits) []secondaryRegion {
	secondaries := make([]secondaryRegion, len(w.regions))
	for regionIndex, primary := range w.regions {
		secondary := &secondaries[regionIndex]
		for _, operator := range slices.Concat(w.groups...) {
			sites := w.listSites(members, operator, primary.name)
			var primaryShare, totalShare float64
			if index := slices.IndexFunc(primary.sites, func(s site) bool { return s.operator == operator }); index >= 0 {
				primaryShare = primary.sites[index].share
			}
			for index := range sites {
				s := &sites[index]
				secondary.weight += s.servers.sumWeights()
				s.share = limits.computeServerLimit(s, maxSecondaryFillFactor)
				if index == 0 {
					s.share = max(0, s.share-primaryShare)
				}
				s.share = math.Ldexp(s.share, min(0, primary.lastLinkClass-s.linkClass))
				totalShare += s.share
			}
			for _, s := range sites {
				if room := limits.computeOperatorLimit(&s) - primaryShare; s.share > 0 && room > 0 {
					s.share /= max(1, totalShare/room)
					secondary.sites = append(secondary.sites, s)
				}
			}
		}
	}
	return secondaries
}

// appendSecondary appends a further holder in each region to chosen, larger regions first, up to nominalHolderCount.
func (w *weights) appendSecondary(chosen []candidate, shard uint32) []candidate {
	var orderBuffer [membership.MaxRegionCount]int
	order := orderBuffer[:len(w.secondaries)]
	for index := range order {
		order[index] = index
	}
	computeWeight := func(index int) float64 {
		return w.secondaries[index].weight * (1 + float64(regionWeightJitter*sampleUniform(regionOrderDomain, shard, index)))
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(computeWeight(b), computeWeight(a)) })
	for _, regionIndex := range order {
		if len(chosen) == nominalHolderCount {
			break
		}
		// No site wins more than its share, also when the prefixes of others are taken.
		sites, uncoveredShare := w.secondaries[regionIndex].sites, 1.0
		for index := 0; index < len(sites) && uncoveredShare > 0; index++ {
			if w.findByPrefix(chosen, w.prefixIndexes[sites[index].operator.index]) < 0 {
				uncoveredShare = max(0, uncoveredShare-sites[index].share)
			}
		}
		uncoveredCost := sampleExponential(sampleUniform(uncoveredDomain, shard, 1+regionIndex)) / uncoveredShare
		if winner := w.chooseSite(sites, uncoveredCost, chosen, shard); winner.site != nil {
			chosen = append(chosen, winner)
		}
	}
	return chosen
}
