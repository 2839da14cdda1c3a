package manifest

import (
	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const readAheadWorkerCount = 4

// readAhead is the result of [NewReadAhead].
type readAhead struct {
	source PageSource
	// loaded holds the pages under the last page of level 2 that was requested.
	loaded PageSet
}

// NewReadAhead returns a source for one scan of most of a tree. When the scan reaches a page of level 2, it loads
// all pages under it from source concurrently. Only source must be safe for concurrent use.
func NewReadAhead(source PageSource) PageSource { return &readAhead{source: source} }

func (r *readAhead) Page(hash signing.Hash) (*Page, error) {
	if page, ok := r.loaded[hash]; ok {
		return page, nil
	}
	page, err := r.source.Page(hash)
	if err != nil || page.level != 2 {
		return page, err
	}
	var group errgroup.Group
	group.SetLimit(readAheadWorkerCount)
	subtrees := make([][]*Page, page.count())
	for index, child := range page.Children() {
		group.Go(func() (err error) { subtrees[index], err = appendSubtree(nil, r.source, child); return err })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r.loaded = PageSet{}
	for _, pages := range subtrees {
		r.loaded.Add(pages...)
	}
	return page, nil
}

// appendSubtree descends only as far as the level of reference allows. The scan checks the pages.
func appendSubtree(pages []*Page, source PageSource, reference Reference) ([]*Page, error) {
	page, err := source.Page(reference.Hash)
	if err != nil || page.level != reference.Level {
		return pages, err
	}
	pages = append(pages, page)
	for _, child := range page.Children() {
		if pages, err = appendSubtree(pages, source, child); err != nil {
			return nil, err
		}
	}
	return pages, nil
}
