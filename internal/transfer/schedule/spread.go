package schedule

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// MaxCopyCount bounds the caches of one piece in one region.
	MaxCopyCount = 64
	// MaxCacheCount bounds the servers of one region that readers use as caches.
	MaxCacheCount = 256
	// maxCachesPerOperator keeps an operator with many servers from attracting a region's readers.
	maxCachesPerOperator = 4
	// A cache has at least 1/cacheLinkDivisor of the median link of its region.
	cacheLinkDivisor = 2
	// copyCountHoldTime is how long a count stands against lower ones, since a new cache has seen few readers.
	copyCountHoldTime = 10 * time.Second
	copyCountLifetime = 10 * time.Minute
	maxSpreadCount    = 4096
)

// spreadTable holds the caches of each region, and the objects whose readers should use them.
type spreadTable struct {
	caches  map[string][]Mirror
	objects map[content.ID]spread
}

type spread struct {
	copyCount  int
	reportedAt time.Time
}

// SelectCaches returns, by region, those of mirrors that serve as caches. Every reader must select
// the same ones, so mirrors are all verified servers, in the order of the membership.
func SelectCaches(mirrors []Mirror) map[string][]Mirror {
	sorted := slices.Clone(mirrors)
	slices.SortStableFunc(sorted, func(a, b Mirror) int { return cmp.Compare(b.LinkMbit, a.LinkMbit) })
	caches, countByOperator := map[string][]Mirror{}, map[int]int{}
	for _, mirror := range sorted {
		if mirror.Verified && countByOperator[mirror.Operator] < maxCachesPerOperator {
			countByOperator[mirror.Operator]++
			caches[mirror.Region] = append(caches[mirror.Region], mirror)
		}
	}
	for name, members := range caches {
		minLinkMbit := members[(len(members)-1)/2].LinkMbit / cacheLinkDivisor
		members = slices.DeleteFunc(members, func(mirror Mirror) bool { return mirror.LinkMbit < minLinkMbit })
		caches[name] = members[:min(len(members), MaxCacheCount)]
	}
	return caches
}

// RankCaches yields caches in the order of rendezvous hashing for one piece, so that all readers of a
// region fill the same ones. The hash need not resist chosen keys: a server that ranks first gets
// only that piece's readers.
func RankCaches(caches []Mirror, id content.ID, pieceIndex int64) iter.Seq[*Mirror] {
	return func(yield func(*Mirror) bool) {
		pieceKey := binary.BigEndian.Uint64(id[24:]) + uint64(pieceIndex)*0x9e3779b97f4a7c15
		scores := make([]uint64, len(caches))
		for index := range caches {
			scores[index] = rand.NewPCG(pieceKey, binary.BigEndian.Uint64(caches[index].ID[:])).Uint64() | 1
		}
		for range caches {
			best := slices.Index(scores, slices.Max(scores))
			scores[best] = 0
			if !yield(&caches[best]) {
				return
			}
		}
	}
}

// SetCaches takes a result of [SelectCaches], or one region of it, which it retains.
func (s *Scheduler) SetCaches(caches map[string][]Mirror) { s.spreads.caches = caches }

// SetCopyCount takes a server's report of how many caches should share each piece of an object.
func (s *Scheduler) SetCopyCount(now time.Time, id content.ID, copyCount int) {
	table := &s.spreads
	if known := table.objects[id]; copyCount < known.copyCount && now.Sub(known.reportedAt) < copyCountHoldTime {
		return
	}
	if copyCount <= 0 {
		delete(table.objects, id)
		return
	}
	for maxAge := copyCountLifetime; len(table.objects) >= maxSpreadCount; maxAge /= 4 {
		maps.DeleteFunc(table.objects, func(_ content.ID, other spread) bool { return now.Sub(other.reportedAt) >= maxAge })
	}
	if table.objects == nil {
		table.objects = map[content.ID]spread{}
	}
	table.objects[id] = spread{min(copyCount, MaxCopyCount), now}
}

// addCaches adds the caches of the job's piece to its candidates. They are the best-ranked that are not down.
// Without a report it adds one, since most readers read a file once and a report would come too late for each of them.
func (j *Job) addCaches(now time.Time) {
	s := j.scheduler
	region := s.Region()
	caches := s.spreads.caches[region]
	j.copyCount = max(j.copyCount, min(s.findCopyCount(now, j.task.Object), len(caches)))
	cacheCount := j.copyCount
	if region != "" {
		cacheCount = max(cacheCount, 1)
	}
	if j.isLookup() || (j.task.batch != nil && j.task.PreferredURL != "") || cacheCount <= j.cacheCount {
		return
	}
	j.cacheCount = cacheCount
	usableCount := 0
	for cache := range RankCaches(caches, j.task.Object, j.task.PieceIndex) {
		if usableCount == cacheCount {
			return
		}
		if s.isBlocked(cache) {
			continue
		}
		source := s.findServer(cache)
		index := slices.IndexFunc(j.candidates, func(other *candidate) bool { return other.server == source })
		if index < 0 {
			index = len(j.candidates)
			j.candidates = append(j.candidates, &candidate{mirror: cache, server: source, tier: verifiedTier})
		}
		j.candidates[index].isCache = true
		if s.suspects.isReliable(now, source) {
			usableCount++
		}
	}
}

// findCopyCount returns the reported count, or 0.
func (s *Scheduler) findCopyCount(now time.Time, id content.ID) int {
	if known := s.spreads.objects[id]; now.Sub(known.reportedAt) < copyCountLifetime {
		return known.copyCount
	}
	return 0
}
