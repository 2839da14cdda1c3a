package ledger

import (
	"bytes"
	"errors"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// pageOverheadBytes estimates the memory of a cached page beyond its encoding.
const pageOverheadBytes = 384

// storedPages is the [manifest.PageSource] of the database. It verifies the hash of each page.
type storedPages struct{ database *database }

func (s storedPages) Page(hash signing.Hash) (page *manifest.Page, err error) {
	found, err := s.database.get(makeHashKey(pagePrefix, hash), func(value []byte) (err error) {
		page, err = manifest.ParseStoredPage(bytes.Clone(value), hash)
		return err
	})
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, &manifest.MissingPageError{Hash: hash}
	}
	return page, nil
}

// findPages returns each stored page by the index of its hash, and nil for the others.
func (s storedPages) findPages(hashes []signing.Hash) ([]*manifest.Page, error) {
	pages := make([]*manifest.Page, len(hashes))
	return pages, s.database.getAll(pagePrefix, hashes, func(index int, value []byte) (err error) {
		pages[index], err = manifest.ParseStoredPage(bytes.Clone(value), hashes[index])
		return err
	})
}

// measureStoredPages returns the bytes that pages take in a batch, at most.
func measureStoredPages(pages []*manifest.Page) (byteCount int) {
	for _, page := range pages {
		byteCount += len(page.Bytes()) + 2*hashBytes + 8 // Its key, and its place in a garbage list.
	}
	return byteCount
}

// pageCache keeps the most recently used pages, up to a number of bytes.
type pageCache struct {
	stored storedPages
	bulk   recentEpochs

	mutex     sync.Mutex
	recent    *simplelru.LRU[signing.Hash, *manifest.Page]
	freeBytes int64
}

func newPageCache(db *database, capacityBytes int64) *pageCache {
	cache := &pageCache{stored: storedPages{db}, freeBytes: capacityBytes}
	// NewLRU fails only for a size below 1.
	cache.recent, _ = simplelru.NewLRU(math.MaxInt, func(_ signing.Hash, page *manifest.Page) { cache.freeBytes += measurePage(page) })
	return cache
}

func measurePage(page *manifest.Page) int64 { return int64(cap(page.Bytes())) + pageOverheadBytes }

func (c *pageCache) Page(hash signing.Hash) (*manifest.Page, error) {
	c.mutex.Lock()
	page, ok := c.recent.Get(hash)
	c.mutex.Unlock()
	if ok {
		return page, nil
	}
	if page := c.bulk.findPage(hash); page != nil {
		return page, nil
	}
	page, err := c.stored.Page(hash)
	if err == nil {
		c.add(page)
	}
	return page, err
}

// Pages implements [manifest.BatchSource].
func (c *pageCache) Pages(hashes []signing.Hash) ([]*manifest.Page, error) {
	return manifest.LoadMissingPages(hashes, c.bulk.findPage, c.stored.findPages)
}

func (c *pageCache) add(pages ...*manifest.Page) {
	if len(pages) >= minRecentPageCount {
		c.bulk.addPages(pages)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, page := range pages {
		if !c.recent.Contains(page.Hash()) {
			c.recent.Add(page.Hash(), page)
			c.freeBytes -= measurePage(page)
		}
		for c.freeBytes < 0 && c.recent.Len() > 0 {
			c.recent.RemoveOldest()
		}
	}
}

func (l *Ledger) newTree(root signing.Hash) manifest.Tree {
	return manifest.Tree{Root: root, Source: l.pages}
}

// findPagesNotIn returns the hashes of the pages that header certifies and other does not.
func findPagesNotIn(source manifest.PageSource, header, other certificate.Header) (hashes []signing.Hash, _ error) {
	for index, root := range header.ListRoots() {
		found, err := manifest.Tree{Root: root, Source: source}.FindPagesNotIn(manifest.Tree{Root: other.ListRoots()[index], Source: source})
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, found...)
	}
	return hashes, nil
}

// isPageOf reports whether header certifies page.
func isPageOf(source manifest.PageSource, page *manifest.Page, header certificate.Header) (bool, error) {
	for _, root := range header.ListRoots() {
		if isFound, err := (manifest.Tree{Root: root, Source: source}).Contains(page.Reference()); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}

// checkMissingPage fails the ledger if err says that state lacks a page while it is still current.
func (l *Ledger) checkMissingPage(state *State, err error) error {
	if errors.Is(err, manifest.ErrMissingPage) && l.Current() == state {
		return l.database.reportCorruption("epoch=%d: %w", state.Header.Epoch, err)
	}
	return err
}

// ReadUncachedPage returns a page of [Ledger.Pages] without evicting those that readers use.
func (l *Ledger) ReadUncachedPage(hash signing.Hash) (*manifest.Page, error) {
	if page := l.pages.bulk.findPage(hash); page != nil {
		return page, nil
	}
	return l.pages.stored.Page(hash)
}

// EncodedPage returns a page of [Ledger.Pages] for a peer, which verifies it. It bypasses the page
// cache, so that serving a whole manifest does not evict the pages that readers use. The caller must not modify it.
func (l *Ledger) EncodedPage(hash signing.Hash) (data []byte, err error) {
	if page := l.pages.bulk.findPage(hash); page != nil {
		return page.Bytes(), nil
	}
	found, err := l.database.get(makeHashKey(pagePrefix, hash), func(value []byte) error { data = bytes.Clone(value); return nil })
	if !found && err == nil {
		err = &manifest.MissingPageError{Hash: hash}
	}
	return data, err
}
