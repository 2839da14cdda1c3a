package holdings_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// uploadWithCondition uploads object for a receipt that outlasts the test's epochs.
func (h *harness) uploadWithCondition(object content.Object, condition changeset.Condition) {
	offer := h.newOffer(object)
	offer.LastValidEpoch, offer.Condition = h.config.Policy.ValidEpochCount, condition
	_, result := h.post(h.encodeUpload(h.archive.PublisherKey, offer, 0))
	require.Equal(h.t, "hasReceipt", result.Receipt != nil, true)
}

// The object is certified and has enough other holders, and its receipt has not expired.
func TestPinnedCopyMakesNoRoomForARepair(t *testing.T) {
	for name, restarts := range map[string]bool{"one process": false, "restart": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, func(policy *membership.Policy) { policy.SurplusDelay = 10 * time.Millisecond }).start()
			object := h.newObjects(1, 100)[0]
			h.uploadWithCondition(object, changeset.Condition{Path: object.ID.String()})
			if restarts {
				h.start()
			}
			h.certify(object)
			h.waitForCoverage(true, object)
			h.SetAssignedShards(attestation.ShardSet{})
			require.WaitUntil(t, waitTimeout, "the shard is retracted", func() bool { return h.RetractSurplus(h.getShard(object)) })
			require.WaitUntil(t, waitTimeout, "the displaced shard is empty", func() bool {
				isEmpty, err := h.DeleteRetracted(h.getShard(object), isAlwaysSafe)
				require.ErrorIs(t, err, nil)
				return isEmpty
			})
		})
	}
}

func TestPinLastsWhileALaterEpochCanUseItsReceipt(t *testing.T) {
	h := newHarness(t).start()
	objects := h.newObjects(4, 100)
	h.ledger.Publish(map[string][]byte{"existing": {1}})
	h.uploadWithCondition(objects[0], changeset.Condition{Path: "absent"})
	h.uploadWithCondition(objects[1], changeset.Condition{Path: "existing", Prior: changeset.Version{AddedEpoch: 1}})
	h.uploadWithCondition(objects[2], changeset.Condition{Path: "existing", Prior: changeset.Version{AddedEpoch: 5}}) // The server is behind.
	h.uploadWithCondition(objects[3], changeset.Condition{Path: "existing"})
	h.certify(objects...) // At other paths.
	require.WaitUntil(t, waitTimeout, "the decided pin has ended", func() bool { return len(h.listPins()) < len(objects) })
	time.Sleep(2 * (h.config.Policy.ReceiptGracePeriod + h.config.Policy.PassLifetime))
	require.Equal(t, "pinCount", len(h.listPins()), len(objects)-1)
	pinCounts, err := h.CountPins()
	require.ErrorIs(t, err, nil)
	for _, object := range objects[:3] {
		require.Equal(t, "isPinned", pinCounts[h.getShard(object)] > 0, true)
	}
}

func TestMovedPinsExpireOnlyAfterTheyAreRestored(t *testing.T) {
	h := newHarness(t).start()
	objects := h.newObjects(2, 100)
	h.upload(objects[0])
	h.stop()
	directory := filepath.Join(h.config.DataDirectory, "abandoned", "pins")
	require.ErrorIs(t, os.Mkdir(filepath.Dir(directory), 0o755), nil)
	for range 2 {
		require.ErrorIs(t, objectstore.MovePins(h.config.DataDirectory, directory), nil)
	}
	h.start().upload(objects[1])
	for range 3 {
		h.ledger.Advance()
	}
	require.WaitUntil(t, waitTimeout, "the later orphan is deleted", func() bool { return !h.isStored(objects[1]) })
	require.Equal(t, "isStored", h.isStored(objects[0]), true)
	require.ErrorIs(t, h.RestorePins(directory), nil)
	require.WaitUntil(t, waitTimeout, "the earlier orphan is deleted", func() bool { return !h.isStored(objects[0]) })
}

func TestAbandonedLedgerPostponesTheEndOfRetention(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = 10 * time.Millisecond })
	hasAbandonedLedger := true
	h.config.HasAbandonedLedger = func() bool { return hasAbandonedLedger }
	object := h.newObjects(1, 100)[0]
	h.certify(object)
	h.ledger.Retire("test", object.ID.String())
	h.open()
	record, _, err := h.ledger.LookupID(object.ID)
	require.ErrorIs(t, err, nil)
	isExpired := func() bool {
		result, err := h.IsPastRetention(record)
		require.ErrorIs(t, err, nil)
		return result
	}
	hasAbandonedLedger = false
	require.WaitUntil(t, waitTimeout, "the retention has ended", func() bool { return h.ledger.Advance() != nil && isExpired() })
	hasAbandonedLedger = true
	require.Equal(t, "isExpired", isExpired(), false)
}

func TestPurgeDeletesAnObjectThatAnAbandonedLedgerPins(t *testing.T) {
	h := newHarness(t)
	h.config.HasAbandonedLedger = func() bool { return true }
	secret := h.start().publish(1, 100)[0]
	h.stop()
	directory := filepath.Join(t.TempDir(), "pins")
	require.ErrorIs(t, objectstore.MovePins(h.config.DataDirectory, directory), nil)
	require.Equal(t, "isStored", h.start().isStored(secret), true)
	h.purge(secret, 1)
	require.WaitUntil(t, waitTimeout, "the purged object is deleted", func() bool { return !h.isStored(secret) })
}
