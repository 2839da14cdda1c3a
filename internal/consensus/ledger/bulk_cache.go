package ledger

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// bulkCacheBytes is the block cache's additional capacity during a bulk publish.
	bulkCacheBytes = 24 << 20
	// bulkCacheDuration is how long that capacity remains after a large batch.
	bulkCacheDuration = 20 * time.Second
)

// blockCache is Pebble's cache, with a reserve that only large batches release. Pebble charges an
// unflushed large batch to the cache, and with no capacity left it reads a table's whole filter
// from the file for every key. See journal/separate-machines.md.
type blockCache struct {
	*pebble.Cache

	mutex sync.Mutex
	// release returns the reserve to the cache. It is nil while the cache is expanded.
	release  func()
	timer    *time.Timer
	isClosed bool
}

func newBlockCache(capacityBytes int64) *blockCache {
	cache := &blockCache{Cache: pebble.NewCache(capacityBytes + bulkCacheBytes)}
	cache.shrink()
	return cache
}

// expand adds bulkCacheBytes of capacity for bulkCacheDuration.
func (c *blockCache) expand() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.release != nil {
		c.release()
		c.release = nil
	}
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer = time.AfterFunc(bulkCacheDuration, c.shrink)
}

func (c *blockCache) shrink() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.release == nil && !c.isClosed {
		c.release = c.Reserve(bulkCacheBytes)
	}
}

// close drops the ledger's reference. No call of expand may follow.
func (c *blockCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	if c.timer != nil {
		c.timer.Stop()
	}
	if c.release != nil {
		c.release()
	}
	c.Unref()
}
