package holdings_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func TestStoredShardsAreRecoveredWithoutTheStateFileOrAnAssignment(t *testing.T) {
	for name, quotaBytes := range map[string]int64{"full": 4096, "not full": 0} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t).start()
			objects := h.publish(20, 100)
			h.stop()
			requireError(t, os.Remove(filepath.Join(h.config.DataDirectory, "holdings.state")), nil)
			lost := objects[0]
			requireError(t, os.Remove(h.formatPath("objects", lost)), nil)
			h.config.QuotaBytes = quotaBytes
			h.open()
			var running sync.WaitGroup
			running.Go(func() { _ = h.Run(t.Context()) })
			h.stop = running.Wait
			for _, object := range objects {
				if shard := h.getShard(object); shard != h.getShard(lost) {
					waitUntil(t, "the shard is occupied", func() bool { return slices.Contains(h.SurplusShards(), shard) })
					h.waitForCoverage(quotaBytes > 0, object)
				}
			}
			requireEqual(t, "coveredCount of the lost object", h.countCovered(lost), 0)
		})
	}
}
