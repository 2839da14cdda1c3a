package holdings_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// expirePins certifies the epochs that the harness's uploads are valid for, and waits until the
// collector has run twice, so that a deletion that is due has happened.
func (h *harness) expirePins() {
	for range 2 {
		orphan := h.newObjects(1, 10)[0]
		h.upload(orphan)
		for range 3 {
			h.ledger.Advance()
		}
		require.WaitUntil(h.t, waitTimeout, "the orphan is deleted", func() bool { return !h.isStored(orphan) })
	}
}

func TestUncertifiedUploadIsDeletedByEpochAndNeverByTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = 10 * time.Millisecond }).start()
		objects := h.newObjects(2, 100)
		h.upload(objects...)
		h.certify(objects[0])
		h.ledger.Advance()
		time.Sleep(2 * h.config.Policy.RetractionDelay) // Many runs of the collector.
		require.ErrorIs(t, h.start().Scrub(t.Context()), nil)
		require.Equal(t, "stored before the last valid epoch", h.isStored(objects[1]), true)
		h.expirePins()
		require.Equal(t, "stored", [2]bool{h.isStored(objects[0]), h.isStored(objects[1])}, [2]bool{true, false})
	})
}

func TestRetiredBytesStayUntilAPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t).start()
		objects := h.publish(3, 100)
		h.ledger.Publish(map[string][]byte{"second path": h.contents[objects[2].ID]})
		h.ledger.Retire("test", objects[0].ID.String(), objects[1].ID.String(), objects[2].ID.String())
		h.expirePins()
		require.ErrorIs(t, h.Scrub(t.Context()), nil)
		require.Equal(t, "stored count", len(slices.DeleteFunc(slices.Clone(objects), h.isStored)), 0)

		purge := membership.SignedChange{Change: membership.Change{Kind: membership.PurgeObjects, LastValidEpoch: 100, IDs: []signing.Hash{objects[0].ID, objects[2].ID}}}.Endorse(h.archive.ID, h.archive.AdminKey)
		h.ledger.Advance(changeset.Change{Membership: &purge})
		require.WaitUntil(t, waitTimeout, "the purged object is deleted", func() bool { return !h.isStored(objects[0]) })
		h.expirePins()
		require.Equal(t, "stored", [2]bool{h.isStored(objects[1]), h.isStored(objects[2])}, [2]bool{true, true})
	})
}

// certifyIdleEpochs certifies as many epochs as one retention period has. They keep the time of the last header.
func (h *harness) certifyIdleEpochs() {
	h.ledger.SkipTo(h.ledger.Current().Header.Epoch + uint64(h.config.Policy.RetentionPeriod/h.config.Policy.EpochInterval))
}

// The only voter's clock was behind at the retirement, or is ahead now.
func TestClocksAloneDeleteNoRetiredObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = time.Second }).start()
		retired := h.publish(1, 100)[0]
		h.expirePins()
		h.ledger.Retire("test", retired.ID.String())
		time.Sleep(2100 * time.Millisecond)
		h.ledger.Advance()
		require.NoError(t, h.Scrub(t.Context()))
		require.Equal(t, "stored after one epoch", h.isStored(retired), true)
		h.certifyIdleEpochs()
		require.NoError(t, h.Scrub(t.Context()))
		require.Equal(t, "stored after the epochs of a period", h.isStored(retired), false)
	})
}

func TestRetentionIsMeasuredInCertifiedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = time.Second }).start()
		objects := h.publish(2, 100)
		h.expirePins()
		h.ledger.Retire("test", objects[0].ID.String())
		h.certifyIdleEpochs()
		time.Sleep(2100 * time.Millisecond)
		require.ErrorIs(t, h.Scrub(t.Context()), nil)
		require.Equal(t, "stored without a later epoch", h.isStored(objects[0]), true)
		h.ledger.Advance()
		require.ErrorIs(t, h.Scrub(t.Context()), nil)
		require.Equal(t, "stored", [2]bool{h.isStored(objects[0]), h.isStored(objects[1])}, [2]bool{false, true})
	})
}

func TestFullServerKeepsItsClaimsAndAnswersAudits(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.UnavailableDelay = 10 * time.Millisecond })
	disk := h.useMemoryDisk(objectstoretest.NewDisk())
	old := h.start().publish(100, 100)
	disk.AvailableBytes.Store(0)
	require.WaitUntil(t, waitTimeout, "the server is full", h.IsFull)
	absent := h.newObjects(50, 100)
	response, _ := h.post(h.encodeFullUpload(absent...))
	require.Equal(t, "status", response.Code, http.StatusInsufficientStorage)
	h.certify(absent...)
	require.ErrorIs(t, h.Store(t.Context(), slices.Values(absent), h.openContents), objectstore.ErrFull)
	time.Sleep(20 * h.config.Policy.UnavailableDelay)
	_, err := h.start().ProveChunk(old[0], 0)
	require.ErrorIs(t, err, nil)
	require.Equal(t, "covered", [2]int{h.countCovered(old...), h.countCovered(absent...)}, [2]int{len(old), 0})
	disk.AvailableBytes.Store(1 << 39)
	require.WaitUntil(t, waitTimeout, "the server has space", func() bool { return !h.IsFull() })
	h.repair(absent...)
}

func TestObjectThatExceedsTheQuotaBlocksNoLaterOne(t *testing.T) {
	h := newHarness(t)
	h.config.QuotaBytes = largeSize * 5 / 2
	objects := append(h.newObjects(4, largeSize), h.newObjects(1, 100)...)
	require.ErrorIs(t, h.start().Store(t.Context(), slices.Values(objects), h.openContents), objectstore.ErrFull)
	require.Equal(t, "full", h.IsFull(), false)
	require.Equal(t, "usedBytes", h.Usage().UsedBytes, 2*objectstore.Footprint(largeSize)+objectstore.Footprint(100))
	require.ErrorIs(t, h.Store(t.Context(), slices.Values(h.newObjects(100, 100)), h.openContents), objectstore.ErrFull)
	require.Equal(t, "full", h.IsFull(), true)
}

func TestOversizedObjectsCostNoOtherObjectItsClaim(t *testing.T) {
	h := newHarness(t)
	h.config.QuotaBytes = 600_000
	// More than the inventory lists of either new or lost files, in unclaimed and then in claimed shards.
	var oversized, small []content.Object
	h.start()
	for range 2 {
		added := slices.Concat(h.newObjects(40, 600_001), h.newObjects(40, 100))
		h.certify(added...)
		oversized, small = append(oversized, added[:40]...), append(small, added[40:]...)
		require.Equal(t, "fetched", len(h.repair(small...)), 40)
	}
	require.Equal(t, "covered oversized objects", h.countCovered(oversized...), 0)
	require.Equal(t, "flagged", h.ShardFlags().Oversized.Contains(h.getShard(oversized[0])), true)
	require.Equal(t, "covered after a restart", h.start().countCovered(small...), len(small))

	h.config.QuotaBytes = 0
	h.start().repair(oversized...)
	require.WaitUntil(t, waitTimeout, "the flags are cleared", func() bool { return h.ShardFlags() == attestation.ShardFlags{} })
}

func TestWriteThatIsRefusedDespiteFreeSpaceMakesTheServerFullForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(policy *membership.Policy) { policy.PassLifetime = 2 * time.Second }).start()
		err := h.Store(t.Context(), slices.Values(h.newObjects(1, 100)), func(content.Object) (io.ReadCloser, error) {
			return io.NopCloser(iotest.ErrReader(syscall.ENOSPC)), nil
		})
		require.ErrorIs(t, err, objectstore.ErrFull)
		require.Equal(t, "full", h.IsFull(), true)
		require.WaitUntil(t, waitTimeout, "the server tries again", func() bool { return !h.IsFull() })
	})
}

// loadSavedUsage opens a second service on a copy of the state file and the pins.
func (h *harness) loadSavedUsage() int64 {
	config := h.config
	config.DataDirectory = h.t.TempDir()
	require.ErrorIs(h.t, os.CopyFS(filepath.Join(config.DataDirectory, "pins"), os.DirFS(filepath.Join(h.config.DataDirectory, "pins"))), nil)
	if state, err := os.ReadFile(filepath.Join(h.config.DataDirectory, "holdings.state")); err == nil {
		require.ErrorIs(h.t, os.WriteFile(filepath.Join(config.DataDirectory, "holdings.state"), state, 0o644), nil)
	}
	service, err := holdings.New(config)
	require.ErrorIs(h.t, err, nil)
	return service.Usage().UsedBytes
}

func TestWritesThatACrashLeftUncountedAreCountedAgain(t *testing.T) {
	h := newHarness(t).start()
	h.publish(1, 100)
	savedBytes := 2 * objectstore.Footprint(100) // The object and its pin.
	require.WaitUntil(t, waitTimeout, "the counters are saved", func() bool { return h.loadSavedUsage() == savedBytes })
	h.open() // A service that is not running saves no state, as if it crashed first.
	require.ErrorIs(t, h.Store(t.Context(), slices.Values(h.newObjects(3, largeSize)), h.openContents), nil)
	require.Equal(t, "usedBytes in the saved state", h.loadSavedUsage(), savedBytes)
	expectedBytes := savedBytes + 3*objectstore.Footprint(largeSize)
	h.start()
	require.WaitUntil(t, waitTimeout, "the usage is recounted", func() bool { return h.Usage().UsedBytes == expectedBytes })
}

func TestDrainSurvivesAPowerLossAndIsCancellable(t *testing.T) {
	h := newHarness(t)
	disk := h.useMemoryDisk(objectstoretest.NewDisk())
	objects := h.start().publish(3, 100)
	require.ErrorIs(t, h.SetDraining(true), nil)
	h.useMemoryDisk(disk.Crash(0, 0))
	response, _ := h.start().post(h.encodeFullUpload(h.newObjects(1, 100)...))
	require.Equal(t, "status", response.Code, http.StatusInsufficientStorage)
	require.Equal(t, "covered", h.countCovered(objects...), 3)

	status, err := h.MeasureDrain(t.Context(), func(id content.ID, _ uint64) bool { return id != objects[0].ID })
	require.ErrorIs(t, err, nil)
	require.Equal(t, "status", status, holdings.DrainStatus{IsDraining: true, ObjectCount: 3, NeededCount: 1, NeededBytes: 100})
	finished, err := h.MeasureDrain(t.Context(), func(content.ID, uint64) bool { return true })
	require.Equal(t, "safe", [2]bool{status.IsSafeToStop(), err == nil && finished.IsSafeToStop()}, [2]bool{false, true})

	require.ErrorIs(t, h.SetDraining(false), nil)
	h.start().publish(1, 100)
}

func TestDrainCountsObjectsThatALostStateFileNamed(t *testing.T) {
	h := newHarness(t)
	h.start().publish(3, 100)
	h.stop()
	require.ErrorIs(t, os.Remove(filepath.Join(h.config.DataDirectory, "holdings.state")), nil)
	h.open() // A draining server is assigned no shard, so no scan finds its objects.
	require.ErrorIs(t, h.SetDraining(true), nil)
	actual, err := h.MeasureDrain(t.Context(), func(content.ID, uint64) bool { return false })
	require.ErrorIs(t, err, nil)
	require.Equal(t, "status", actual, holdings.DrainStatus{IsDraining: true, ObjectCount: 3, NeededCount: 3, NeededBytes: 300})
}

func TestDrainCountsQuarantinedCopies(t *testing.T) {
	h := newHarness(t)
	object := h.start().publish(1, largeSize)[0]
	require.ErrorIs(t, os.Truncate(h.formatPath("objects", object), largeSize-1), nil)
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	actual, err := h.MeasureDrain(t.Context(), func(content.ID, uint64) bool { return false })
	require.ErrorIs(t, err, nil)
	require.Equal(t, "neededCount", actual.NeededCount, 1)
}
