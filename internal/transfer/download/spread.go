package download

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MaxSpreadWidth is the largest number of servers that one object spreads to.
	MaxSpreadWidth = 128
	// maxSpreadSize keeps an object from spreading that would not stay in the caches.
	maxSpreadSize = 32 << 20
	// maxSpreadServersPerOperator keeps one operator from attracting the readers.
	maxSpreadServersPerOperator = 4
	maxSpreadObjects            = 64
	// spreadLifetime is how long an object stays spread after a server last called it popular.
	spreadLifetime = 10 * time.Second
)

// IsSpreadable reports whether q asks for a whole segment of an object that is
// small enough for servers other than its holders to cache.
func (q *ObjectQuery) IsSpreadable() bool {
	return q.Object.Size <= maxSpreadSize && q.Span.Length > 0 && q.Span.Offset%SegmentSize == 0 &&
		q.Span.Length == min(SegmentSize, q.Object.Size-q.Span.Offset)
}

// spread says that the first width servers of ranking share an object's readers.
type spread struct {
	ranking             []Mirror
	width               int
	rankedAt, expiresAt time.Time
}

// spreadTable holds the objects that servers have called popular.
type spreadTable struct {
	mutex   sync.RWMutex
	objects map[content.ID]spread
}

// sample returns two random servers of the object's spread and its width, or nil.
func (t *spreadTable) sample(id content.ID) (candidates []Mirror, width int) {
	t.mutex.RLock()
	current, ok := t.objects[id]
	t.mutex.RUnlock()
	if count := min(current.width, len(current.ranking)); ok && count > 0 && time.Now().Before(current.expiresAt) {
		return []Mirror{current.ranking[rand.N(count)], current.ranking[rand.N(count)]}, count
	}
	return nil, 0
}

// update applies a server's suggested width. The width only grows, and the
// spread expires once no server suggests even half of it.
func (t *spreadTable) update(id content.ID, suggestedWidth int, listMirrors func() []Mirror) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.objects[id]
	if !now.Before(current.expiresAt) {
		maps.DeleteFunc(t.objects, func(_ content.ID, other spread) bool { return !now.Before(other.expiresAt) })
		if len(t.objects) >= maxSpreadObjects {
			return
		}
		current = spread{}
	} else if 2*suggestedWidth < min(current.width, len(current.ranking)) {
		return
	}
	// A spread that lasts follows the set of verified servers.
	if len(current.ranking) == 0 || now.Sub(current.rankedAt) > spreadLifetime {
		current.ranking, current.rankedAt = rankForSpread(id, listMirrors()), now
	}
	current.width, current.expiresAt = min(max(current.width, suggestedWidth), MaxSpreadWidth), now.Add(spreadLifetime)
	if t.objects == nil {
		t.objects = map[content.ID]spread{}
	}
	t.objects[id] = current
}

// rankForSpread orders mirrors by rendezvous hashing, so that all readers fill
// the same caches. Each operator's best server precedes any operator's second.
func rankForSpread(id content.ID, mirrors []Mirror) []Mirror {
	type scoredMirror struct {
		*Mirror
		score          uint64
		rankInOperator int
	}
	scored := make([]scoredMirror, len(mirrors))
	for index := range mirrors {
		scored[index] = scoredMirror{Mirror: &mirrors[index], score: computeSpreadScore(id, mirrors[index].ID)}
	}
	slices.SortFunc(scored, func(a, b scoredMirror) int { return cmp.Compare(a.score, b.score) })
	countByOperator := map[int]int{}
	for index := range scored {
		scored[index].rankInOperator = countByOperator[scored[index].Operator]
		countByOperator[scored[index].Operator]++
	}
	slices.SortStableFunc(scored, func(a, b scoredMirror) int { return cmp.Compare(a.rankInOperator, b.rankInOperator) })
	var ranking []Mirror
	for _, next := range scored[:min(len(scored), MaxSpreadWidth)] {
		if next.rankInOperator < maxSpreadServersPerOperator {
			ranking = append(ranking, *next.Mirror)
		}
	}
	return ranking
}

// computeSpreadScore need not resist chosen keys: a server that ranks first gets
// only its equal share of one object's readers.
func computeSpreadScore(id content.ID, server signing.PublicKey) uint64 {
	return rand.NewPCG(binary.BigEndian.Uint64(id[24:]), binary.BigEndian.Uint64(server[:])).Uint64()
}
