package holdings

import (
	"maps"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// surplusRecordName holds the Unix time, in milliseconds, at which each surplus shard was retracted.
const surplusRecordName = "surplus.state"

// loadRetractionTimes ignores an unreadable record, which only delays deletions.
func (s *Service) loadRetractionTimes() {
	if data, err := s.store.LoadRecord(surplusRecordName); err == nil {
		s.savedRetractionTimes, _ = signing.Decode[map[uint32]int64](data)
		s.loadedRetractionTimes = maps.Clone(s.savedRetractionTimes)
	}
}

// takeRetractionTimeLocked returns when an earlier process retracted shard, or else now.
func (s *Service) takeRetractionTimeLocked(shard uint32, now time.Time) time.Time {
	unixMilli, found := s.loadedRetractionTimes[shard]
	delete(s.loadedRetractionTimes, shard)
	if !found || unixMilli > now.UnixMilli() {
		return now
	}
	return time.UnixMilli(unixMilli)
}

// saveRetractionTimes writes the record if it changed. Only the background eviction calls it.
func (s *Service) saveRetractionTimes() error {
	times := map[uint32]int64{}
	s.withLock(func() {
		maps.Copy(times, s.loadedRetractionTimes)
		for shard, surplus := range s.surplus {
			times[shard] = surplus.retractedAt.UnixMilli()
		}
	})
	if maps.Equal(times, s.savedRetractionTimes) {
		return nil
	}
	err := s.store.SaveRecord(surplusRecordName, signing.Encode(times))
	if err == nil {
		s.savedRetractionTimes = times
	}
	return err
}
