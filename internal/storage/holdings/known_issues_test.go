package holdings_test

import (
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

func TestKnownIssueLostRepublicationDelaysAPurge(t *testing.T) {
	h := newHarness(t).start()
	object := h.newObjects(1, 100)[0]
	h.purgeAfterLostHistory(object, func() {
		offer := h.newOffer(object)
		offer.AllowsPurged = true
		_, result := h.post(h.encodeUpload(h.archive.PublisherKey, offer, 0))
		requireEqual(t, "hasReceipt", result.Receipt != nil, true)
	})
	knownissue.ExpectFailure(t, !h.isStored(object), "the purged object %s is still stored", object.ID)
}
