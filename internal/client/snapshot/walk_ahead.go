package snapshot

import (
	"context"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// See journal/mount.md.
const (
	// minWalkLength listings in ascending order make a walk.
	minWalkLength = 3
	// Each listed entry earns walkAheadFactor entries of a scan, which bounds the waste.
	walkAheadFactor = 8
	// A scan covers from minScanCount to maxScanCount files. Two of the largest fit the default cache of pages.
	minScanCount, maxScanCount = 256, 8192
)

// walkAhead fetches the manifest pages ahead of a program that lists one directory after another, as find and
// [io/fs.WalkDir] do. Each listing would otherwise cost a round trip. It is safe for concurrent use.
type walkAhead struct {
	mutex sync.Mutex
	// lastPrefix is that of the last listed directory.
	lastPrefix         string
	walkLength, credit int
	// The last scan has covered the paths after scanStart up to scanEnd. The next one starts when the walk enters that range.
	scanStart, scanEnd string
	isScanning         bool
}

// recordListing takes a listing of directory in s with entryCount entries.
func (w *walkAhead) recordListing(s Snapshot, directory string, entryCount int) {
	prefix := manifest.FormatPrefix(directory)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if prefix <= w.lastPrefix {
		w.walkLength, w.credit, w.scanStart, w.scanEnd = 0, 0, "", ""
	}
	w.lastPrefix, w.walkLength, w.credit = prefix, w.walkLength+1, min(w.credit+walkAheadFactor*entryCount, maxScanCount)
	if w.isScanning || w.walkLength < minWalkLength || w.credit < minScanCount || prefix < w.scanStart {
		return
	}
	start, remainingCount := max(prefix, w.scanEnd), w.credit
	w.isScanning, w.credit = true, 0
	s.client.StartBackground(func(ctx context.Context) {
		end, rest := start, listing.Directory{Path: s.Directory, After: start[len(manifest.FormatPrefix(s.Directory)):]}
		// After a failure, the walk's own listing reports the cause.
		_ = listing.ScanDirectory(ctx, s.client, s.Epoch, rest, func(child model.Child) bool {
			end, remainingCount = child.File.Path, remainingCount-1
			return remainingCount > 0
		})
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.isScanning = false; w.lastPrefix >= prefix { // Otherwise an earlier walk has begun meanwhile.
			w.scanStart, w.scanEnd = start, end
		}
	})
}
