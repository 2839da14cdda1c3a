package session

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// holderMapReadCount is the number of reads from which a client keeps a holder map. The map is
	// larger than that many mirror lists only in the largest meshes.
	holderMapReadCount = 4
	// refreshesPerEpochInterval sets how often a client that is reading renews its map.
	refreshesPerEpochInterval = 3
	// formerHolderEpochCount is the time, in epoch intervals, for which a server stays in the map after the last one that listed it.
	formerHolderEpochCount = 10
	maxFormerHolderCount   = 1024
	// maxFirstMapCount bounds the maps that a client merges in its first refresh.
	maxFirstMapCount = 5
)

// holderMap lists the servers of each shard. It is an immutable routing hint. Servers that only
// earlier maps listed follow the others, as unverified: the small side of a partition, and a mesh
// that has just restarted, report few verified servers.
type holderMap struct {
	// reports, listedAt and mirrors have one element for each server.
	reports  []protocol.MirrorShards
	listedAt []time.Time
	mirrors  []download.Mirror
	index    *protocol.HolderIndex
	// caches is the result of [schedule.SelectCaches] for mirrors.
	caches map[string][]download.Mirror
	// reportedCount leading servers are from the newest map.
	reportedCount int
}

// newHolderMap returns the map of reported, with the servers that previous has listed within maxAge.
func newHolderMap(reported []protocol.MirrorShards, shardCount int, previous *holderMap, maxAge time.Duration) (_ *holderMap, err error) {
	holders, isListed := new(holderMap), map[string]bool{}
	addServer := func(report protocol.MirrorShards, listedAt time.Time) {
		if mirror, err := ConvertMirror(report.Mirror); err == nil && !isListed[mirror.URL] {
			isListed[mirror.URL] = true
			holders.reports = append(holders.reports, report)
			holders.listedAt = append(holders.listedAt, listedAt)
			holders.mirrors = append(holders.mirrors, mirror)
		}
	}
	for _, report := range reported {
		addServer(report, time.Now())
	}
	holders.reportedCount = len(holders.reports)
	if previous != nil {
		for position, report := range previous.reports {
			if time.Since(previous.listedAt[position]) <= maxAge && len(holders.reports) < holders.reportedCount+maxFormerHolderCount {
				report.Mirror.Verified = false
				addServer(report, previous.listedAt[position])
			}
		}
	}
	holders.caches = schedule.SelectCaches(holders.mirrors)
	holders.index, err = protocol.NewHolderIndex(holders.reports, shardCount)
	return holders, err
}

// refresher paces the background refresh. Reads drive it, so an idle client does nothing.
type refresher struct {
	readCount atomic.Int64
	dueAt     atomic.Pointer[time.Time]
	// firstAttempt ends with the first query for a map.
	firstAttempt    context.Context
	endFirstAttempt context.CancelFunc
}

// ConvertMirror returns an error if the URL of mirror is malformed.
func ConvertMirror(mirror protocol.Mirror) (_ download.Mirror, err error) {
	mirror.URL, err = trustfile.ParseServerURL(mirror.URL)
	return schedule.ConvertMirror(mirror), err
}

// ConvertMirrors returns the first maxCount mirrors, without those that have a malformed URL.
func ConvertMirrors(reported []protocol.Mirror, maxCount int) []download.Mirror {
	reported = reported[:min(len(reported), maxCount)]
	mirrors := make([]download.Mirror, 0, len(reported))
	for _, item := range reported {
		if mirror, err := ConvertMirror(item); err == nil {
			mirrors = append(mirrors, mirror)
		}
	}
	return mirrors
}

// applyRouting passes the hints of the server at url about entry to the scheduler.
func (c *Client) applyRouting(url string, routing *protocol.Routing, id identity.Hash) {
	var caches []download.Mirror
	if c.Holders.Load() == nil {
		caches = ConvertMirrors(routing.Caches, schedule.MaxCacheCount)
	}
	c.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
		scheduler.UpdateMirror(download.Mirror{URL: url, Region: routing.Region})
		scheduler.AssumeDistances(routing.Region, routing.Distances)
		if scheduler.Region() != routing.Region {
			return
		}
		if len(caches) > 0 {
			scheduler.SetCaches(map[string][]download.Mirror{routing.Region: caches})
		}
		if routing.CopyCount > 0 { // Lookups are only a part of the reads, so 0 does not cancel a holder's count.
			scheduler.SetCopyCount(time.Now(), id, routing.CopyCount)
		}
	})
}

// ListMappedMirrors returns the servers of the holder map, if c has one.
func (c *Client) ListMappedMirrors() []download.Mirror {
	if holders := c.Holders.Load(); holders != nil {
		return holders.mirrors
	}
	return nil
}

// FindCachedMirrors returns one holder of the shard of id for each operator.
func (c *Client) FindCachedMirrors(id identity.Hash) []download.Mirror {
	holders := c.Holders.Load()
	if holders == nil {
		return nil
	}
	positions := holders.index.Holders(content.Shard(id, c.Genesis.Policy.ShardBits))
	mirrors := make([]download.Mirror, 0, len(positions))
	for _, position := range positions {
		mirror := holders.mirrors[position]
		index := slices.IndexFunc(mirrors, func(other download.Mirror) bool { return other.Operator == mirror.Operator })
		if index < 0 {
			mirrors = append(mirrors, mirror)
		} else if other := mirrors[index]; !other.Verified || (mirror.Verified && mirror.LinkMbit > other.LinkMbit) {
			mirrors[index] = mirror
		}
	}
	return mirrors
}

// DiscoverServers implements client.Client.DiscoverServers.
func (c *Client) DiscoverServers() { c.ScheduleRefresh() }

// ScheduleRefresh counts a read, and starts a background refresh if one is due. A reader of a site cache needs no map.
func (c *Client) ScheduleRefresh() {
	if c.Site.IsUsable() {
		return
	}
	dueAt := c.refresher.dueAt.Load()
	if (dueAt == nil && c.refresher.readCount.Add(1) < holderMapReadCount) || (dueAt != nil && time.Until(*dueAt) > 0) {
		return
	}
	interval := c.Genesis.Policy.EpochInterval / refreshesPerEpochInterval
	nextDueAt := time.Now().Add(interval*3/4 + rand.N(interval/2))
	if c.refresher.dueAt.CompareAndSwap(dueAt, &nextDueAt) {
		c.StartBackground(c.RefreshHolderMap)
	}
}

var closedChannel = func() chan struct{} { channel := make(chan struct{}); close(channel); return channel }()

// RequestHolderMap is [Client.ScheduleRefresh] before many reads. The result is closed once the first map has arrived or failed.
func (c *Client) RequestHolderMap() <-chan struct{} {
	if c.Site.IsUsable() {
		return closedChannel
	}
	c.refresher.readCount.Add(holderMapReadCount)
	c.ScheduleRefresh()
	return c.refresher.firstAttempt.Done()
}

// RefreshHolderMap renews the holder map and the list of servers. After a failure the old ones remain;
// reads that they mislead ask a server.
//
// A first map that omits many seeds may come from one side of a partition, which lacks many files
// and may be behind. The maps of further servers are then added at once.
func (c *Client) RefreshHolderMap(ctx context.Context) {
	isFirst := c.Holders.Load() == nil
	for count := 0; count == 0 || (isFirst && count < maxFirstMapCount && c.Servers.areSeedsOmitted(c.ListMappedMirrors())); count++ {
		// A further map comes from a random server, so that no server can keep a client on a false one.
		pending := c.PrepareQuery(protocol.Query{WithHolderMap: true}, c.Checkpoint(), nil)
		pending.Plan.IsRandom = c.Holders.Load() != nil
		if result, err := c.AskPending(ctx, pending); err == nil {
			c.storeHolderMap(result.Answer)
		}
		c.refresher.endFirstAttempt()
	}
	if holders := c.Holders.Load(); holders != nil {
		c.Servers.setLearned(c.discovery.appendDiscovered(holders.mirrors), holders.caches)
	}
}

// storeHolderMap routes reads by the map of answer, unless that is malformed.
func (c *Client) storeHolderMap(answer protocol.Answer) {
	policy := &c.Genesis.Policy
	holders, err := newHolderMap(answer.HolderMap, policy.ShardCount(), c.Holders.Load(), formerHolderEpochCount*policy.EpochInterval)
	if err != nil {
		return
	}
	c.Holders.Store(holders)
	c.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
		scheduler.SetCaches(holders.caches)
		for _, mirror := range holders.mirrors[:holders.reportedCount] {
			scheduler.ReplaceMirror(mirror)
		}
	})
	c.Downloader.MeasureDistances(holders.caches)
}
