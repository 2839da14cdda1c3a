package holdings_test

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// collectExpiredPins advances the ledger past every pin, and returns after a whole pass of the collector that could delete their orphans.
func (h *harness) collectExpiredPins() {
	for range 2*h.config.Policy.ValidEpochCount + 1 {
		h.ledger.Advance()
	}
	h.stop()
	h.open()
	for _, path := range h.listPins() {
		require.ErrorIs(h.t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)), nil)
	}
	for id := range h.contents {
		_ = os.Chtimes(h.formatPath("objects", content.Object{ID: id}), time.Time{}, time.Unix(1, 0)) // It may be absent.
	}
	for range 2 { // The first pass only dates the pins.
		require.ErrorIs(h.t, h.Collect(h.t.Context()), nil)
	}
}

func (h *harness) setAbandonedLedger() *atomic.Bool {
	var hasLedger atomic.Bool
	hasLedger.Store(true)
	h.config.HasAbandonedLedger = hasLedger.Load
	return &hasLedger
}

// A failed merge pins a lost save again.
func TestExpiredPinDeletesNothingBeforeTheMerge(t *testing.T) {
	h := newHarness(t)
	hasLedger, object := h.setAbandonedLedger(), h.newObjects(1, 100)[0]
	h.start().upload(object)
	h.collectExpiredPins()
	require.Equal(t, "isStored before the merge", h.isStored(object), true)
	hasLedger.Store(false)
	require.ErrorIs(t, h.Collect(t.Context()), nil)
	require.Equal(t, "isStored after the merge", h.isStored(object), false)
}

// A restored data directory has old pins, and its other disks have later saves.
func TestExpiredPinDeletesNothingBeforeCatchUp(t *testing.T) {
	h := newHarness(t)
	ready, object := make(chan struct{}), h.newObjects(1, 100)[0]
	h.start().upload(object)
	h.config.Ready = ready
	h.collectExpiredPins()
	require.Equal(t, "isStored before catch-up", h.isStored(object), true)
	close(ready)
	require.ErrorIs(t, h.Collect(t.Context()), nil)
	require.Equal(t, "isStored after catch-up", h.isStored(object), false)
}

// The server has no abandoned ledger: it signed a receipt, and stopped before it had the epoch of that save.
func TestRecoveryKeepsTheUploadsThatALostEpochMayHaveSaved(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = time.Hour }).start()
	object := h.newObjects(1, 100)[0]
	h.ledger.Advance()
	h.upload(object)
	h.stop()
	h.startGeneration()
	h.start().upload(object) // A merge that fails.
	h.collectExpiredPins()
	require.Equal(t, "isStored", h.isStored(object), true)

	h.ledger.SetPolicy(func(settings *membership.PolicySettings) { settings.RetentionPeriod = 10 * time.Millisecond })
	h.start()
	require.WaitUntil(t, waitTimeout, "the retention period has ended", func() bool { return h.ledger.Advance() != nil && !h.isStored(object) })
}

// The server has neither the lost epoch nor an abandoned ledger, and another server merges after the retention period.
func TestLostUploadStaysWhileAnotherServerMayMergeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = time.Second }).start()
		object, retired := h.newObjects(1, 100)[0], h.publish(1, 100)[0]
		h.upload(object)
		h.stop()
		h.startGeneration()
		h.ledger.Retire("test", retired.ID.String())
		var isPending atomic.Bool
		isPending.Store(true)
		h.config.IsMergePending = isPending.Load
		h.certifyIdleEpochs()
		time.Sleep(3 * time.Second)
		h.start().collectExpiredPins()
		require.Equal(t, "isStored before the merge", h.isStored(object), true)
		record, _, err := h.ledger.LookupID(retired.ID)
		require.NoError(t, err)
		isExpired, err := h.IsPastRetention(record)
		require.NoError(t, err)
		require.Equal(t, "isExpired after a retirement in this generation", isExpired, true)
		isPending.Store(false)
		require.NoError(t, h.Collect(t.Context()))
		require.Equal(t, "isStored after the merge", h.isStored(object), false)
	})
}

// The recovery reopens a stage whose commit it loses, and the new generation discards that stage.
func TestDiscardedObjectStaysWhileAnotherServerMayMergeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = time.Second })
		object := h.newObjects(1, 100)[0]
		h.ledger.Stage("stage", changeset.Operation{Kind: changeset.Add, Path: "file", Object: object})
		h.startGeneration()
		h.ledger.Advance(h.ledger.SignStageChange(changeset.StageChange{Action: changeset.StageDiscard, Name: "stage"}))
		var isPending atomic.Bool
		h.config.IsMergePending = isPending.Load
		h.certifyIdleEpochs()
		time.Sleep(3 * time.Second)
		h.start().collectExpiredPins()
		record, _, err := h.ledger.LookupID(object.ID)
		require.NoError(t, err)
		for _, expected := range []bool{false, true} {
			isPending.Store(!expected)
			isExpired, err := h.IsPastRetention(record)
			if err != nil || isExpired != expected {
				t.Errorf("isPending=%t: IsPastRetention = %t, %v; expected %t", isPending.Load(), isExpired, err, expected)
			}
		}
	})
}

// loseRepublication purges two objects, uploads the first again, and starts a generation. It leaves the service stopped.
func (h *harness) loseRepublication() []content.Object {
	objects := h.start().publish(2, 100)
	h.stop()
	h.purge(objects[0], 1)
	h.purge(objects[1], 2)
	h.open()
	h.uploadAllowingPurged(objects[0])
	h.startGeneration()
	return objects
}

func TestEarlierPurgeWaitsForTheMerge(t *testing.T) {
	h := newHarness(t)
	objects := h.loseRepublication()
	for _, path := range h.listPins() { // They are in the abandoned ledger.
		require.ErrorIs(t, os.Remove(path), nil)
	}
	hasLedger := h.setAbandonedLedger()
	h.open()
	require.ErrorIs(t, h.Collect(t.Context()), nil)
	require.Equal(t, "isStored before the merge", h.isStored(objects[0]), true)
	require.Equal(t, "mayServeToMerge", h.MayServeToMerge(objects[0].ID), true)
	hasLedger.Store(false)
	require.ErrorIs(t, h.Collect(t.Context()), nil)
	require.Equal(t, "isStored after the merge", h.isStored(objects[0]), false)
}

func TestEarlierPurgeSparesOnlyALostUpload(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = time.Hour })
	objects := h.loseRepublication()
	h.collectExpiredPins()
	require.Equal(t, "isStored of the uploaded object", h.isStored(objects[0]), true)
	require.Equal(t, "isStored of the other", h.isStored(objects[1]), false)
}

func TestMergeReadsNoContentThatItsGenerationHasEnded(t *testing.T) {
	h := newHarness(t).start()
	object := h.publish(1, 100)[0]
	h.stop()
	h.startGeneration()
	h.ledger.Retire("test", object.ID.String())
	hasLedger := h.setAbandonedLedger()
	h.open()
	require.Equal(t, "retired, with an abandoned ledger", h.MayServeToMerge(object.ID), true)
	hasLedger.Store(false)
	require.Equal(t, "retired, without one", h.MayServeToMerge(object.ID), false)
	hasLedger.Store(true)
	h.ledger.Purge(object.ID.String(), 1)
	require.Equal(t, "purged", h.MayServeToMerge(object.ID), false)
}

// The holders that a halted server sees are on another history.
func TestHaltedServerDeletesNoSurplus(t *testing.T) {
	h, shards := startWithTwoShards(t, 20, 0, time.Hour)
	var isHalted atomic.Bool
	h.config.IsHalted = isHalted.Load
	h.open()
	h.SetAssignedShards(attestation.NewShardSet(1))
	require.Equal(t, "isRetracted", h.RetractSurplus(0), true)
	for _, expectedCount := range []int{0, len(shards[0])} {
		isHalted.Store(expectedCount == 0)
		_, err := h.DeleteRetracted(0, isAlwaysSafe)
		require.ErrorIs(t, err, nil)
		require.Equal(t, "deletedCount", len(h.listAbsent(shards[0])), expectedCount)
	}
}
