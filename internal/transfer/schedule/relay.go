package schedule

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// FindRelay returns the usable cache of the reader's region that ranks first for key, or nil.
func (s *Scheduler) FindRelay(now time.Time, key content.ID) *Mirror {
	for cache := range RankCaches(s.spreads.caches[s.Region()], key, 0) {
		source := s.findServer(cache)
		if !s.isBlocked(cache) && source.isHealthy(now) {
			return cache
		}
	}
	return nil
}
