package trustfile

import (
	"cmp"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// AddServers adds active servers of members to f, one for each operator, up to [SuggestedURLCount].
// New readers send their first lookup to these, so each region gets its fastest ones in turn.
// findURL returns the public URL of the server at an index of members.Servers, or "" to omit it.
func (f *File) AddServers(members *membership.Membership, findURL func(index int) string) {
	type seed struct {
		*membership.Server
		url          string
		rankInRegion int
	}
	var seeds []seed
	for index := range members.Servers {
		// One malformed URL would make the whole file invalid.
		url, err := ParseServerURL(findURL(index))
		if err == nil && members.Servers[index].State == membership.ServerActive {
			seeds = append(seeds, seed{Server: &members.Servers[index], url: url})
		}
	}
	slices.SortStableFunc(seeds, func(a, b seed) int { return cmp.Compare(b.LinkMbit, a.LinkMbit) })
	isOperatorListed, countByRegion := map[int]bool{}, map[string]int{}
	var selected []seed
	for _, next := range seeds {
		if !isOperatorListed[next.OperatorIndex] {
			isOperatorListed[next.OperatorIndex] = true
			next.rankInRegion = countByRegion[next.Region]
			countByRegion[next.Region]++
			selected = append(selected, next)
		}
	}
	slices.SortStableFunc(selected, func(a, b seed) int { return cmp.Compare(a.rankInRegion, b.rankInRegion) })
	for _, next := range selected {
		if !slices.Contains(f.ServerURLs, next.url) && len(f.ServerURLs) < SuggestedURLCount {
			f.ServerURLs = append(f.ServerURLs, next.url)
		}
		if next.Region != "" && slices.Contains(f.ServerURLs, next.url) {
			if f.ServerRegions == nil {
				f.ServerRegions = map[string]string{}
			}
			f.ServerRegions[next.url] = next.Region
		}
	}
}
