package gateway

import (
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// targetReadRate is the reads per second of one object that each server of its spread should get.
	targetReadRate = 25
	// assumedHolderCount is the width of an object that has not spread.
	assumedHolderCount = 7
	// minSpreadWidth is the width below which spreading gains too little over the holders.
	minSpreadWidth = 2 * assumedHolderCount
	// bytesPerRead converts a large object's size into reads.
	bytesPerRead = 4 << 20
)

// popularity finds the objects that are read most, in constant memory. An object
// takes over a slot by outnumbering the one in it.
type popularity struct {
	slots [256]popularitySlot
}

type popularitySlot struct {
	mutex                sync.Mutex
	id                   content.ID
	second               int64
	count, previousCount int
}

// suggestWidth counts a read, and returns the number of servers that should share
// the object's readers, or 0 if its holders suffice. This server's rate times
// the reader's width estimates the rate of the whole mesh.
func (p *popularity) suggestWidth(query *download.ObjectQuery, now time.Time) int {
	if query.Span.Offset != 0 || !query.IsSpreadable() {
		return 0
	}
	slot := &p.slots[query.Object.ID[len(query.Object.ID)-1]]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if second := now.Unix(); second == slot.second+1 {
		slot.second, slot.previousCount, slot.count = second, slot.count, 0
	} else if second != slot.second {
		slot.second, slot.previousCount, slot.count = second, 0, 0
	}
	if slot.id != query.Object.ID {
		if slot.count > 0 || slot.previousCount > 0 {
			slot.count, slot.previousCount = max(slot.count-1, 0), max(slot.previousCount-1, 0)
			return 0
		}
		slot.id = query.Object.ID
	}
	slot.count += 1 + int(query.Object.Size/bytesPerRead)
	width := max(slot.count, slot.previousCount) * max(query.SpreadWidth, assumedHolderCount) / targetReadRate
	if width < minSpreadWidth {
		return 0
	}
	return min(width, download.MaxSpreadWidth)
}
