package cache

import (
	"container/heap"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// A fetch starts only while the pinned pieces, which cannot be evicted, take at most this share of the
// size limit. An unpinned piece that was read once is evicted first, so a scan never displaces more.
const (
	demandShare    = 0.5
	readAheadShare = 0.375
)

// evictionQueue is a [heap.Interface] with the lowest frequency first.
type evictionQueue []*entry

func (q evictionQueue) Len() int           { return len(q) }
func (q evictionQueue) Less(i, j int) bool { return q[i].frequency < q[j].frequency }

func (q evictionQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex = i
	q[j].queueIndex = j
}

func (q *evictionQueue) Push(value any) {
	added := value.(*entry)
	added.queueIndex = len(*q)
	*q = append(*q, added)
}

func (q *evictionQueue) Pop() any {
	lastIndex := len(*q) - 1
	removed := (*q)[lastIndex]
	(*q)[lastIndex] = nil
	*q = (*q)[:lastIndex]
	return removed
}

func (c *Cache) insertLocked(created *entry) {
	created.frequency = c.getHistoryLocked(created.pieceKey)
	c.entries[created.pieceKey] = created
	c.usedBytes += created.costBytes
	heap.Push(&c.evictable, created)
}

func (c *Cache) pinLocked(target *entry) {
	target.pinCount++
	if target.pinCount == 1 {
		heap.Remove(&c.evictable, target.queueIndex)
		c.pinnedBytes += target.costBytes
	}
}

func (c *Cache) unpinLocked(target *entry) {
	target.pinCount--
	if target.pinCount == 0 && !target.isRemoved {
		heap.Push(&c.evictable, target)
		c.pinnedBytes -= target.costBytes
	}
}

// removeLocked is idempotent. The caller passes target to deleteFiles once it has released the mutex.
func (c *Cache) removeLocked(target *entry) {
	if target.isRemoved {
		return
	}
	target.isRemoved = true
	target.cancelFetch()
	delete(c.entries, target.pieceKey)
	c.history.Add(target.pieceKey, target.frequency)
	c.usedBytes -= target.costBytes
	if target.pinCount > 0 {
		c.pinnedBytes -= target.costBytes
	} else {
		heap.Remove(&c.evictable, target.queueIndex)
	}
}

// evictLocked removes unpinned entries until at most maxUsedBytes remain.
func (c *Cache) evictLocked(maxUsedBytes int64) (evicted []*entry) {
	for c.usedBytes > maxUsedBytes && len(c.evictable) > 0 {
		evicted = append(evicted, c.evictable[0])
		c.removeLocked(c.evictable[0])
	}
	return evicted
}

func (c *Cache) removeEntry(target *entry) {
	c.mutex.Lock()
	c.removeLocked(target)
	c.mutex.Unlock()
	deleteFiles([]*entry{target})
}

// removeEntries calls shouldRemove with the mutex held.
func (c *Cache) removeEntries(shouldRemove func(*entry) bool) {
	var removed []*entry
	c.mutex.Lock()
	for _, current := range c.entries {
		if shouldRemove(current) {
			c.removeLocked(current)
			removed = append(removed, current)
		}
	}
	c.mutex.Unlock()
	deleteFiles(removed)
}

// Trim evicts pieces if the spare space has shrunk.
func (c *Cache) Trim() { c.Shrink(c.computeLimit()) }

// Shrink evicts pieces until at most maxBytes remain, apart from those that are pinned.
func (c *Cache) Shrink(maxBytes int64) {
	c.mutex.Lock()
	evicted := c.evictLocked(maxBytes)
	c.mutex.Unlock()
	deleteFiles(evicted)
}

// RemoveObjects deletes all pieces of the objects that shouldRemove selects, and fails their readers.
// shouldRemove is called once for each cached object, and may block.
func (c *Cache) RemoveObjects(shouldRemove func(content.ID) bool) {
	isSelected := map[content.ID]bool{}
	c.mutex.Lock()
	for key := range c.entries {
		isSelected[key.id] = false
	}
	c.mutex.Unlock()
	for id := range isSelected {
		isSelected[id] = shouldRemove(id)
	}
	c.removeEntries(func(current *entry) bool { return isSelected[current.id] })
}
