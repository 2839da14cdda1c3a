package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// A segment has from minSegmentFileCount live objects to twice as many, on average, when its shard is divided.
	minSegmentFileCount = 32
	// maxSegmentCount bounds the memory of all segments at 24 MiB. That holds every shard of 30 million files.
	maxSegmentCount = 1 << 20
	// maxSegmentChangeCount is the size of an update from which the segments are dropped instead.
	maxSegmentChangeCount = 1 << 12
)

// objectTotals totals live objects. lastAddedEpoch may be that of one that has been retired.
type objectTotals struct {
	fileCount, byteCount int64
	lastAddedEpoch       uint64
}

// add adds the object of record count times, if it exists and is live.
func (t *objectTotals) add(record ObjectRecord, count int64) {
	if record.AddedEpoch != 0 && record.IsLive() {
		t.fileCount, t.byteCount, t.lastAddedEpoch = t.fileCount+count, t.byteCount+count*record.Object.Size, max(t.lastAddedEpoch, record.AddedEpoch)
	}
}

// shardSegments divides a shard into equal ranges of IDs, so that a sample reads one of them. It is
// derived from the index and only in memory, so it applies to any archive, whatever its shard bits.
type shardSegments struct {
	// The prefixes of IDs, their first 8 bytes, start at firstPrefix, and each segment has 2^shift of them.
	firstPrefix uint64
	shift       int
	totals      []objectTotals
}

// segmentChange is the difference that an epoch makes to the totals of one object's segment.
type segmentChange struct {
	id    content.ID
	delta objectTotals
}

func (s shardSegments) getPrefixRange(index int) (first, last uint64) {
	first = s.firstPrefix + uint64(index)<<s.shift
	return first, first + (1<<s.shift - 1)
}

func (s shardSegments) findTotals(id content.ID) *objectTotals {
	return &s.totals[(binary.BigEndian.Uint64(id[:])-s.firstPrefix)>>s.shift]
}

// segmentCache holds the segments of the shards that have been sampled. The mutex of its [shardTable] guards it.
type segmentCache struct {
	shards       map[uint32]shardSegments
	segmentCount int
}

// put may evict arbitrary other shards.
func (c *segmentCache) put(shard uint32, segments shardSegments) {
	if c.shards == nil {
		c.shards = map[uint32]shardSegments{}
	}
	c.segmentCount += len(segments.totals) - len(c.shards[shard].totals)
	c.shards[shard] = segments
	for other, evicted := range c.shards {
		if c.segmentCount <= maxSegmentCount {
			break
		}
		if other != shard {
			c.segmentCount -= len(evicted.totals)
			delete(c.shards, other)
		}
	}
}

func (c *segmentCache) apply(changes []segmentChange, shardBits int) {
	for _, change := range changes {
		if segments, found := c.shards[content.Shard(change.id, shardBits)]; found {
			totals := segments.findTotals(change.id)
			totals.fileCount, totals.byteCount = totals.fileCount+change.delta.fileCount, totals.byteCount+change.delta.byteCount
			totals.lastAddedEpoch = max(totals.lastAddedEpoch, change.delta.lastAddedEpoch)
		}
	}
}

// loadSegments returns a copy of the segments of shard. It scans the shard at the first call, and again once that has grown fourfold.
func loadSegments(l *Ledger, shard uint32) (shardSegments, error) {
	table, shardShift := &l.shards, 64-l.genesis.Policy.ShardBits
	table.mutex.RLock()
	summary, segments := table.summaries[shard], table.segments.shards[shard]
	segments.totals = slices.Clone(segments.totals)
	table.mutex.RUnlock()
	expected := summary.getTotals()
	segmentBits := bits.Len64(uint64(expected.fileCount) / (2 * minSegmentFileCount))
	if segmentBits == 0 {
		return shardSegments{uint64(shard) << shardShift, shardShift, []objectTotals{expected}}, nil
	}
	if 4*len(segments.totals) > 1<<segmentBits {
		return segments, nil
	}
	segments = shardSegments{uint64(shard) << shardShift, shardShift - segmentBits, make([]objectTotals, 1<<segmentBits)}
	var actual objectTotals
	err := l.ScanShard(shard, func(record ObjectRecord) bool {
		actual.add(record, 1)
		segments.findTotals(record.Object.ID).add(record, 1)
		return true
	})
	table.mutex.Lock()
	defer table.mutex.Unlock()
	// A commit writes the index before it applies its changes here. The scan must have seen neither.
	isCurrent := actual.fileCount == expected.fileCount && actual.byteCount == expected.byteCount && actual.lastAddedEpoch <= expected.lastAddedEpoch
	if err == nil && isCurrent && table.summaries[shard] == summary {
		table.segments.put(shard, shardSegments{segments.firstPrefix, segments.shift, slices.Clone(segments.totals)})
	}
	return segments, err
}
