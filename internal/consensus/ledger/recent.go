package ledger

import (
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// minRecentPageCount is the number of new pages from which an epoch would displace much of the [pageCache].
	minRecentPageCount = 64
	// maxRecentPageBytes bounds the pages, apart from those of one epoch, which were in memory anyway.
	maxRecentPageBytes = 48 << 20
	maxRecentSetCount  = 3
	// minRecentSetBytes is the length from which decoding a set again is worth avoiding.
	minRecentSetBytes = 32 << 10
	// recentInterval is the least time for which a page stays, unless the bound displaces it. The most is twice that.
	recentInterval = 15 * time.Second
)

// recentSet is the set of one epoch, in each form that is asked for.
type recentSet struct {
	epoch   uint64
	set     changeset.Set
	encoded []byte
	hashes  []signing.Hash
}

// recentGeneration holds what arrived in one recentInterval.
type recentGeneration struct {
	pages         manifest.PageSet
	pageByteCount int64
}

// recentEpochs keeps the pages and sets of large epochs for a short time. The index, the holder, the backup, the
// reports and other servers each read all of them at once, and a stored page costs far more than its entries.
type recentEpochs struct {
	mutex             sync.Mutex
	current, previous recentGeneration
	sets              []recentSet
	// timer is nil while nothing is kept.
	timer *time.Timer
}

func (r *recentEpochs) addPages(pages []*manifest.Page) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startTimer()
	var byteCount int64
	for _, page := range pages {
		byteCount += measurePage(page)
	}
	if r.current.pageByteCount+byteCount > maxRecentPageBytes {
		r.current, r.previous = recentGeneration{}, recentGeneration{}
	} else if r.previous.pageByteCount+r.current.pageByteCount+byteCount > maxRecentPageBytes {
		r.previous = recentGeneration{}
	}
	if r.current.pages == nil {
		r.current.pages = make(manifest.PageSet, len(pages))
	}
	r.current.pages.Add(pages...)
	r.current.pageByteCount += byteCount
}

func (r *recentEpochs) findPage(hash signing.Hash) *manifest.Page {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if page := r.current.pages[hash]; page != nil {
		return page
	}
	return r.previous.pages[hash]
}

func (r *recentEpochs) addSet(added recentSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startTimer()
	r.sets = append(slices.Delete(r.sets, 0, max(0, len(r.sets)+1-maxRecentSetCount)), added)
}

func (r *recentEpochs) findSet(epoch uint64) (recentSet, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.IndexFunc(r.sets, func(kept recentSet) bool { return kept.epoch == epoch }); index >= 0 {
		return r.sets[index], true
	}
	return recentSet{}, false
}

func (r *recentEpochs) startTimer() {
	if r.timer == nil {
		r.timer = time.AfterFunc(recentInterval, r.expireGeneration)
	}
}

func (r *recentEpochs) expireGeneration() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.previous, r.current, r.timer = r.current, recentGeneration{}, nil
	if r.previous.pages == nil {
		r.sets = nil
	} else {
		r.startTimer()
	}
}

func (r *recentEpochs) clear() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timer != nil {
		r.timer.Stop()
	}
	r.current, r.previous, r.sets, r.timer = recentGeneration{}, recentGeneration{}, nil, nil
}
