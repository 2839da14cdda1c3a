package manifest

import (
	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// A scan reads pages in batches, of which several are in progress.
const readAheadWorkerCount, readAheadBatchCount = 4, 128

// readAhead is the result of [NewReadAhead].
type readAhead struct {
	source     PageSource
	afterEpoch uint64
	// loaded holds the pages under the last page of level 2 that was requested.
	loaded PageSet
}

// NewReadAhead returns a source for one scan of most of what has changed in a tree after afterEpoch. When the scan reaches
// a page of level 2, it loads all such pages under it from source concurrently. Only source must be safe for concurrent use.
func NewReadAhead(source PageSource, afterEpoch uint64) PageSource {
	return &readAhead{source: source, afterEpoch: afterEpoch}
}

func (r *readAhead) Page(hash signing.Hash) (*Page, error) {
	if page, ok := r.loaded[hash]; ok {
		return page, nil
	}
	page, err := r.source.Page(hash)
	if err != nil || page.level != 2 {
		return page, err
	}
	r.loaded = PageSet{}
	for level, parents := page.level, []*Page{page}; level > 0 && err == nil; level-- {
		var hashes []signing.Hash
		for _, parent := range parents {
			for index := 0; parent.level == level && index < parent.count(); index++ { // The scan checks the pages.
				_, _, value := parent.split(index)
				if child, summary := value.readReferenceValue(); summary.LastEpoch > r.afterEpoch {
					hashes = append(hashes, child)
				}
			}
		}
		if parents, err = loadConcurrently(r.source, hashes); err == nil {
			r.loaded.Add(parents...)
		}
	}
	return page, err
}

// loadConcurrently is [LoadPages] in batches.
func loadConcurrently(source PageSource, hashes []signing.Hash) ([]*Page, error) {
	var group errgroup.Group
	group.SetLimit(readAheadWorkerCount)
	pages := make([]*Page, len(hashes))
	for start := 0; start < len(hashes); start += readAheadBatchCount {
		group.Go(func() error {
			loaded, err := LoadPages(source, hashes[start:min(start+readAheadBatchCount, len(hashes))])
			copy(pages[start:], loaded)
			return err
		})
	}
	return pages, group.Wait()
}
