package relay

import (
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// An offer stays in the table for offerRetention after its upload, while at most maxRetainedCount objects do.
const (
	offerRetention   = 10 * time.Minute
	maxRetainedCount = 200_000
)

// OfferTable holds the objects that a [Source] may send. The zero value is usable, and it is safe for concurrent use.
type OfferTable struct {
	mutex       sync.Mutex
	offerCounts map[content.ID]int32
	// retained are the offers whose upload has ended, oldest first, with retainedCount objects.
	retained      []retainedOffer
	retainedCount int
}

type retainedOffer struct {
	ids     []content.ID
	endTime time.Time
}

// AddOffer enters the objects of a publisher's verified offer. The caller calls endUpload once.
func (t *OfferTable) AddOffer(objects []content.Object) (endUpload func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.evictOffers()
	if len(t.offerCounts) == 0 {
		t.offerCounts = map[content.ID]int32{} // An emptied map keeps its memory.
	}
	ids := make([]content.ID, len(objects))
	for index, object := range objects {
		ids[index] = object.ID
		t.offerCounts[object.ID]++
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.retained, t.retainedCount = append(t.retained, retainedOffer{ids, time.Now()}), t.retainedCount+len(ids)
	}
}

func (t *OfferTable) contains(id content.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.evictOffers()
	return t.offerCounts[id] > 0
}

func (t *OfferTable) evictOffers() {
	for len(t.retained) > 0 && (t.retainedCount > maxRetainedCount || time.Since(t.retained[0].endTime) > offerRetention) {
		for _, id := range t.retained[0].ids {
			if t.offerCounts[id]--; t.offerCounts[id] == 0 {
				delete(t.offerCounts, id)
			}
		}
		t.retainedCount -= len(t.retained[0].ids)
		t.retained[0], t.retained = retainedOffer{}, t.retained[1:]
	}
}
