package snapshot

import (
	"bytes"
	"context"
	"io"
	"math"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// A file's cost is its size, unless it is too large to be read ahead, and entryCost.
const (
	// The files before the reader cost at most maxAheadCost, and those that it has passed maxBehindCost.
	maxAheadCost  = 112 << 20
	maxBehindCost = 16 << 20
	entryCost     = 4 << 10
	// maxAheadFileBytes is the size from which a file alone keeps many holders busy.
	maxAheadFileBytes = 32 << 20
)

// aheadFile is a file that has been requested before its reader.
type aheadFile struct {
	path string
	// endCost is the total cost of this file and all earlier ones.
	endCost int64
	// data is set before done is closed. It is nil after a failure, which the reader's own attempt then reports.
	done chan struct{}
	data []byte
}

// readAhead downloads the files that follow, in the manifest's order, those that a program reads one after another.
// Each such read earns credit for readAheadFactor times its size, which bounds the waste.
type readAhead struct {
	client    *session.Client
	epoch     model.Epoch
	directory string

	mutex  sync.Mutex
	byPath map[string]*aheadFile
	queue  []*aheadFile
	// lastPath is that of the last read, and cursorPath that of the last request.
	lastPath, cursorPath string
	// readerCost and endCost are the endCost of the furthest file read and requested.
	readerCost, endCost int64
	// neededCost is the cost of the file after cursorPath, if that is known.
	credit, neededCost int64
	isListing          bool
}

func newReadAhead(c *session.Client, epoch model.Epoch, directory string) *readAhead {
	return &readAhead{client: c, epoch: epoch, directory: directory, byPath: map[string]*aheadFile{}}
}

// waitForBytes returns the bytes of file, which the caller must not modify, or nil.
func (r *readAhead) waitForBytes(ctx context.Context, file model.File) []byte {
	r.mutex.Lock()
	ahead := r.byPath[file.Path]
	r.mutex.Unlock()
	if ahead == nil {
		return nil
	}
	select {
	case <-ahead.done:
		return ahead.data
	case <-ctx.Done():
		return nil
	}
}

// recordRead is called when the program reads all of file.
func (r *readAhead) recordRead(file model.File) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousPath := r.lastPath
	r.lastPath = file.Path
	if ahead := r.byPath[file.Path]; ahead != nil {
		r.readerCost = max(r.readerCost, ahead.endCost)
	} else if previousPath != "" && r.findNextPath(previousPath) == file.Path {
		r.readerCost, r.cursorPath, r.neededCost = r.endCost, file.Path, 0
	} else {
		return
	}
	r.credit = min(r.credit+readAheadFactor*(file.Size+entryCost), maxAheadCost)
	for len(r.queue) > 0 && r.queue[0].endCost < r.readerCost-maxBehindCost {
		delete(r.byPath, r.queue[0].path)
		r.queue[0], r.queue = nil, r.queue[1:]
	}
	if !r.isListing && r.computeAllowance() >= max(r.neededCost, (r.endCost-r.readerCost)/4) {
		r.isListing = true
		cursorPath := r.cursorPath
		r.client.StartBackground(func(ctx context.Context) { r.downloadAfter(ctx, cursorPath) })
	}
}

func (r *readAhead) computeAllowance() int64 {
	return min(r.credit, maxAheadCost-(r.endCost-r.readerCost))
}

// findNextPath returns the path that follows path, or "" if the cached pages do not show it.
func (r *readAhead) findNextPath(path string) (nextPath string) {
	tree := manifest.Tree{Root: r.client.Checkpoint().Header.ManifestRoot, Source: r.client.Pages}
	_ = tree.ScanLive("", manifest.Key{Path: path, AddedEpoch: manifest.NewestEpoch}, r.epoch.Number, func(entry manifest.Entry) bool {
		nextPath = entry.Path
		return false
	})
	return nextPath
}

// downloadAfter downloads the files after cursorPath while the allowance lasts.
func (r *readAhead) downloadAfter(ctx context.Context, cursorPath string) {
	var pending sync.Map
	requests := func(yield func(model.FileRequest, error) bool) {
		neededCost := int64(math.MaxInt64)
		after := listing.Directory{Path: r.directory, After: cursorPath[len(manifest.FormatPrefix(r.directory)):]}
		// After a failure, the reader's next miss starts again.
		_ = listing.ScanDirectory(ctx, r.client, r.epoch, after, func(child model.Child) bool {
			ahead, lackingCost := r.reserveFile(cursorPath, child.File)
			if lackingCost > 0 {
				neededCost = lackingCost
				return false
			}
			if cursorPath = child.File.Path; ahead == nil {
				return true
			}
			pending.Store(ahead, true)
			return yield(model.FileRequest{File: child.File, Receive: func(content io.WriterTo) error {
				buffer := bytes.NewBuffer(make([]byte, 0, child.File.Size))
				if _, err := content.WriteTo(buffer); err == nil {
					ahead.data = buffer.Bytes()
				}
				pending.Delete(ahead)
				close(ahead.done)
				return nil
			}}, nil)
		})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.isListing = false; r.cursorPath == cursorPath {
			r.neededCost = neededCost
		}
	}
	_ = read.StreamFiles(ctx, r.client, requests, model.ReadFilesOptions{OutageTimeout: -1}) // A reader repeats a file that has failed.
	for ahead := range pending.Range {
		close(ahead.(*aheadFile).done)
	}
}

// reserveFile moves the cursor to file, which follows previousPath, and returns the download to start, if any. It
// returns only the cost of file if the allowance is less, or if the reader has moved the cursor back.
func (r *readAhead) reserveFile(previousPath string, file model.File) (_ *aheadFile, lackingCost int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cost, isPassed := int64(entryCost), file.Path <= r.cursorPath || r.byPath[file.Path] != nil
	isSkipped := isPassed || file.Size > maxAheadFileBytes
	if !isSkipped {
		cost += file.Size
	}
	if r.cursorPath < previousPath || cost > r.computeAllowance() {
		return nil, cost
	}
	r.cursorPath, r.credit = max(r.cursorPath, file.Path), r.credit-cost
	if isPassed {
		return nil, 0
	}
	r.endCost += cost
	ahead := &aheadFile{path: file.Path, endCost: r.endCost, done: make(chan struct{})}
	r.byPath[file.Path], r.queue = ahead, append(r.queue, ahead)
	if isSkipped {
		close(ahead.done)
		return nil, 0
	}
	return ahead, 0
}
