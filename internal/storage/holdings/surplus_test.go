package holdings_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// startWithTwoShards stores count repaired objects, leaves only shard 1 assigned, and returns those of each shard.
func startWithTwoShards(t *testing.T, count int, quotaBytes int64, surplusDelay time.Duration) (h *harness, shards [2][]content.Object) {
	h = newHarness(t, func(policy *membership.Policy) { policy.ShardBits, policy.SurplusDelay = 1, surplusDelay })
	h.config.QuotaBytes = quotaBytes
	objects := h.start().newObjects(count, 4096)
	h.certify(objects...)
	h.repair(objects...)
	h.SetAssignedShards(attestation.NewShardSet(1))
	for _, object := range objects {
		shards[h.getShard(object)] = append(shards[h.getShard(object)], object)
	}
	return h, shards
}

func (h *harness) listAbsent(objects ...[]content.Object) []content.Object {
	return slices.DeleteFunc(slices.Concat(objects...), h.isStored)
}

func (h *harness) newAssignedObject(size int) content.Object {
	for {
		if object := h.newObjects(1, size)[0]; h.getShard(object) == 1 {
			return object
		}
	}
}

func isAlwaysSafe(content.ID) bool { return true }

func TestReleaseRetractsFirstAndDeletesOnlyWhatIsSafe(t *testing.T) {
	h, shards := startWithTwoShards(t, 20, 0, 10*time.Millisecond)
	needed, pinned, surplus := shards[0][0], shards[0][1], shards[0][2:]
	h.upload(pinned)
	releaseTime := time.Now()
	isStillSafe := func(id content.ID) bool {
		if actual, expected := time.Since(releaseTime), max(48*h.config.Policy.SurplusDelay, h.config.Policy.RetractionDelay); actual < expected {
			t.Errorf("eviction after %v although no space is needed, expected at least %v", actual, expected)
		}
		return id != needed.ID
	}
	h.SetReleasableShards(h.getAllShards(), isStillSafe)
	require.Equal(t, "covered", [2]int{h.countCovered(shards[0]...), h.countCovered(shards[1]...)}, [2]int{0, len(shards[1])})
	require.WaitUntil(t, waitTimeout, "the surplus copies expire", func() bool {
		h.SetReleasableShards(h.getAllShards(), isStillSafe)
		return len(h.listAbsent(surplus)) == len(surplus)
	})
	h.open()
	require.Equal(t, "deleted only the surplus", slices.Equal(h.listAbsent(shards[:]...), surplus), true)
	require.Equal(t, "covered after a restart", h.countCovered(shards[0]...), 0)
}

func TestSurplusYieldsToAnUploadAfterTheRetractionDelay(t *testing.T) {
	h, shards := startWithTwoShards(t, 40, 50*4096, time.Hour)
	body, releaseTime := h.encodeFullUpload(h.newAssignedObject(15*4096)), time.Now()
	h.SetReleasableShards(attestation.NewShardSet(0), func(content.ID) bool {
		if elapsed := time.Since(releaseTime); elapsed < h.config.Policy.RetractionDelay {
			t.Errorf("eviction after elapsed=%v, expected at least %v", elapsed, h.config.Policy.RetractionDelay)
		}
		return true
	})
	require.WaitUntil(t, waitTimeout, "the upload fits", func() bool {
		response, _ := h.post(body)
		return response.Code == http.StatusOK
	})
	require.Equal(t, "deleted only the surplus", slices.Equal(h.listAbsent(shards[:]...), shards[0]), true)
}

func TestOnlyAReceiptKeepsASurplusShardFromEviction(t *testing.T) {
	for _, hasReceipt := range []bool{false, true} {
		h, shards := startWithTwoShards(t, 40, 50*4096, time.Hour)
		offered := shards[0][0]
		for !hasReceipt && (h.isStored(offered) || h.getShard(offered) != 0) {
			offered = h.newObjects(1, 15*4096)[0] // It exceeds the available space.
		}
		_, result := h.post(h.encodeFullUpload(offered))
		require.Equal(t, "hasReceipt", result.Receipt != nil, hasReceipt)
		h.SetReleasableShards(attestation.NewShardSet(0), isAlwaysSafe)
		time.Sleep(h.config.Policy.RetractionDelay)
		_, result = h.post(h.encodeFullUpload(h.newAssignedObject(15 * 4096)))
		require.Equal(t, "the next upload evicts the shard", result.Receipt != nil, !hasReceipt)
	}
}

func TestSurplusThatIsNeededAgainIsKeptAndClaimedWithoutAFetch(t *testing.T) {
	h, shards := startWithTwoShards(t, 40, 50*4096, time.Hour)
	body, releaseTime := h.encodeFullUpload(h.newAssignedObject(15*4096)), time.Now()
	h.SetReleasableShards(attestation.NewShardSet(0), isAlwaysSafe)
	h.SetReleasableShards(attestation.ShardSet{}, isAlwaysSafe)
	require.WaitUntil(t, waitTimeout, "the retraction delay is over", func() bool { return time.Since(releaseTime) > 2*h.config.Policy.RetractionDelay })
	response, _ := h.post(body)
	require.Equal(t, "status with too few other holders", response.Code, http.StatusInsufficientStorage)
	h.SetAssignedShards(h.getAllShards())
	h.SetReleasableShards(attestation.NewShardSet(0), isAlwaysSafe)
	response, _ = h.post(body)
	require.Equal(t, "status after the assignment", response.Code, http.StatusInsufficientStorage)
	require.Equal(t, "fetched", len(h.repair(shards[0]...)), 0)
}

type fakeCache struct{ byteCount atomic.Int64 }

func (c *fakeCache) DiskBytes() int64      { return c.byteCount.Load() }
func (c *fakeCache) Shrink(maxBytes int64) { c.byteCount.Store(maxBytes) }

func TestCacheYieldsExactlyTheSpaceThatAWriteNeeds(t *testing.T) {
	h, cache := newHarness(t), &fakeCache{}
	h.config.QuotaBytes = 1 << 20
	h.open()
	h.SetCache(cache)
	cache.byteCount.Store(h.SpareBytes())
	require.ErrorIs(t, h.Store(t.Context(), slices.Values(h.newObjects(1, largeSize)), h.openContents), nil)
	require.Equal(t, "cacheBytes", cache.DiskBytes(), h.config.QuotaBytes-objectstore.Footprint(largeSize))
	require.Equal(t, "full", h.IsFull(), false)
}
