package api

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/shardhint"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	maxHintTableCount = 64
	// hintTableLifetime is how long a table is sent even if epochs change its subtree.
	hintTableLifetime = 5 * time.Minute
	// One table takes 0.1 to 0.5 s of CPU time. A server builds hintBuildBurstCount at once, and then one in hintBuildInterval.
	hintBuildBurstCount = 3
	hintBuildInterval   = 4 * time.Second
	// A build sleeps for hintPauseDuration after each hintPausePageCount pages, which take about as long.
	// With one core, Go would otherwise poll the server's sockets only every 10 ms.
	hintPausePageCount = 32
	hintPauseDuration  = time.Millisecond
)

// hintTables builds the shard hints of subtrees on demand. It is safe for concurrent use.
type hintTables struct {
	mutex  sync.Mutex
	builds *rate.Limiter
	// tables is indexed by the first key of a subtree, which few epochs change.
	tables *simplelru.LRU[manifest.Key, hintTable]
}

type hintTable struct {
	startedAt   time.Time
	subtreeHash signing.Hash
	// get builds the table in its first call.
	get func() (shardhint.Table, error)
}

func newHintTables() *hintTables {
	tables, _ := simplelru.NewLRU[manifest.Key, hintTable](maxHintTableCount, nil) // The size is positive.
	return &hintTables{tables: tables, builds: rate.NewLimiter(rate.Every(hintBuildInterval), hintBuildBurstCount)}
}

// findTable returns the table of the subtree of path, or nil if it would exceed the rate of builds.
func (h *hintTables) findTable(tree manifest.Tree, path string) (shardhint.Table, error) {
	subtree, err := manifest.FindSubtree(tree, path, shardhint.SubtreeLevel)
	if err != nil {
		return nil, err
	}
	h.mutex.Lock()
	table, ok := h.tables.Get(subtree.FirstKey)
	isOutdated := table.subtreeHash != subtree.Hash && time.Since(table.startedAt) > hintTableLifetime
	if (!ok || isOutdated) && h.builds.Allow() {
		tree = manifest.Tree{Root: subtree.Hash, Source: &pausingSource{PageSource: tree.Source}}
		table = hintTable{time.Now(), subtree.Hash, sync.OnceValues(func() (shardhint.Table, error) { return shardhint.Build(tree) })}
		h.tables.Add(subtree.FirstKey, table)
	}
	h.mutex.Unlock()
	if table.get == nil {
		return nil, nil
	}
	built, err := table.get()
	if err != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.tables.Remove(subtree.FirstKey)
	}
	return built, err
}

// pausingSource is the source of one build.
type pausingSource struct {
	manifest.PageSource
	pageCount int
}

func (s *pausingSource) Page(hash signing.Hash) (*manifest.Page, error) {
	if s.pageCount++; s.pageCount%hintPausePageCount == 0 {
		time.Sleep(hintPauseDuration)
	}
	return s.PageSource.Page(hash)
}
