package upload

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

func TestSlowFeederIsReplaced(t *testing.T) {
	const size, slowBytesPerSecond, fastBytesPerSecond = 100 << 20, 100_000, 20_000_000
	testWithJobs(t, func(t *testing.T) {
		mesh := &linkMesh{archive: archive, getEpoch: func() uint64 { return 0 }}
		batch := mesh.newBatch(1, size)
		feeder := placement.New(batch.Members, batch.Policy.ShardBits).RankAll(content.Shard(batch.Items[0].Object.ID, batch.Policy.ShardBits))[0]
		mesh.getBytesPerSecond = func(index int) int64 {
			if index == int(feeder) {
				return slowBytesPerSecond
			}
			return fastBytesPerSecond
		}
		startTime := time.Now()
		err := batch.Run(t.Context(), acceptReceipts)
		if elapsed, pushedBytes := time.Since(startTime), getRelays(batch).pushedBytes.Load(); err != nil || elapsed > time.Minute || pushedBytes > size*1.1 {
			t.Errorf("Run = %v after %v and pushedBytes=%d, expected one copy within a minute", err, elapsed, pushedBytes)
		}
	})
}
