package session

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/shardhint"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// maxHintBytes covers 6 million files. No table is evicted, so a reader receives no more in one hintLifetime.
	maxHintBytes = 16 << 20
	// hintOverheadBytes estimates the memory of a table beside its slots and its path.
	hintOverheadBytes = 128
	hintLifetime      = 10 * time.Minute
	// hintRetryDelay follows a request that has brought no table, in at most maxEmptyAnswerBytes.
	hintRetryDelay      = 5 * time.Second
	maxEmptyAnswerBytes = 1 << 10
	// maxHintFetchCount tables are requested at once, so that a paused server delays only its own.
	maxHintFetchCount = 3
	// hintBuildDuration is how long a server may take to build a table before it counts as late.
	hintBuildDuration = 5 * time.Second
)

// shardHints holds the [shardhint.Table] of each subtree in which the client has looked up a file.
// It fetches them in the background, and no read waits for that. See journal/shard-hints.md.
type shardHints struct {
	mutex sync.Mutex
	// tables is indexed by the first path of a subtree.
	tables map[string]hintTable
	// fetchingPaths has the first paths of the tables that are being fetched.
	fetchingPaths []string
}

type hintTable struct {
	shardhint.Table
	// receivedBytes is the size of the responses to its request, which a lying server can pad or cut short.
	receivedBytes int
	expiresAt     time.Time
}

// findLikelyHolders returns the holders of the file at path if c has a hint, which may be wrong. Otherwise it asks for one.
func findLikelyHolders(c *Client, path string) []download.Mirror {
	subtree, err := manifest.FindSubtree(manifest.Tree{Root: c.Epochs.Newest.Load().Header.ManifestRoot, Source: c.Pages}, path, shardhint.SubtreeLevel)
	if err != nil || subtree.Level == 0 {
		return nil
	}
	firstPath := subtree.FirstKey.Path
	table, needsFetch := c.hints.findTable(firstPath)
	if needsFetch {
		c.StartBackground(func(ctx context.Context) { c.hints.finishFetch(firstPath, fetchHintTable(ctx, c, firstPath)) })
	}
	if id, ok := table.FindID(path); ok {
		return c.FindCachedMirrors(id)
	}
	return nil
}

// findTable returns the table of a subtree, or nil. With needsFetch the caller has to call finishFetch.
func (h *shardHints) findTable(firstPath string) (_ shardhint.Table, needsFetch bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now, known := time.Now(), h.tables[firstPath]
	if now.Before(known.expiresAt) || len(h.fetchingPaths) == maxHintFetchCount || slices.Contains(h.fetchingPaths, firstPath) {
		return known.Table, false
	}
	maps.DeleteFunc(h.tables, func(_ string, table hintTable) bool { return !now.Before(table.expiresAt) })
	byteCount := 0
	for path, table := range h.tables {
		byteCount += len(path) + table.receivedBytes + hintOverheadBytes
	}
	if needsFetch = byteCount+len(h.fetchingPaths)*shardhint.MaxTableBytes < maxHintBytes; needsFetch {
		h.fetchingPaths = append(h.fetchingPaths, firstPath)
	}
	return known.Table, needsFetch
}

func (h *shardHints) finishFetch(firstPath string, table hintTable) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	lifetime := hintLifetime
	if len(table.Table) == 0 && table.receivedBytes <= maxEmptyAnswerBytes {
		lifetime = hintRetryDelay
	}
	if h.tables == nil {
		h.tables = map[string]hintTable{}
	}
	table.expiresAt = time.Now().Add(lifetime)
	h.tables[firstPath] = table
	h.fetchingPaths = slices.DeleteFunc(h.fetchingPaths, func(path string) bool { return path == firstPath })
}

// fetchHintTable returns no slots after a failure. All readers of a region ask the same cache and no other, so only that builds the table.
func fetchHintTable(ctx context.Context, c *Client, firstPath string) hintTable {
	var source *download.Mirror
	c.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
		source = scheduler.FindHintSource(time.Now(), sha256.Sum256([]byte(firstPath)))
	})
	if source == nil {
		return hintTable{}
	}
	// A server answers a pinned query of epoch 0 however far behind it is.
	answer, byteCount, err := askOneServer(ctx, c, *source, protocol.Query{Pinned: true, HintPath: firstPath}, hintBuildDuration)
	if err != nil || len(answer.ShardHints) > shardhint.MaxTableBytes {
		return hintTable{receivedBytes: byteCount}
	}
	return hintTable{Table: answer.ShardHints, receivedBytes: byteCount}
}
