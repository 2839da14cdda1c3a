package gateway

import (
	"hash/maphash"
	"io"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// frequencyCounterCount is the size of the table that estimates popularity.
	// Every counter is halved after as many requests.
	frequencyCounterCount = 1 << 14
	// sweepInterval is how often a cache that is not empty drops unused entries.
	sweepInterval = 30 * time.Second
)

// cacheEntry is a value with a reference count. The cache holds one reference
// until eviction, and the value is closed when the last one is released.
type cacheEntry[V io.Closer] struct {
	value          V
	cost           int64
	referenceCount int
	wasUsed        bool
}

// cache holds values whose total cost is at most capacity. An evicted value
// counts until its last reader has finished, so slow readers cannot add memory.
// A key is admitted from its minRequestCount-th request, and evicts only less popular keys.
type cache[K comparable, V io.Closer] struct {
	capacity        int64
	minRequestCount int
	seed            maphash.Seed

	mutex        sync.Mutex
	entries      *simplelru.LRU[K, *cacheEntry[V]]
	usedCost     int64
	frequencies  *[frequencyCounterCount]uint8
	requestCount int
	sweepTimer   *time.Timer
}

func newCache[K comparable, V io.Closer](capacity int64, minRequestCount int) *cache[K, V] {
	c := &cache[K, V]{capacity: capacity, minRequestCount: minRequestCount, seed: maphash.MakeSeed(), frequencies: new([frequencyCounterCount]uint8)}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, entry *cacheEntry[V]) { c.releaseLocked(entry) })
	return c
}

func (c *cache[K, V]) findFrequency(key K) *uint8 {
	return &c.frequencies[maphash.Comparable(c.seed, key)%frequencyCounterCount]
}

// acquire counts a request for key and returns its entry, or nil. The caller
// releases the entry.
func (c *cache[K, V]) acquire(key K) *cacheEntry[V] {
	if c.capacity == 0 {
		return nil
	}
	frequency := c.findFrequency(key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*frequency = min(*frequency, math.MaxUint8-1) + 1
	c.requestCount++
	if c.requestCount%frequencyCounterCount == 0 {
		for index := range c.frequencies {
			c.frequencies[index] /= 2
		}
	}
	entry, ok := c.entries.Get(key)
	if ok {
		entry.referenceCount++
		entry.wasUsed = true
	}
	return entry
}

// mayAdmit predicts the result of reserve.
func (c *cache[K, V]) mayAdmit(key K, cost int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayAdmitLocked(key, cost)
}

func (c *cache[K, V]) mayAdmitLocked(key K, cost int64) bool {
	if cost > c.capacity/4 {
		return false
	}
	frequency := int(*c.findFrequency(key))
	if c.usedCost+cost <= c.capacity {
		return frequency >= c.minRequestCount
	}
	// The margin keeps equally popular keys from evicting each other in turn.
	oldest, _, ok := c.entries.GetOldest()
	return ok && frequency > 2*int(*c.findFrequency(oldest))+1
}

// reserve makes room for key if it is popular enough. After true, the caller
// calls insert or cancel with the same cost.
func (c *cache[K, V]) reserve(key K, cost int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.mayAdmitLocked(key, cost) {
		if c.usedCost+cost <= c.capacity {
			c.usedCost += cost
			return true
		}
		c.entries.RemoveOldest()
	}
	return false
}

func (c *cache[K, V]) cancel(cost int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usedCost -= cost
}

// insert takes ownership of value. The caller releases the entry.
func (c *cache[K, V]) insert(key K, value V, cost int64) *cacheEntry[V] {
	entry := &cacheEntry[V]{value: value, cost: cost, referenceCount: 2, wasUsed: true}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
	c.entries.Add(key, entry)
	if c.sweepTimer == nil {
		c.sweepTimer = time.AfterFunc(sweepInterval, c.sweep)
	}
	return entry
}

func (c *cache[K, V]) release(entry *cacheEntry[V]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseLocked(entry)
}

func (c *cache[K, V]) releaseLocked(entry *cacheEntry[V]) {
	entry.referenceCount--
	if entry.referenceCount == 0 {
		c.usedCost -= entry.cost
		_ = entry.value.Close() // Nothing was written that could be lost.
	}
}

func (c *cache[K, V]) remove(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
}

func (c *cache[K, V]) sweep() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range c.entries.Keys() {
		if entry, _ := c.entries.Peek(key); entry.wasUsed {
			entry.wasUsed = false
		} else {
			c.entries.Remove(key)
		}
	}
	c.sweepTimer = nil
	if c.entries.Len() > 0 {
		c.sweepTimer = time.AfterFunc(sweepInterval, c.sweep)
	}
}

func (c *cache[K, V]) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Purge()
	if c.sweepTimer != nil {
		c.sweepTimer.Stop()
		c.sweepTimer = nil
	}
}

func (c *cache[K, V]) readUsedCost() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedCost
}
