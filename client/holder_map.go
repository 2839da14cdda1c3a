package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// holderMapReadCount is the number of reads from which a client keeps a holder map. The map is
	// larger than that many mirror lists only in the largest meshes.
	holderMapReadCount = 4
	// refreshesPerEpochInterval sets how often a client that is reading renews its checkpoint and map.
	refreshesPerEpochInterval = 3
	// fallbackMapEpochCount is the age, in epoch intervals, up to which a map can be the fallback of a new one.
	fallbackMapEpochCount = 3
)

// Mirror is a server that may hold a file, with the fields ID, Operator, URL and Verified.
type Mirror = download.Mirror

// holderMap lists the verified servers of each shard. It is an immutable routing hint.
type holderMap struct {
	mirrors []Mirror
	index   *protocol.HolderIndex
	// coveredShardCount is the number of shards that have a holder.
	coveredShardCount int
	fetchedAt         time.Time
	// fallback, if not nil, is an earlier map that covers more shards. After all servers restart, they
	// report few verified ones at first, and without it each read would need a lookup.
	fallback *holderMap
}

// listHolders returns one holder of shard for each operator.
func (m *holderMap) listHolders(shard uint32) []Mirror {
	positions := m.index.Holders(shard)
	mirrors := make([]Mirror, 0, len(positions))
	for _, position := range positions {
		mirror := m.mirrors[position]
		if !slices.ContainsFunc(mirrors, func(other Mirror) bool { return other.Operator == mirror.Operator }) {
			mirrors = append(mirrors, mirror)
		}
	}
	return mirrors
}

// selectFallback returns previous or its fallback, whichever is at most maxAge older than m and
// covers the most shards, if those are more than m covers. The result has no fallback.
func (m *holderMap) selectFallback(previous *holderMap, maxAge time.Duration) (best *holderMap) {
	for bestCount := m.coveredShardCount; previous != nil; previous = previous.fallback {
		if previous.coveredShardCount > bestCount && m.fetchedAt.Sub(previous.fetchedAt) <= maxAge {
			detached := *previous
			detached.fallback = nil
			best, bestCount = &detached, previous.coveredShardCount
		}
	}
	return best
}

// refresher paces the background refresh. Reads drive it, so an idle client does nothing.
type refresher struct {
	readCount atomic.Int64
	dueAt     atomic.Pointer[time.Time]
}

func convertMirror(mirror protocol.Mirror) (Mirror, error) {
	url, err := trustfile.ParseServerURL(mirror.URL)
	return Mirror{ID: mirror.ID, Operator: mirror.Operator, URL: url, Verified: mirror.Verified}, err
}

// convertMirrors drops the mirrors with a malformed URL. The result is not nil.
func convertMirrors(reported []protocol.Mirror) []Mirror {
	reported = reported[:min(len(reported), protocol.MaxMirrorCount)]
	mirrors := make([]Mirror, 0, len(reported))
	for _, item := range reported {
		if mirror, err := convertMirror(item); err == nil {
			mirrors = append(mirrors, mirror)
		}
	}
	return mirrors
}

func (c *Client) listVerifiedMirrors() []Mirror {
	if holders := c.holders.Load(); holders != nil {
		return holders.mirrors
	}
	return nil
}

// findCachedMirrors returns one verified holder of the shard of id for each operator. If there
// is none, it returns those of the fallback map, as unverified.
func (c *Client) findCachedMirrors(id Hash) []Mirror {
	holders := c.holders.Load()
	if holders == nil {
		return nil
	}
	shard := content.Shard(id, c.genesis.Policy.ShardBits)
	mirrors := holders.listHolders(shard)
	if len(mirrors) == 0 && holders.fallback != nil {
		mirrors = holders.fallback.listHolders(shard)
		for index := range mirrors {
			mirrors[index].Verified = false
		}
	}
	return mirrors
}

// scheduleRefresh counts a read, and starts a background refresh if one is due.
func (c *Client) scheduleRefresh() {
	dueAt := c.refresher.dueAt.Load()
	if dueAt == nil && c.refresher.readCount.Add(1) < holderMapReadCount || dueAt != nil && time.Until(*dueAt) > 0 {
		return
	}
	interval := c.genesis.Policy.EpochInterval / refreshesPerEpochInterval
	nextDueAt := time.Now().Add(interval*3/4 + rand.N(interval/2))
	if c.refresher.dueAt.CompareAndSwap(dueAt, &nextDueAt) {
		c.startBackground(c.refreshHolderMap)
	}
}

// refreshHolderMap renews the checkpoint and the holder map from a random server. After a failure
// the old ones remain; reads that they mislead ask a server.
func (c *Client) refreshHolderMap(ctx context.Context) {
	result, err := c.askQuery(ctx, protocol.Query{Newest: true, WithHolderMap: true})
	if err != nil {
		return
	}
	if c.isStale(result.header) {
		_, _ = c.Refresh(ctx) // If it fails, the checkpoint expires and a read reports the cause.
	}
	reported := result.answer.HolderMap
	holders := &holderMap{mirrors: make([]Mirror, len(reported)), fetchedAt: time.Now()}
	for position, item := range reported {
		holders.mirrors[position], err = convertMirror(item.Mirror)
		if err != nil {
			return
		}
	}
	holders.index, err = protocol.NewHolderIndex(reported, c.genesis.Policy.ShardCount())
	if err != nil {
		return
	}
	for shard := range uint32(c.genesis.Policy.ShardCount()) {
		holders.coveredShardCount += min(1, len(holders.index.Holders(shard)))
	}
	holders.fallback = holders.selectFallback(c.holders.Load(), fallbackMapEpochCount*c.genesis.Policy.EpochInterval)
	c.holders.Store(holders)
	c.servers.setLearned(holders.mirrors)
}

// FindMirrors returns servers that probably hold file. The list is a routing hint without proof.
func (c *Client) FindMirrors(ctx context.Context, file File) ([]Mirror, error) {
	c.scheduleRefresh()
	if mirrors := c.findCachedMirrors(file.BLAKE3); len(mirrors) > 0 {
		return mirrors, nil
	}
	resolved, err := c.resolveRemotely(ctx, target{digest: protocol.Digest{Hash: file.BLAKE3}}, 0, true)
	return resolved.mirrors, err
}
