package schedule

import (
	"encoding/binary"
	"hash/crc32"
	"math"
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
	// readRateLifetime is the time over which the rate that sets the number of caches is averaged.
	readRateLifetime = 2 * time.Second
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
}

// Demand is a server's estimate of how often each region reads each piece, in constant memory.
type Demand struct {
	pieces *simplelru.LRU[uint64, *pieceDemand]
}

// pieceDemand holds two exponentially decayed counts of the region's reads.
type pieceDemand struct {
	readCount, recentCount float64
	updatedAt              time.Time
}

// NewDemand returns an estimate without any read.
func NewDemand() *Demand {
	pieces, _ := simplelru.NewLRU[uint64, *pieceDemand](maxDemandCount, nil) // The size is positive.
	return &Demand{pieces}
}

// RecordRead counts read, and returns [Header.CopyCount]. linkMbit is the server's link, or 0.
func (d *Demand) RecordRead(now time.Time, read PieceRead, linkMbit int) int {
	key := binary.BigEndian.Uint64(read.Object[16:]) + uint64(read.PieceIndex) + uint64(crc32.ChecksumIEEE([]byte(read.Region)))<<32
	piece, ok := d.pieces.Get(key)
	if !ok {
		piece = &pieceDemand{updatedAt: now}
		d.pieces.Add(key, piece)
	}
	age := now.Sub(piece.updatedAt).Seconds()
	piece.readCount = piece.readCount*math.Exp(-age/readCountLifetime.Seconds()) + 1
	piece.recentCount = piece.recentCount*math.Exp(-age/readRateLifetime.Seconds()) + float64(max(read.CopyCount, 1))
	piece.updatedAt = now
	minReadCount := float64(minLocalReadCount)
	if read.CopyCount > 0 {
		minReadCount = 1.1 // The fill has been paid for.
	} else if read.IsRemote {
		minReadCount = minRemoteReadCount
	}
	linkRate := float64(linkMbit) * bytesPerMegabit
	if linkMbit == 0 {
		linkRate = 10 * defaultServerRate
	}
	share := piece.recentCount / readRateLifetime.Seconds() * float64(read.ByteCount+requestBytes) / (linkRate * copyLinkShare)
	// Without regions a cache is no nearer than the holders, so only their load is a reason for one.
	if piece.readCount < minReadCount || (read.Region == "" && share < 1) {
		return 0
	}
	return int(min(math.Ceil(share), MaxCopyCount))
}
