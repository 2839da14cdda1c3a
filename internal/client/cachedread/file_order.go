package cachedread

import (
	"cmp"
	"context"
	"strings"
	"sync"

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
	// listed is a ring of the last maxListedCount of listedCount files. positions has the newest position of each of their paths.
	listed      []model.File
	listedCount int64
	positions   map[string]int64
	trees       *simplelru.LRU[Tree, struct{}]
}

func newFileOrder(source Source) *FileOrder {
	trees, _ := simplelru.NewLRU[Tree, struct{}](maxTreeCount, nil) // It fails only for a size below 1.
	return &FileOrder{source: source, trees: trees, positions: map[string]int64{}}
}

// RecordTree takes a tree that a reader has opened or listed. Read-ahead in it uses its epoch, and stops at its end.
func (o *FileOrder) RecordTree(tree Tree) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.trees.Add(tree, struct{}{})
}

// RecordListed takes the next file of a listing of one directory.
func (o *FileOrder) RecordListed(file model.File) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.listed) < maxListedCount {
		o.listed = append(o.listed, file)
	} else {
		oldest := &o.listed[o.listedCount%maxListedCount]
		if o.positions[oldest.Path] == o.listedCount-maxListedCount {
			delete(o.positions, oldest.Path)
		}
		*oldest = file
	}
	o.positions[file.Path] = o.listedCount
	o.listedCount++
}

// getListed returns the file at position if isListed. isDropped means that later listings have replaced it.
func (o *FileOrder) getListed(position int64) (file model.File, isListed, isDropped bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if isDropped = position < o.listedCount-maxListedCount; isDropped || position >= o.listedCount {
		return file, false, isDropped
	}
	return o.listed[position%maxListedCount], true, false
}

// visitFilesAfter ends when visit reports false, or after a failure. After the last listed file it calls wait, for further listings.
func (o *FileOrder) visitFilesAfter(ctx context.Context, first model.File, visit func(model.File) bool, wait func() bool) {
	found := Tree{Epoch: max(first.SupersededEpoch, 1) - 1}
	o.mutex.Lock()
	position, isListed := o.positions[first.Path]
	for _, tree := range o.trees.Keys() { // The newest is the last.
		epoch := cmp.Or(tree.Epoch, manifest.NewestEpoch)
		isLive := first.AddedEpoch <= epoch && (first.SupersededEpoch == 0 || epoch < first.SupersededEpoch)
		if isLive && strings.HasPrefix(first.Path, manifest.FormatPrefix(tree.Directory)) {
			found = tree
		}
	}
	o.mutex.Unlock()
	lastPath := first.Path
	for isListed {
		switch next, isFound, isDropped := o.getListed(position + 1); {
		case isDropped:
			isListed = false
		case isFound:
			if position, lastPath = position+1, next.Path; !visit(next) {
				return
			}
		case !wait():
			return
		}
	}
	o.source.ListAfter(ctx, found, lastPath, visit)
}
