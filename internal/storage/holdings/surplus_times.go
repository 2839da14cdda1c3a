package holdings

import (
	"maps"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// surplusRecordName holds the Unix time, in milliseconds, at which each surplus shard was retracted.
const surplusRecordName = "surplus.state"

// loadRetractionTimes ignores an unreadable record, which only delays deletions.
func (t *surplusTable) loadRetractionTimes() {
	if data, err := t.store.LoadRecord(surplusRecordName); err == nil {
		t.savedRetractionTimes, _ = signing.Decode[map[uint32]int64](data)
		t.loadedRetractionTimes = maps.Clone(t.savedRetractionTimes)
	}
}

// takeRetractionTimeLocked returns when an earlier process retracted shard, or else now.
func (t *surplusTable) takeRetractionTimeLocked(shard uint32, now time.Time) time.Time {
	unixMilli, found := t.loadedRetractionTimes[shard]
	delete(t.loadedRetractionTimes, shard)
	if !found || unixMilli > now.UnixMilli() {
		return now
	}
	return time.UnixMilli(unixMilli)
}

// saveRetractionTimes writes the record if it changed. Only the background eviction calls it.
func (t *surplusTable) saveRetractionTimes() error {
	times := map[uint32]int64{}
	t.inventory.update(func(*claims) {
		maps.Copy(times, t.loadedRetractionTimes)
		for shard, surplus := range t.retracted {
			times[shard] = surplus.retractedAt.UnixMilli()
		}
	})
	if maps.Equal(times, t.savedRetractionTimes) {
		return nil
	}
	err := t.store.SaveRecord(surplusRecordName, signing.Encode(times))
	if err == nil {
		t.savedRetractionTimes = times
	}
	return err
}
