package session

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// nearServerCount is the number of servers among which the scheduler chooses for a lookup at first.
const nearServerCount = 6

// serverList names the servers that can answer lookups. It keeps the seeds, which the user supplied,
// apart from the servers that a holder map named, so that a false map cannot displace the seeds.
type serverList struct {
	Downloader *download.Downloader
	Seeds      []download.Mirror
	// preferredURL is Options.ServerURL, which is then the first seed.
	preferredURL string
	// order makes each client prefer other servers, and the same ones in every map.
	order   maphash.Seed
	learned atomic.Pointer[learnedServers]
}

type learnedServers struct {
	// byRegion has every region and "", because probes that end later may find a nearer one.
	byRegion map[string]nearServers
	all      []download.Mirror
}

// nearServers has servers of one region, of distinct operators, followed by seed.
type nearServers struct {
	mirrors []download.Mirror
	seed    download.Mirror
}

func newServerList(downloader *download.Downloader, firstURL string, archive *trustfile.File) (*serverList, error) {
	list := &serverList{Downloader: downloader, order: maphash.MakeSeed()}
	urls := archive.ServerURLs
	if firstURL != "" {
		parsed, err := trustfile.ParseServerURL(firstURL)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", model.ErrInvalidArgument, err)
		}
		list.preferredURL, urls = parsed, append([]string{parsed}, urls...)
	}
	for _, url := range urls {
		if !list.IsSeed(url) {
			list.Seeds = append(list.Seeds, download.Mirror{URL: url, Region: archive.ServerRegions[url], Verified: true})
		}
	}
	downloader.UseScheduler(func(scheduler *schedule.Scheduler) { scheduler.SetSeeds(list.Seeds) })
	return list, nil
}

// setLearned takes the servers of a holder map, and the caches among them by region.
func (l *serverList) setLearned(mirrors []download.Mirror, caches map[string][]download.Mirror) {
	learned := &learnedServers{all: slices.Concat(l.Seeds, mirrors)}
	for index := len(l.Seeds); index < len(learned.all); index++ {
		learned.all[index].Verified = false // A lookup asks the seeds first, since a false map may have thousands of dead URLs.
	}
	learned.byRegion = map[string]nearServers{"": l.selectNearServers(caches[""], "")}
	for _, mirror := range learned.all {
		if _, ok := learned.byRegion[mirror.Region]; !ok {
			learned.byRegion[mirror.Region] = l.selectNearServers(caches[mirror.Region], mirror.Region)
		}
	}
	l.learned.Store(learned)
}

// areSeedsOmitted reports whether mirrors lacks more than a third of the seeds, and more than one.
func (l *serverList) areSeedsOmitted(mirrors []download.Mirror) bool {
	omittedCount := 0
	for _, seed := range l.Seeds {
		if !slices.ContainsFunc(mirrors, func(mirror download.Mirror) bool { return mirror.URL == seed.URL }) {
			omittedCount++
		}
	}
	return omittedCount > max(len(l.Seeds)/3, 1)
}

func (l *serverList) findNearServers(learned *learnedServers) nearServers {
	var region string
	l.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) { region = scheduler.Region() })
	if near, ok := learned.byRegion[region]; ok {
		return near
	}
	return learned.byRegion[""]
}

func (l *serverList) selectNearServers(regionCaches []download.Mirror, region string) nearServers {
	compareByOrder := func(a, b download.Mirror) int {
		return cmp.Compare(maphash.String(l.order, a.URL), maphash.String(l.order, b.URL))
	}
	near := nearServers{seed: l.Seeds[0]}
	if l.preferredURL == "" {
		seeds := slices.SortedFunc(slices.Values(l.Seeds), compareByOrder)
		near.seed = seeds[max(0, slices.IndexFunc(seeds, func(seed download.Mirror) bool { return seed.Region == region }))]
	}
	for _, cache := range slices.SortedFunc(slices.Values(regionCaches), compareByOrder) {
		isOperatorListed := slices.ContainsFunc(near.mirrors, func(other download.Mirror) bool { return other.Operator == cache.Operator })
		if !isOperatorListed && len(near.mirrors) < nearServerCount {
			near.mirrors = append(near.mirrors, cache)
		}
	}
	near.mirrors = append(near.mirrors, near.seed)
	return near
}

func (l *serverList) planLookup(plan AskPlan) download.Lookup {
	lookup := download.Lookup{Mirrors: l.Seeds, PreferredURL: l.preferredURL, AnswerCount: plan.AnswerCount, Waits: plan.Waits}
	if !plan.IsSmall {
		lookup.ServiceTime = max(largeAnswerTime, plan.ExpectedDuration)
	}
	all := l.Seeds
	if learned := l.learned.Load(); learned != nil {
		near := l.findNearServers(learned)
		lookup.Mirrors, all = near.mirrors, learned.all
		if plan.AnswerCount > 1 {
			lookup.PreferredURL = near.seed.URL // One map must not choose every server of a poll.
		}
		if plan.HasSignedAnswer != nil {
			lookup.Mirrors = slices.Concat(near.mirrors, l.Seeds)
		} else if plan.needsSeeds() {
			lookup.Mirrors = l.Seeds
		}
	}
	lookup.MayRelay = plan.relayLifetime != nil
	if plan.Preferred != nil && l.preferredURL == "" {
		lookup.Mirrors, lookup.PreferredURL = append([]download.Mirror{*plan.Preferred}, lookup.Mirrors...), plan.Preferred.URL
	}
	if plan.IsRandom {
		lookup.Mirrors, lookup.PreferredURL = []download.Mirror{l.Seeds[rand.IntN(len(l.Seeds))]}, ""
		if rand.IntN(2) == 0 {
			lookup.Mirrors[0] = all[rand.IntN(len(all))]
		}
		if !plan.Waits && l.Downloader.IsDown(lookup.Mirrors[0].URL) { // One that waits skips it, and can be parked.
			lookup.Mirrors = all
		}
	}
	if plan.isSample {
		lookup.Mirrors, lookup.PreferredURL = l.drawSample(all, plan.AnswerCount), ""
		return lookup
	}
	lookup.ListOthers = func(context.Context) []download.Mirror {
		if plan.HasSignedAnswer != nil && plan.HasSignedAnswer() {
			return nil
		}
		return all
	}
	return lookup
}

// drawSample returns up to count distinct servers of all. Seeds and others alternate, since a holder map may be false.
// Those that seem down fill the rest: a distant server does once a near one, which may be cut off, has overtaken it.
func (l *serverList) drawSample(all []download.Mirror, count int) (sample []download.Mirror) {
	groups := [][]download.Mirror{slices.Clone(l.Seeds), slices.Clone(all[len(l.Seeds):])}
	var down []download.Mirror
	for turn := 0; len(sample) < count && len(groups[0])+len(groups[1]) > 0; turn++ {
		group := groups[turn%2]
		if len(group) == 0 {
			continue
		}
		index := rand.IntN(len(group))
		drawn := group[index]
		group[index], groups[turn%2] = group[len(group)-1], group[:len(group)-1]
		isDrawn := func(other download.Mirror) bool { return other.URL == drawn.URL }
		switch {
		case slices.ContainsFunc(sample, isDrawn) || slices.ContainsFunc(down, isDrawn):
		case !l.Downloader.IsDown(drawn.URL):
			sample = append(sample, drawn)
		case len(down) < count:
			down = append(down, drawn)
		}
	}
	return append(sample, down[:min(len(down), count-len(sample))]...)
}

func (l *serverList) IsSeed(url string) bool {
	return slices.ContainsFunc(l.Seeds, func(seed download.Mirror) bool { return seed.URL == url })
}
