package catalog

import (
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

const (
	maxResolutionCacheBytes = 2 << 20
	// resolutionOverheadBytes approximates one map entry without its path.
	resolutionOverheadBytes = 256
	// maxScannedChanges is the number of changes above which emptying the cache costs less than checking them.
	maxScannedChanges = 64
)

// resolutionCache remembers live files until an epoch retires or replaces any
// file, so such a change takes effect with its epoch. It holds no negative answers.
type resolutionCache struct {
	mutex sync.RWMutex
	// epoch is the one in which files is known to be right.
	epoch     uint64
	files     map[lookup.Reference]lookup.File
	byteCount int
}

func (c *resolutionCache) lookup(state *ledger.State, reference lookup.Reference) (lookup.File, bool) {
	c.mutex.RLock()
	file, ok := c.files[reference]
	epoch := c.epoch
	c.mutex.RUnlock()
	if epoch < state.Header.Epoch {
		c.advance(state)
		return c.lookup(state, reference)
	}
	return file, ok && epoch == state.Header.Epoch
}

func (c *resolutionCache) advance(state *ledger.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.epoch >= state.Header.Epoch {
		return
	}
	isValid, changeCount := len(c.files) > 0, 0
	if isValid {
		err := state.Tree.ScanChanged("", manifest.Key{}, c.epoch, func(entry manifest.Entry) bool {
			changeCount++
			isValid = entry.IsLive() && changeCount <= maxScannedChanges
			return isValid
		})
		isValid = isValid && err == nil
	}
	c.epoch = state.Header.Epoch
	if !isValid {
		c.files = nil
	}
}

func (c *resolutionCache) store(epoch uint64, reference lookup.Reference, file lookup.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch != c.epoch {
		return
	}
	if c.files == nil || c.byteCount > maxResolutionCacheBytes {
		c.files, c.byteCount = map[lookup.Reference]lookup.File{}, 0
	}
	c.files[reference] = file
	c.byteCount += resolutionOverheadBytes + len(file.Path)
}
