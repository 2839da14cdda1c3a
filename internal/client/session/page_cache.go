package session

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/pagefile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// pageOverheadBytes and indexEntryBytes estimate the memory beside a page's encoding.
	pageOverheadBytes = 400
	indexEntryBytes   = 64
)

// pageCache holds recently used manifest pages. A page is named by its hash, so it never goes
// stale: a new root reaches every page that the epoch left unchanged.
type pageCache struct {
	mutex               sync.Mutex
	pages               *simplelru.LRU[signing.Hash, *manifest.Page]
	byteCount, maxBytes int64
	// blake3Index and sha256Index map the start of a hash to a cached leaf that has it. Each is nil
	// until the first lookup of its kind. They hold no pointers, so the garbage collector skips them.
	blake3Index, sha256Index map[uint64]signing.Hash
	// File, if set, has the pages of earlier runs, and receives every new one with the result of getEpoch.
	File     *pagefile.File
	getEpoch func() uint64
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
	page, ok := p.pages.Get(hash)
	p.mutex.Unlock()
	if ok {
		return page, nil
	}
	if page = p.File.Get(hash); page != nil {
		p.AddPages(manifest.PageSet{hash: page})
		return page, nil
	}
	return nil, &manifest.MissingPageError{Hash: hash}
}

// AddPages makes pages the most recently used.
func (p *pageCache) AddPages(pages manifest.PageSet) {
	if p.File != nil {
		p.File.Add(pages, p.getEpoch())
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for hash, page := range pages {
		if _, ok := p.pages.Get(hash); !ok {
			p.pages.Add(hash, page)
			p.byteCount += int64(len(page.Bytes())) + pageOverheadBytes
		}
		p.indexPage(page)
	}
	for p.pages.Len() > 0 && p.byteCount+int64(len(p.blake3Index)+len(p.sha256Index))*indexEntryBytes > p.maxBytes {
		hash, page, _ := p.pages.RemoveOldest()
		p.byteCount -= int64(len(page.Bytes())) + pageOverheadBytes
		for _, object := range page.Objects() {
			if key := truncateHash(object.ID); p.blake3Index[key] == hash {
				delete(p.blake3Index, key)
			}
			if key := truncateHash(object.SHA256); p.sha256Index[key] == hash {
				delete(p.sha256Index, key)
			}
		}
	}
}

func truncateHash(hash signing.Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

func (p *pageCache) indexPage(page *manifest.Page) {
	for _, object := range page.Objects() {
		if p.blake3Index != nil {
			p.blake3Index[truncateHash(object.ID)] = page.Hash()
		}
		if p.sha256Index != nil {
			p.sha256Index[truncateHash(object.SHA256)] = page.Hash()
		}
	}
}

// FindPath returns a path that had digest in some epoch. Only a lookup shows whether it still has.
func (p *pageCache) FindPath(digest protocol.Digest) (string, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := &p.blake3Index
	if digest.IsSHA256 {
		index = &p.sha256Index
	}
	if *index == nil {
		*index = map[uint64]signing.Hash{}
	}
	if leaf, ok := p.pages.Get((*index)[truncateHash(digest.Hash)]); ok {
		for position, object := range leaf.Objects() {
			if digest.Matches(manifest.Entry{Object: object}) {
				return leaf.Path(position), true
			}
		}
	}
	return "", false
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
