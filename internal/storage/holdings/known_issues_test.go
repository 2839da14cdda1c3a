package holdings_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// The object is certified and has enough other holders, and its receipt has not expired.
func TestKnownIssuePinnedCopyMakesNoRoomForARepair(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.SurplusDelay = 10 * time.Millisecond }).start()
	shard := h.getShard(h.publish(1, 100)[0])
	h.SetAssignedShards(attestation.ShardSet{})
	waitUntil(t, "the shard is retracted", func() bool { return h.RetractSurplus(shard) })
	pinCounts, err := h.CountPins()
	requireError(t, err, nil)
	requireEqual(t, "pinCount", pinCounts[shard], 1)
	isEmpty, err := h.DeleteRetracted(shard, isAlwaysSafe)
	requireError(t, err, nil)
	knownissue.ExpectFailure(t, isEmpty, "isEmpty=%t for a displaced shard", isEmpty)
}

// The server is offline from the restore until the archive has passed the epoch of the lost upload, whose pin is of an earlier release.
func TestKnownIssueLostRepublicationDelaysAPurge(t *testing.T) {
	h := newHarness(t).start()
	object := h.newObjects(1, 100)[0]
	h.purgeAfterLostHistory(object, 3*h.config.Policy.ValidEpochCount, func() {
		h.uploadAllowingPurged(object)
		path := h.listPins()[0]
		requireError(t, os.Rename(path, path[:strings.LastIndex(path, "-")]), nil)
	})
	knownissue.ExpectFailure(t, !h.isStored(object), "the purged object %s is still stored", object.ID)
}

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
