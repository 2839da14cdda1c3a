package schedule

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	maxDemandCount = 8192
	// A piece gets its first cache in a region after minLocalReadCount reads within about readCountLifetime,
	// so that a fill costs a small part of the bytes that it serves. One that is read from another
	// region gains more, and needs only minRemoteReadCount.
	readCountLifetime  = time.Minute
	minLocalReadCount  = 8
	minRemoteReadCount = 2.5
	// minCacheReadCount keeps readers at a cache, whose fill has been paid for.
	minCacheReadCount = 1.1
	assumedLinkMbit   = 1000
	// readRateLifetime is the time over which the rate that sets the number of caches is averaged.
	readRateLifetime = 2 * time.Second
	// seedCount is the assumed number of servers that share the lookups of a region's new readers.
	seedCount = 8
	// copyLinkShare is the part of a server's link that one piece should take.
	copyLinkShare = 1.0 / 16
)

// PieceRead is one request, as the server that receives it sees it.
type PieceRead struct {
	Object     content.ID
	PieceIndex int64
	ByteCount  int64
	// Region is the reader's, and IsRemote means that it is not the server's.
	Region   string
	IsRemote bool
	// CopyCount is the number of servers among which the reader chose, or 0 if it asked a holder.
	CopyCount int
	// IsRefused requests are not counted, since their readers repeat them.
	IsRefused bool
}

// Demand is a server's estimate of how often each region reads each piece, in constant memory.
// The zero value is usable, and safe for concurrent use.
type Demand struct {
	mutex  sync.Mutex
	pieces *simplelru.LRU[uint64, *pieceDemand]
}

// pieceDemand holds two exponentially decayed counts of the region's reads.
type pieceDemand struct {
	readCount, recentCount float64
	updatedAt              time.Time
}

// RecordRead counts read, and returns [Header.CopyCount]. linkMbit is the server's link, or 0.
func (d *Demand) RecordRead(now time.Time, read PieceRead, linkMbit int) int {
	switch {
	case read.CopyCount > 0:
		return d.computeCopyCount(now, read, linkMbit, minCacheReadCount)
	case read.IsRemote:
		return d.computeCopyCount(now, read, linkMbit, minRemoteReadCount)
	}
	return d.computeCopyCount(now, read, linkMbit, minLocalReadCount)
}

// NewLookupRead describes a lookup of object at a server of region.
func NewLookupRead(object content.Object, region string) PieceRead {
	return PieceRead{Object: object.ID, PieceIndex: -1, ByteCount: min(object.Size, PieceSize), Region: region}
}

// RecordLookup is [Demand.RecordRead] for a new reader's lookup of object at a server of region.
func (d *Demand) RecordLookup(now time.Time, object content.Object, region string, linkMbit int) int {
	read := NewLookupRead(object, region)
	read.CopyCount = seedCount
	return d.computeCopyCount(now, read, linkMbit, minRemoteReadCount)
}

func (d *Demand) computeCopyCount(now time.Time, read PieceRead, linkMbit int, minReadCount float64) int {
	piece := d.countRead(now, read)
	linkRate := float64(cmp.Or(linkMbit, assumedLinkMbit)) * bytesPerMegabit
	share := piece.recentCount / readRateLifetime.Seconds() * float64(read.ByteCount+requestBytes) / (linkRate * copyLinkShare)
	// Without regions a cache is no nearer than the holders, so only their load is a reason for one.
	if piece.readCount < minReadCount || (read.Region == "" && share < 1) {
		return 0
	}
	return int(min(math.Ceil(share), MaxCopyCount))
}

func (d *Demand) countRead(now time.Time, read PieceRead) pieceDemand {
	key := binary.BigEndian.Uint64(read.Object[16:]) + uint64(read.PieceIndex) + uint64(crc32.ChecksumIEEE([]byte(read.Region)))<<32
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pieces == nil {
		d.pieces, _ = simplelru.NewLRU[uint64, *pieceDemand](maxDemandCount, nil) // The size is positive.
	}
	piece, ok := d.pieces.Get(key)
	if !ok {
		piece = &pieceDemand{updatedAt: now}
		d.pieces.Add(key, piece)
	}
	age := now.Sub(piece.updatedAt).Seconds()
	piece.readCount *= math.Exp(-age / readCountLifetime.Seconds())
	piece.recentCount *= math.Exp(-age / readRateLifetime.Seconds())
	if !read.IsRefused {
		piece.readCount++
		piece.recentCount += float64(max(read.CopyCount, 1))
	}
	piece.updatedAt = now
	return *piece
}
