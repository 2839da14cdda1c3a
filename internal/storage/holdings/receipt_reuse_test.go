package holdings_test

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// Two publishers hold the same receipt. The second submits it after the first is certified, and the shard is displaced.
func TestReceiptOfACertifiedUploadCanSaveAnotherPath(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.SurplusDelay = 10 * time.Millisecond }).start()
	object := h.newObjects(1, 100)[0]
	offer := h.newOffer(object)
	_, result := h.post(h.encodeUpload(h.archive.PublisherKey, offer, 0))
	save := func(path string) {
		change := changesettest.Sign(h.archive, changesettest.Add(path, h.contents[object.ID]))
		change.Files.Receipts[0].LastValidEpoch, change.Files.Receipts[0].Signature = offer.LastValidEpoch, *result.Receipt
		h.ledger.Advance(change)
	}
	save("first")
	h.waitForCoverage(true, object)
	h.SetAssignedShards(attestation.ShardSet{})
	require.WaitUntil(t, waitTimeout, "the shard is retracted", func() bool { return h.RetractSurplus(h.getShard(object)) })
	_, err := h.DeleteRetracted(h.getShard(object), isAlwaysSafe)
	require.ErrorIs(t, err, nil)
	save("second")
	_, isSaved, err := h.ledger.Tree().Latest("second")
	require.ErrorIs(t, err, nil)
	require.Equal(t, "isSaved and isStored", [2]bool{isSaved, h.isStored(object)}, [2]bool{true, true})
}
