package verified

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// maxListedCount is above the 10,000 files that rclone lists ahead of its reads.
const maxListedCount, maxTreeCount = 16384, 64

var errWalkEnded = errors.New("the walk has ended")

// fileOrder predicts which file a client reads after another. It is a Catalog that remembers the listings of
// single directories, since rclone and wget read in the order of those. Other clients follow the archive's order.
type fileOrder struct {
	lookup.Catalog
	mutex sync.Mutex
	// listed is keyed by path, and last is its newest entry.
	listed *simplelru.LRU[string, *listedFile]
	last   *listedFile
	// trees are the directories of the recent recursive listings, at whose end a client stops.
	trees *simplelru.LRU[string, struct{}]
}

type listedFile struct {
	file lookup.File
	next atomic.Pointer[listedFile]
}

func newFileOrder(catalog lookup.Catalog) *fileOrder {
	listed, _ := simplelru.NewLRU[string, *listedFile](maxListedCount, nil) // It fails only for a size below 1.
	trees, _ := simplelru.NewLRU[string, struct{}](maxTreeCount, nil)
	return &fileOrder{trees: trees, Catalog: catalog, listed: listed, last: new(listedFile)}
}

// List implements [lookup.Catalog].
func (o *fileOrder) List(ctx context.Context, query lookup.ListQuery, visit func(lookup.ListEntry) error) error {
	if query.IsRecursive {
		o.mutex.Lock()
		o.trees.Add(query.Directory, struct{}{})
		o.mutex.Unlock()
	}
	return o.Catalog.List(ctx, query, func(entry lookup.ListEntry) error {
		if !query.IsRecursive && !entry.IsDirectory {
			added := &listedFile{file: entry.File}
			o.mutex.Lock()
			o.listed.Add(entry.File.Path, added)
			o.last.next.Store(added)
			o.last = added
			o.mutex.Unlock()
		}
		return visit(entry)
	})
}

// visitFilesAfter ends when visit reports false, or after a failure. After the last listed file it calls wait, for further listings.
func (o *fileOrder) visitFilesAfter(ctx context.Context, first lookup.File, visit func(lookup.File) bool, wait func() bool) {
	o.mutex.Lock()
	current, isListed := o.listed.Peek(first.Path)
	query := lookup.ListQuery{Epoch: first.ResolvedEpoch, AfterName: first.Path, IsRecursive: true}
	for _, tree := range o.trees.Keys() { // The newest is the last.
		if name, isBelow := strings.CutPrefix(first.Path, tree+"/"); isBelow {
			query.Directory, query.AfterName = tree, name
		}
	}
	o.mutex.Unlock()
	for isRunning := isListed; isRunning; {
		if next := current.next.Load(); next == nil {
			isRunning = wait()
		} else {
			current, isRunning = next, visit(next.file)
		}
	}
	if !isListed {
		_ = o.Catalog.List(ctx, query, func(entry lookup.ListEntry) error {
			if !visit(entry.File) {
				return errWalkEnded
			}
			return nil
		})
	}
}
