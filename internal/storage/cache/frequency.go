package cache

import (
	"math"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// halfLife is the age at which a read counts half.
	halfLife = 2 * time.Minute
	// maxHistoryCount bounds the frequencies of pieces that are not cached, at about 200 bytes each.
	maxHistoryCount = 4096
)

// frequency is the bytes that were read from a piece for each byte that it takes, with exponential
// decay. It is stored as the binary logarithm of its value at Cache.startedAt, so the order of two
// frequencies does not change with time.
type frequency float64

// neverRead is below the frequency of any piece that was read.
const neverRead frequency = -math.MaxFloat32

// convertReadCount returns the frequency of readCount whole reads at the current time.
func (c *Cache) convertReadCount(readCount float64) frequency {
	return frequency(math.Log2(readCount) + float64(time.Since(c.startedAt))/float64(halfLife))
}

func (f frequency) add(other frequency) frequency {
	high, low := max(f, other), min(f, other)
	return high + frequency(math.Log2(1+math.Exp2(float64(low-high))))
}

func (c *Cache) getHistoryLocked(key pieceKey) frequency {
	if known, ok := c.history.Peek(key); ok {
		return known
	}
	return neverRead
}

// CountMiss records that a range of object was read without the cache.
func (c *Cache) CountMiss(object content.Object, offset, length int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for end := offset + length; offset < end; {
		key := newPieceKey(object, offset)
		readCount := float64(min(end, key.piece.End())-offset) / float64(key.piece.Length)
		c.history.Add(key, c.getHistoryLocked(key).add(c.convertReadCount(readCount)))
		offset = key.piece.End()
	}
}

// IsPopular reports whether the recent misses of the piece at offset have cost as much as fetching it.
func (c *Cache) IsPopular(object content.Object, offset int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getHistoryLocked(newPieceKey(object, offset)) >= c.convertReadCount(1)
}
