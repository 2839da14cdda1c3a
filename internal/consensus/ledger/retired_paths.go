package ledger

import (
	"errors"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// maxShortSearchPageCount is the number of pages after which a search for a retired path is long.
	maxShortSearchPageCount = 24
	maxRetiredSearchCount   = 1024
)

var errLongSearch = errors.New("the search exceeds its limit of pages")

// retiredSearch is the result of [manifest.FindRetiredPathInTree] for epoch, in a manifest whose last change was in lastEpoch.
type retiredSearch struct {
	entry            manifest.Entry
	epoch, lastEpoch uint64
}

// retiredPathCache keeps the results of long searches, by path. No page's summary tells retired entries
// from deleted ones, so a search reads every version that a deleted directory has had.
type retiredPathCache struct {
	// searchMutex admits one long search at a time.
	searchMutex sync.Mutex
	searches    *lru.Cache[string, retiredSearch]
}

func newRetiredPathCache() *retiredPathCache {
	searches, _ := lru.New[string, retiredSearch](maxRetiredSearchCount) // The size is positive.
	return &retiredPathCache{searches: searches}
}

// limitedPages fails once remainingCount pages have been read.
type limitedPages struct {
	source         manifest.PageSource
	remainingCount int
}

func (p *limitedPages) Page(hash signing.Hash) (*manifest.Page, error) {
	if p.remainingCount--; p.remainingCount < 0 {
		return nil, errLongSearch
	}
	return p.source.Page(hash)
}

// FindRetiredPath is [manifest.FindRetiredPathInTree] for a manifest of this ledger's history. It repeats a long search only after a change under path.
func (l *Ledger) FindRetiredPath(tree manifest.Tree, path string, epoch uint64) (manifest.Entry, error) {
	summary, err := tree.Summary()
	if err != nil {
		return manifest.Entry{}, err
	}
	cache, search := l.retiredPaths, retiredSearch{epoch: min(epoch, summary.LastEpoch), lastEpoch: summary.LastEpoch}
	if entry, isKnown := cache.findResult(tree, path, search); isKnown {
		return entry, nil
	}
	limited := manifest.Tree{Root: tree.Root, Source: &limitedPages{tree.Source, maxShortSearchPageCount}}
	if entry, err := manifest.FindRetiredPathInTree(limited, path, search.epoch); !errors.Is(err, errLongSearch) {
		return entry, err
	}
	cache.searchMutex.Lock()
	defer cache.searchMutex.Unlock()
	if entry, isKnown := cache.findResult(tree, path, search); isKnown {
		return entry, nil
	}
	if search.entry, err = manifest.FindRetiredPathInTree(tree, path, search.epoch); err == nil {
		cache.searches.Add(strings.Clone(path), search)
	}
	return search.entry, err
}

// findResult returns the entry that search would find in tree, if an earlier search of path shows it.
func (c *retiredPathCache) findResult(tree manifest.Tree, path string, search retiredSearch) (manifest.Entry, bool) {
	earlier, isCached := c.searches.Get(path)
	if !isCached || earlier.lastEpoch > search.lastEpoch {
		return manifest.Entry{}, false
	}
	unchangedEpoch := earlier.lastEpoch
	if earlier.epoch != search.epoch {
		unchangedEpoch = min(earlier.epoch, search.epoch)
	}
	isChanged := false
	changes := manifest.Selection{Epoch: unchangedEpoch, ChangedOnly: true, Ranges: []manifest.PathRange{manifest.NewPathRange(path, path), manifest.NewDirectoryRange(path)}}
	err := tree.ScanSelection(changes, func(manifest.Entry) bool { isChanged = true; return false })
	return earlier.entry, err == nil && !isChanged // A search reports the error.
}
