package upload

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

const (
	// A batch is relayed if it exceeds minRelayedBytes plus offerBytesPerItem for each item. Round trips
	// and timeouts decide the time of a smaller one, so the publisher is the source of every holder.
	minRelayedBytes   = 2 << 20
	offerBytesPerItem = 256
	// assumedLinkMbit stands in for a link rate that is not certified.
	assumedLinkMbit = 100
	// A transfer is predicted to spend setupRoundTripCount round trips on its requests and on slow start.
	setupRoundTripCount = 4
	unmeasuredRoundTrip = 200 * time.Millisecond
	// connectionWindowBytes is what one connection carries in a round trip.
	connectionWindowBytes = 3 << 20
	// A job reads from at most maxTreeServerCount sources at once, and asks each for many objects below maxSharedRequestBytes in one
	// request. Among more servers, jobs that read those from each other deadlock until a timeout. See journal/upload-relay.md.
	maxTreeServerCount, maxSharedRequestBytes = 32, 2 << 20
	// jobsPerHolder counts the needed and the spare job.
	jobsPerHolder = 2
	// Beyond freeRequestCount, a batch may cause one request between servers for each minRequestBytes that they relay.
	// See journal/small-files-on-many-servers.md.
	freeRequestCount, minRequestBytes = 256, 64 << 10
)

// IsRelayed reports whether the holders pass on any item of the batch.
func (b Batch) IsRelayed() bool {
	minSize, savedBytes := b.computeMinRelayedSize(), int64(0)
	for _, item := range b.Items {
		if item.Object.Size >= minSize {
			savedBytes += item.Object.Size - offerBytesPerItem
		}
	}
	return savedBytes > minRelayedBytes
}

// computeMinRelayedSize returns the size below which the publisher sends every copy of an item. A request carries what one
// job needs from one source, and placement is random. So among many servers nearly each small copy would take its own request.
func (b Batch) computeMinRelayedSize() int64 {
	var largeCount, smallBytes int64
	for _, item := range b.Items {
		if item.Object.Size < minRequestBytes {
			smallBytes += item.Object.Size
		} else {
			largeCount++
		}
	}
	serverCount, copyCount := int64(len(b.Mirrors)), int64(b.Policy.HolderTarget(b.Members.StoringOperatorCount())-1)
	countRequests := func(itemCount int64) int64 {
		return min(itemCount*copyCount, jobsPerHolder*serverCount*(serverCount-1))
	}
	if countRequests(int64(len(b.Items)))-countRequests(largeCount) > freeRequestCount+smallBytes*copyCount/minRequestBytes {
		return minRequestBytes
	}
	return 0
}

func (c *collector) isItemRelayed(index uint32) bool {
	return c.isRelayed && c.Items[index].Object.Size >= c.minRelayedSize
}

// router decides from where each holder receives an item. It has one round of an [assignment].
type router struct {
	*collector
	// loads is by server index, and includes this round.
	loads []serverLoad
	// linkMbits is by server index. The rate of a server that has stalled in this batch is divided by lagFactor.
	linkMbits []int
	// pushes, relays and spareRelays are the new transfers. neededBytes has the size of each of relays.
	pushes, relays, spareRelays map[placement.ServerIndex]*transfer
	neededBytes                 []int64
}

func (c *collector) newRouter() *router {
	r := &router{collector: c, pushes: map[placement.ServerIndex]*transfer{}, relays: map[placement.ServerIndex]*transfer{}}
	r.spareRelays, r.neededBytes = map[placement.ServerIndex]*transfer{}, make([]int64, len(c.Members.Servers))
	for _, server := range c.Members.Servers {
		r.loads, r.linkMbits = append(r.loads, c.Link.loads.getLoad(server.Key)), append(r.linkMbits, cmp.Or(server.LinkMbit, assumedLinkMbit))
	}
	for _, server := range c.stalledServers {
		r.linkMbits[server] = max(1, cmp.Or(c.Members.Servers[server].LinkMbit, assumedLinkMbit)/lagFactor)
	}
	return r
}

func (c *collector) getRoundTrip(server placement.ServerIndex) time.Duration {
	return findRoundTrip(c.Distances, c.Members.Servers[server].Region)
}

// findRoundTrip takes a region that has not been measured for the farthest one, and a named one for another continent.
func findRoundTrip(distances []protocol.Distance, region string) (roundTrip time.Duration) {
	if region != "" && len(distances) > 0 {
		roundTrip = unmeasuredRoundTrip
	}
	for _, distance := range distances {
		if distance.Region == region {
			return distance.RoundTrip
		}
		roundTrip = max(roundTrip, distance.RoundTrip+time.Millisecond)
	}
	return roundTrip
}

func computeTransferTime(byteCount int64, linkMbit int) time.Duration {
	return time.Duration(float64(byteCount) * 8 / float64(linkMbit) * float64(time.Microsecond))
}

// PredictWindowTime returns the time in which one connection carries its window to a server with region and linkMbit.
func PredictWindowTime(distances []protocol.Distance, region string, linkMbit int) time.Duration {
	return max(findRoundTrip(distances, region), computeTransferTime(connectionWindowBytes, linkMbit))
}

// getSourceMbit returns the rate that other holders can expect from server.
func (r *router) getSourceMbit(server placement.ServerIndex) int {
	if r.loads[server].isSuspect {
		return 0
	}
	return r.linkMbits[server]
}

// sortFeeders returns holders of an item in the order in which they become its feeder: the one that the publisher
// reaches fastest first, and equal ones by rank. Jobs try their sources in that order too, so that the first one
// that they ask after a feeder has failed is its successor, and no jobs wait for each other.
func (r *router) sortFeeders(index int, holders []placement.ServerIndex) []placement.ServerIndex {
	getWindowTime := func(server placement.ServerIndex) time.Duration {
		if r.loads[server].isSuspect {
			return math.MaxInt64
		}
		return PredictWindowTime(r.Distances, r.Members.Servers[server].Region, r.linkMbits[server])
	}
	offered := r.states[index].offered
	return slices.SortedFunc(slices.Values(holders), func(left, right placement.ServerIndex) int {
		return cmp.Or(cmp.Compare(getWindowTime(left), getWindowTime(right)), slices.Index(offered, left)-slices.Index(offered, right))
	})
}

// listServers returns the servers of an item's running transfers that are not failed, and that isSelected accepts.
func (r *router) listServers(index int, isSelected func(*transfer) bool) (servers []placement.ServerIndex) {
	for _, t := range r.states[index].transfers {
		if isSelected(t) && r.failures[t.mirror.ID] == nil {
			servers = append(servers, t.server)
		}
	}
	return servers
}

// routeItem adds an item to a transfer to each of holders. In a relayed batch the publisher sends it to one
// server at a time, its feeder: while no holder has it, or to a holder that has twice failed to fetch it.
func (r *router) routeItem(index int, holders []placement.ServerIndex) {
	if !r.isItemRelayed(uint32(index)) {
		for _, server := range holders {
			r.addItem(r.pushes, server, index)
		}
		return
	}
	signers := r.states[index].signerServers
	feeders := r.listServers(index, func(t *transfer) bool { return t.sources == nil && !t.isStalled })
	if len(feeders) == 0 {
		eligible := slices.DeleteFunc(slices.Clone(holders), func(server placement.ServerIndex) bool {
			return len(signers) > 0 && r.starvationCounts[server] < maxStarvationCount
		})
		if len(signers) == 0 {
			// A server that fetches the item is a source of the others already, and may have a part of it.
			if waiting := r.listWaitingServers(index); len(waiting) > 0 {
				eligible = waiting
			}
		}
		if len(eligible) > 0 {
			feeders = r.sortFeeders(index, eligible)[:1]
			holders = slices.DeleteFunc(slices.Clone(holders), func(server placement.ServerIndex) bool { return server == feeders[0] })
			r.addItem(r.pushes, feeders[0], index)
		}
	}
	r.linkHolders(index, slices.Concat(feeders, signers), holders)
}

// listWaitingServers returns the responsive servers that are fetching an item, and to which the publisher does not send it.
func (r *router) listWaitingServers(index int) []placement.ServerIndex {
	pushed := r.listServers(index, func(t *transfer) bool { return t.sources == nil })
	return r.listServers(index, func(t *transfer) bool {
		return t.sources != nil && !t.isSilent.Load() && !slices.Contains(pushed, t.server)
	})
}

// linkHolders makes holders a tree behind origins: those that its quorum needs first, and then by link and distance. Each gets its parent as its first source, and
// then the others, since any of them may become the feeder. Once the item has a receipt, or if a tree may deadlock, each reads from an origin.
func (r *router) linkHolders(index int, origins, holders []placement.ServerIndex) {
	needed, spare := divideHolders(r, index, holders, r.rule.OperatorCount-len(origins))
	for _, group := range [][]placement.ServerIndex{needed, spare} { // They are parts of holders.
		slices.SortStableFunc(group, func(left, right placement.ServerIndex) int {
			return cmp.Or(r.getSourceMbit(right)-r.getSourceMbit(left), cmp.Compare(r.getRoundTrip(left), r.getRoundTrip(right)))
		})
	}
	successors := r.sortFeeders(index, slices.Concat(holders, r.listWaitingServers(index)))
	isSmall := r.Items[index].Object.Size < maxSharedRequestBytes
	mayDeadlock := isSmall && len(r.Members.Servers) > maxTreeServerCount
	for position, server := range holders {
		var sources []uint32
		candidates, upstream := slices.Concat(origins, successors), origins
		// A parent in another region would have the last small objects seconds after the feeder.
		isSameRegion := func(other placement.ServerIndex) bool {
			return r.Members.Servers[other].Region == r.Members.Servers[server].Region
		}
		isUrgent := isSmall && position < len(needed) && len(origins) > 0 && !slices.ContainsFunc(holders[:position], isSameRegion)
		if len(r.states[index].signerServers) == 0 && !mayDeadlock && !isUrgent {
			upstream = slices.Concat(origins, holders[:position])
		}
		if len(upstream) > 0 {
			candidates = slices.Insert(candidates, 0, r.selectParent(server, upstream))
		}
		for _, source := range candidates {
			if source != server && len(sources) < protocol.MaxUploadSources && !slices.Contains(sources, uint32(source)) {
				sources = append(sources, uint32(source))
			}
		}
		transfers := r.relays
		if position >= len(needed) {
			transfers = r.spareRelays
		}
		t := r.addItem(transfers, server, index)
		t.sources = append(t.sources, sources)
	}
}

// selectParent prefers the fastest of upstream, and then those in the region of server.
// It returns the middle one of several, so that equal servers form a binary tree.
func (r *router) selectParent(server placement.ServerIndex, upstream []placement.ServerIndex) placement.ServerIndex {
	region := r.Members.Servers[server].Region
	computeMerit := func(candidate placement.ServerIndex) int {
		merit := 2 * min(r.getSourceMbit(candidate), r.linkMbits[server])
		if r.Members.Servers[candidate].Region == region {
			merit++
		}
		return merit
	}
	bestMerit := computeMerit(slices.MaxFunc(upstream, func(left, right placement.ServerIndex) int { return computeMerit(left) - computeMerit(right) }))
	best := slices.DeleteFunc(slices.Clone(upstream), func(candidate placement.ServerIndex) bool { return computeMerit(candidate) < bestMerit })
	return best[len(best)/2]
}

func (r *router) addItem(transfers map[placement.ServerIndex]*transfer, server placement.ServerIndex, index int) *transfer {
	if transfers[server] == nil {
		transfers[server] = &transfer{batch: r.collector, server: server, mirror: r.Mirrors[r.Members.Servers[server].Key]}
	}
	transfers[server].itemIndexes = append(transfers[server].itemIndexes, uint32(index))
	return transfers[server]
}

// startTransfers starts the pushes to feeders first, since the jobs wait for them.
func (r *router) startTransfers(ctx context.Context, isRetry bool) {
	var feederPushes, otherPushes []*transfer
	for _, push := range stripePushes(r) {
		if slices.ContainsFunc(push.itemIndexes, r.isItemRelayed) {
			feederPushes = append(feederPushes, push)
		} else {
			otherPushes = append(otherPushes, push)
		}
	}
	for _, whole := range slices.Concat(feederPushes, slices.Collect(maps.Values(r.relays)), slices.Collect(maps.Values(r.spareRelays)), otherPushes) {
		for start := 0; start < len(whole.itemIndexes); start += protocol.MaxUploadObjects {
			end := min(start+protocol.MaxUploadObjects, len(whole.itemIndexes))
			t := &transfer{batch: r.collector, server: whole.server, mirror: whole.mirror, itemIndexes: whole.itemIndexes[start:end], isRetry: isRetry}
			if t.predictedDuration = time.Duration(r.rule.OperatorCount) * setupRoundTripCount * findRoundTrip(r.Distances, ""); r.Members.Servers[t.server].LinkMbit > 0 {
				t.predictedDuration += computeTransferTime(r.loads[t.server].byteCount, r.linkMbits[t.server])
			}
			if whole.sources != nil {
				t.sources = whole.sources[start:end]
			}
			r.startTransfer(ctx, t)
		}
	}
}
