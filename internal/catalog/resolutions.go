package catalog

import (
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/gateway"
)

const (
	maxResolutionCacheBytes = 2 << 20
	// resolutionOverheadBytes approximates one map entry without its path.
	resolutionOverheadBytes = 256
)

// resolutionCache remembers live files for one epoch, so a retirement or a
// replacement takes effect with its epoch. It holds no negative answers.
type resolutionCache struct {
	mutex     sync.RWMutex
	epoch     uint64
	files     map[gateway.Reference]gateway.File
	byteCount int
}

func (c *resolutionCache) lookup(epoch uint64, reference gateway.Reference) (gateway.File, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	file, ok := c.files[reference]
	return file, ok && c.epoch == epoch
}

func (c *resolutionCache) store(epoch uint64, reference gateway.Reference, file gateway.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch < c.epoch {
		return
	}
	if c.files == nil || epoch > c.epoch || c.byteCount > maxResolutionCacheBytes {
		c.epoch, c.files, c.byteCount = epoch, map[gateway.Reference]gateway.File{}, 0
	}
	c.files[reference] = file
	c.byteCount += resolutionOverheadBytes + len(file.Path)
}
