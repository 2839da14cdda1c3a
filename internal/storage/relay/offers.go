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
	offerCounts map[content.ID]offerCount
	// retained are the offers whose upload has ended, oldest first, with retainedCount objects.
	retained      []retainedOffer
	retainedCount int
}

// offerCount counts the offers of an object, and those of them whose upload has not ended.
type offerCount struct{ total, running int32 }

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
		t.offerCounts = map[content.ID]offerCount{} // An emptied map keeps its memory.
	}
	ids := make([]content.ID, len(objects))
	for index, object := range objects {
		ids[index] = object.ID
		t.addCounts(object.ID, 1, 1)
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, id := range ids {
			t.addCounts(id, 0, -1)
		}
		t.retained, t.retainedCount = append(t.retained, retainedOffer{ids, time.Now()}), t.retainedCount+len(ids)
	}
}

func (t *OfferTable) addCounts(id content.ID, total, running int32) {
	count := t.offerCounts[id]
	if t.offerCounts[id] = (offerCount{count.total + total, count.running + running}); count.total+total == 0 {
		delete(t.offerCounts, id)
	}
}

// IsUploading reports whether a running upload names id.
func (t *OfferTable) IsUploading(id content.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.offerCounts[id].running > 0
}

func (t *OfferTable) contains(id content.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.evictOffers()
	return t.offerCounts[id].total > 0
}

func (t *OfferTable) evictOffers() {
	for len(t.retained) > 0 && (t.retainedCount > maxRetainedCount || time.Since(t.retained[0].endTime) > offerRetention) {
		for _, id := range t.retained[0].ids {
			t.addCounts(id, -1, 0)
		}
		t.retainedCount -= len(t.retained[0].ids)
		t.retained[0], t.retained = retainedOffer{}, t.retained[1:]
	}
}
