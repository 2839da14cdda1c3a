package client

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// pageCache holds recently used manifest pages. A page is named by its hash, so it never goes
// stale: a new root reaches every page that the epoch left unchanged.
type pageCache struct {
	mutex               sync.Mutex
	pages               *simplelru.LRU[signing.Hash, *manifest.Page]
	byteCount, maxBytes int64
}

func newPageCache(maxBytes int64) *pageCache {
	pages, err := simplelru.NewLRU[signing.Hash, *manifest.Page](math.MaxInt, nil)
	if err != nil {
		panic(err)
	}
	return &pageCache{pages: pages, maxBytes: maxBytes}
}

// Page implements [manifest.PageSource].
func (p *pageCache) Page(hash signing.Hash) (*manifest.Page, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if page, ok := p.pages.Get(hash); ok {
		return page, nil
	}
	return nil, &manifest.MissingPageError{Hash: hash}
}

func (p *pageCache) addPages(pages manifest.PageSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for hash, page := range pages {
		if _, ok := p.pages.Get(hash); !ok {
			p.pages.Add(hash, page)
			p.byteCount += int64(len(page.Bytes()))
		}
	}
	for p.byteCount > p.maxBytes {
		_, page, _ := p.pages.RemoveOldest()
		p.byteCount -= int64(len(page.Bytes()))
	}
}

// layeredSource reads pages from first, then from second. A query keeps its own pages in first,
// so that it completes whatever the cache evicts.
type layeredSource struct {
	first  manifest.PageSet
	second manifest.PageSource
}

// Page implements [manifest.PageSource].
func (s layeredSource) Page(hash signing.Hash) (*manifest.Page, error) {
	if page, ok := s.first[hash]; ok {
		return page, nil
	}
	return s.second.Page(hash)
}

// collectUpperPages returns the cached root page. A lookup by hash lists it as known, since it
// cannot tell which lower pages it will need.
func (p *pageCache) collectUpperPages(root signing.Hash) manifest.PageSet {
	pages := manifest.PageSet{}
	if page, err := p.Page(root); err == nil {
		pages.Add(page)
	}
	return pages
}
