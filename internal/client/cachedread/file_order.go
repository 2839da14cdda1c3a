package cachedread

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// maxListedCount is above the 10,000 files that rclone lists ahead of its reads.
const maxListedCount, maxTreeCount = 16384, 64

// Tree is the files below a directory in one epoch, which is 0 for the newest known.
type Tree struct {
	Directory string
	Epoch     uint64
}

// FileOrder predicts which file is read after another: the next in the listings that it was told of, since rclone
// and wget read in the order of theirs, and otherwise the next in the manifest. It is safe for concurrent use.
type FileOrder struct {
	source Source
	mutex  sync.Mutex
	// listed is keyed by path, and last is its newest entry.
	listed *simplelru.LRU[string, *listedFile]
	last   *listedFile
	trees  *simplelru.LRU[Tree, struct{}]
}

type listedFile struct {
	file model.File
	next atomic.Pointer[listedFile]
}

func newFileOrder(source Source) *FileOrder {
	listed, _ := simplelru.NewLRU[string, *listedFile](maxListedCount, nil) // It fails only for a size below 1.
	trees, _ := simplelru.NewLRU[Tree, struct{}](maxTreeCount, nil)
	return &FileOrder{source: source, trees: trees, listed: listed, last: new(listedFile)}
}

// RecordTree takes a tree that a reader has opened or listed. Read-ahead in it uses its epoch, and stops at its end.
func (o *FileOrder) RecordTree(tree Tree) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.trees.Add(tree, struct{}{})
}

// RecordListed takes the next file of a listing of one directory.
func (o *FileOrder) RecordListed(file model.File) {
	added := &listedFile{file: file}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.listed.Add(file.Path, added)
	o.last.next.Store(added)
	o.last = added
}

// visitFilesAfter ends when visit reports false, or after a failure. After the last listed file it calls wait, for further listings.
func (o *FileOrder) visitFilesAfter(ctx context.Context, first model.File, visit func(model.File) bool, wait func() bool) {
	found := Tree{Epoch: max(first.SupersededEpoch, 1) - 1}
	o.mutex.Lock()
	current, isListed := o.listed.Peek(first.Path)
	for _, tree := range o.trees.Keys() { // The newest is the last.
		epoch := cmp.Or(tree.Epoch, manifest.NewestEpoch)
		isLive := first.AddedEpoch <= epoch && (first.SupersededEpoch == 0 || epoch < first.SupersededEpoch)
		if isLive && strings.HasPrefix(first.Path, manifest.FormatPrefix(tree.Directory)) {
			found = tree
		}
	}
	o.mutex.Unlock()
	if !isListed {
		o.source.ListAfter(ctx, found, first.Path, visit)
	}
	for isRunning := isListed; isRunning; {
		if next := current.next.Load(); next == nil {
			isRunning = wait()
		} else {
			current, isRunning = next, visit(next.file)
		}
	}
}
