package client

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// nearServerCount is the number of servers among which the scheduler chooses for a lookup at first.
const nearServerCount = 6

// serverList names the servers that can answer lookups. It keeps the seeds, which the user supplied,
// apart from the servers that a holder map named, so that a false map cannot displace the seeds.
type serverList struct {
	downloader *download.Downloader
	seeds      []download.Mirror
	// preferredURL is Options.ServerURL, which is then the first seed.
	preferredURL string
	// order makes each client prefer other servers, and the same ones in every map.
	order   maphash.Seed
	learned atomic.Pointer[learnedServers]
}

type learnedServers struct {
	// near has servers of the reader's region, of distinct operators, and nearSeed is one of the seeds.
	near     []download.Mirror
	nearSeed download.Mirror
	all      []download.Mirror
}

func newServerList(downloader *download.Downloader, firstURL string, archive *trustfile.File) (*serverList, error) {
	list := &serverList{downloader: downloader, order: maphash.MakeSeed()}
	urls := archive.ServerURLs
	if firstURL != "" {
		parsed, err := trustfile.ParseServerURL(firstURL)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
		}
		list.preferredURL, urls = parsed, append([]string{parsed}, urls...)
	}
	for _, url := range urls {
		list.seeds = append(list.seeds, download.Mirror{URL: url, Region: archive.ServerRegions[url], Verified: true})
	}
	return list, nil
}

// setLearned takes the servers of a holder map, and the caches among them in the reader's region.
func (l *serverList) setLearned(mirrors, regionCaches []download.Mirror, region string) {
	compareByOrder := func(a, b download.Mirror) int {
		return cmp.Compare(maphash.String(l.order, a.URL), maphash.String(l.order, b.URL))
	}
	learned := &learnedServers{all: slices.Concat(l.seeds, mirrors), nearSeed: l.seeds[0]}
	if l.preferredURL == "" {
		seeds := slices.SortedFunc(slices.Values(l.seeds), compareByOrder)
		learned.nearSeed = seeds[max(0, slices.IndexFunc(seeds, func(seed download.Mirror) bool { return seed.Region == region }))]
	}
	for _, cache := range slices.SortedFunc(slices.Values(regionCaches), compareByOrder) {
		isOperatorListed := slices.ContainsFunc(learned.near, func(other download.Mirror) bool { return other.Operator == cache.Operator })
		if !isOperatorListed && len(learned.near) < nearServerCount {
			learned.near = append(learned.near, cache)
		}
	}
	learned.near = append(learned.near, learned.nearSeed)
	l.learned.Store(learned)
}

func (l *serverList) planLookup(plan askPlan) download.Lookup {
	lookup := download.Lookup{Mirrors: l.seeds, PreferredURL: l.preferredURL, AnswerCount: plan.answerCount, Waits: plan.waits}
	if !plan.isSmall {
		lookup.ServiceTime = max(largeAnswerTime, plan.expectedDuration)
	}
	all := l.seeds
	if learned := l.learned.Load(); learned != nil {
		lookup.Mirrors, all = learned.near, learned.all
		if plan.answerCount > 1 {
			lookup.PreferredURL = learned.nearSeed.URL // One map must not choose every server of a poll.
		}
	}
	lookup.MayRelay = plan.relay != nil
	if lookup.MayRelay && plan.relay.cache != nil && l.preferredURL == "" {
		lookup.Mirrors, lookup.PreferredURL = append([]download.Mirror{*plan.relay.cache}, lookup.Mirrors...), plan.relay.cache.URL
	}
	if plan.isRandom {
		lookup.Mirrors, lookup.PreferredURL = []download.Mirror{l.seeds[rand.IntN(len(l.seeds))]}, ""
		if rand.IntN(2) == 0 {
			lookup.Mirrors[0] = all[rand.IntN(len(all))]
		}
		if l.downloader.IsDown(lookup.Mirrors[0].URL) {
			lookup.Mirrors = all
		}
	}
	lookup.ListOthers = func() []download.Mirror { return all }
	return lookup
}
