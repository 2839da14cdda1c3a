package metering

import (
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

// maxPendingPathCount bounds the paths between two flushes, at 100,000 files a second. Further ones count as in no data set.
const maxPendingPathCount = 200_000

// pathCounts is keyed by path.
type pathCounts map[string]usage.Counts

// counter is the part that reads touch. It is safe for concurrent use.
type counter struct {
	mutex sync.Mutex
	// pending has the changes since the last call of takePending. They are negative after the retraction of an earlier read.
	pending pathCounts
	// retractable has the results of the last calls, newest first.
	retractable [3]pathCounts
}

func (c *counter) record(path string, counts usage.Counts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) >= maxPendingPathCount {
		path = ""
	}
	c.addLocked(path, counts.DownloadCount, counts.ByteCount)
}

func (c *counter) addLocked(path string, downloadCount, byteCount int64) {
	if c.pending == nil {
		c.pending = pathCounts{}
	}
	previous := c.pending[path]
	c.pending[path] = usage.Counts{DownloadCount: previous.DownloadCount + downloadCount, ByteCount: previous.ByteCount + byteCount}
}

// retract takes back counts, as far as path has recently had them.
func (c *counter) retract(path string, counts usage.Counts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recent := c.pending[path]
	for _, earlier := range c.retractable {
		recent.DownloadCount += max(0, earlier[path].DownloadCount)
		recent.ByteCount += max(0, earlier[path].ByteCount)
	}
	if recent.ByteCount > 0 {
		c.addLocked(path, -max(0, min(counts.DownloadCount, recent.DownloadCount)), -min(counts.ByteCount, recent.ByteCount))
	}
}

// takePending returns the changes since its last call, which the caller must not modify.
func (c *counter) takePending() pathCounts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	copy(c.retractable[1:], c.retractable[:])
	c.retractable[0], c.pending = c.pending, make(pathCounts, len(c.pending))
	return c.retractable[0]
}
