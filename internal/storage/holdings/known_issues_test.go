package holdings_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// The server lacks more new files of its claimed shards than an inventory lists, and completes another shard.
func TestKnownIssueLaggingInventoryHidesARepairedCopy(t *testing.T) {
	h := newHarness(t).start()
	h.publish(100, 100)
	added := h.newObjects(2*attestation.MaxMissingCount, 100)
	h.certify(added...)
	shard := h.getShard(added[0])
	waitUntil(t, "the shard is repaired", func() bool {
		missing, err := h.MissingObjects(shard, len(added))
		requireError(t, errors.Join(err, h.Store(t.Context(), slices.Values(missing), h.openContents)), nil)
		return len(missing) == 0 && h.isStored(added[0])
	})
	knownissue.ExpectFailure(t, h.countCovered(added[0]) == 1, "inventoryEpoch=%d does not cover the complete shard=%d", h.Inventory().Epoch, shard)
}

// The shards gain more files than an inventory can list while their stored files are absent.
func TestKnownIssueReturnedShardsWithManyNewFilesStayUnclaimed(t *testing.T) {
	h := newHarness(t).start()
	objects := h.returnAfterGrowth(4 * attestation.MaxMissingCount)
	for shard := range h.getAllShards().All() {
		_, err := h.ClaimPartially(shard, true) // It scans the shard.
		requireError(t, err, nil)
	}
	coveredCount := h.countCovered(objects...)
	knownissue.ExpectFailure(t, coveredCount == len(objects), "coveredCount=%d of %d stored objects", coveredCount, len(objects))
}
