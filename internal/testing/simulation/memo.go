package simulation

import (
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxTransitionCount bounds the transitions in a [Memo], at about 3 KB each.
const maxTransitionCount = 500_000

// Memo holds results of the archive's rules, which makes schedules faster and changes no outcome.
// Simulators may share one. The zero value is empty.
type Memo struct {
	mutex           sync.Mutex
	archives        map[archiveKey]*archive
	transitionCount atomic.Int64
}

type archiveKey struct {
	operatorCount int
	isGrown       bool
}

func (m *Memo) getArchive(key archiveKey) *archive {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.archives == nil || m.transitionCount.Load() > maxTransitionCount {
		m.archives = map[archiveKey]*archive{}
		m.transitionCount.Store(0)
	}
	if m.archives[key] == nil {
		m.archives[key] = newArchive(m, key)
	}
	return m.archives[key]
}

// memoTable caches a pure function. It is safe for concurrent use, and the zero value is empty.
type memoTable[K comparable, V any] struct{ values sync.Map }

func (t *memoTable[K, V]) get(key K, compute func() V) V {
	value, ok := t.values.Load(key)
	if !ok {
		value, _ = t.values.LoadOrStore(key, compute())
	}
	return value.(V)
}

// pageStore is a [manifest.PageSource] that is safe for concurrent use.
type pageStore struct {
	mutex sync.Mutex
	pages manifest.PageSet
}

func (s *pageStore) Page(hash signing.Hash) (*manifest.Page, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pages.Page(hash)
}

func (s *pageStore) add(pages []*manifest.Page) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pages.Add(pages...)
}
