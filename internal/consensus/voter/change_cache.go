package voter

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// maxCacheBytes equals the limit of the pool, which shares the memory of the changes that both hold.
	maxCacheBytes = maxPoolBytes
	cacheLifetime = 10 * time.Minute
	// maxVariantCount bounds the cached changes of one publication. A publisher may replace its receipts.
	maxVariantCount = 2
	// transferTimeoutFactor times getSubmitTime covers one copy at 0.7 Mbit/s.
	transferTimeoutFactor = 3
	// maxHedgedTransferCount bounds the slow copies of a change that are attributed to their receivers, and not to the uplink.
	maxHedgedTransferCount = 2
)

// cachedChange is a large publication that has passed at least [changeset.State.Screen].
type cachedChange struct {
	change         changeset.Change
	hash           signing.Hash
	byteCount      int
	account        int
	lastValidEpoch uint64
	addedAt        time.Time
	// transferSlot admits one outgoing copy. Concurrent copies would all arrive as late as the last.
	transferSlot chan struct{}
	// slowTransferCount is the number of copies that have held transferSlot until its timeout.
	slowTransferCount atomic.Int32
	// isBroadcast is set once a voter has claimed that a quorum holds the change.
	isBroadcast atomic.Bool
	// replicas is guarded by the replicator's mutex.
	replicas replicaState
}

func isLargePublication(change changeset.Change, byteCount int) bool {
	return change.Files != nil && byteCount > epoch.MaxInlineBytes
}

func newCachedChange(entry *poolEntry) *cachedChange {
	return &cachedChange{
		change: entry.change, hash: entry.hash, byteCount: entry.byteCount, account: entry.operatorIndex,
		lastValidEpoch: entry.lastValidEpoch, addedAt: time.Now(), transferSlot: make(chan struct{}, 1),
	}
}

func (c *cachedChange) getTransferTimeout() time.Duration {
	return transferTimeoutFactor * getSubmitTime(c.byteCount)
}

// runTransfer calls transfer while it holds transferSlot, up to a timeout. The transport
// finishes a message whose ctx has ended, so the slot is then held until that timeout.
func (c *cachedChange) runTransfer(ctx context.Context, transfer func() ([]byte, error)) ([]byte, error) {
	select {
	case c.transferSlot <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	releaseSlot := sync.OnceFunc(func() { <-c.transferSlot })
	timeout := c.getTransferTimeout()
	if c.slowTransferCount.Load() < maxHedgedTransferCount {
		timeout = getSubmitTime(c.byteCount)
	}
	timer := time.AfterFunc(timeout, func() {
		c.slowTransferCount.Add(1)
		releaseSlot()
	})
	response, err := transfer()
	if ctx.Err() == nil {
		timer.Stop()
		releaseSlot()
	}
	return response, err
}

// changeCache lets peers name a large publication by its hash. It outlasts the pool's entry, but only
// a submission puts a change into a proposal. The zero value is empty, and is safe for concurrent use.
type changeCache struct {
	mutex sync.Mutex
	// changes is ordered by last valid epoch and hash, so that all servers prefer the same ones.
	changes []*cachedChange
}

// add returns the cached change with the hash of added, or else added. Any member can attach other
// receipts to a publication, so only its first maxVariantCount variants are kept.
func (c *changeCache) add(added *cachedChange) *cachedChange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	variantCount := 0
	for _, cached := range c.changes {
		if cached.hash == added.hash {
			return cached
		}
		if cached.change.Files.Publication.Signature == added.change.Files.Publication.Signature {
			variantCount++
		}
	}
	if variantCount >= maxVariantCount {
		return added
	}
	c.changes = append(c.changes, added)
	slices.SortFunc(c.changes, func(a, b *cachedChange) int {
		return cmp.Or(cmp.Compare(a.lastValidEpoch, b.lastValidEpoch), bytes.Compare(a.hash[:], b.hash[:]))
	})
	c.evictExcess()
	return added
}

// evictExcess removes the last changes of the accounts with the most bytes.
func (c *changeCache) evictExcess() {
	totalBytes, accountBytes := 0, map[int]int{}
	for _, cached := range c.changes {
		totalBytes += cached.byteCount
		accountBytes[cached.account] += cached.byteCount
	}
	for totalBytes > maxCacheBytes {
		evictedIndex := 0
		for index, cached := range c.changes {
			if accountBytes[cached.account] >= accountBytes[c.changes[evictedIndex].account] {
				evictedIndex = index
			}
		}
		evicted := c.changes[evictedIndex]
		totalBytes -= evicted.byteCount
		accountBytes[evicted.account] -= evicted.byteCount
		c.changes = slices.Delete(c.changes, evictedIndex, evictedIndex+1)
	}
}

// findChange returns nil if hash is not cached.
func (c *changeCache) findChange(hash signing.Hash) *cachedChange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.changes {
		if cached.hash == hash {
			return cached
		}
	}
	return nil
}

func (c *changeCache) listChanges() []*cachedChange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.changes)
}

func (c *changeCache) removeIf(isRemoved func(*cachedChange) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changes = slices.DeleteFunc(c.changes, isRemoved)
}
