package holdings_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// flipByte changes one byte in place. The file never has another size, as with real bit rot.
func flipByte(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	data := make([]byte, 1)
	_, readErr := file.ReadAt(data, offset)
	_, writeErr := file.WriteAt([]byte{^data[0]}, offset)
	return errors.Join(readErr, writeErr, file.Close())
}

func TestDamageIsRetractedBeforeProveChunkReturns(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"bit rot":   func(path string) error { return flipByte(path, 7) },
		"deleted":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 10) },
		"extended":  func(path string) error { return os.Truncate(path, 2*largeSize) },
		"directory": func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o755)) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t).start()
			objects := slices.Concat(h.publish(1, 100), h.publish(1, 50_000), h.publish(1, largeSize))
			intact := h.publish(5, 100)
			for _, object := range objects {
				changes := h.Changes()
				require.ErrorIs(t, damage(h.formatPath("objects", object)), nil)
				_, err := h.ProveChunk(object, 0)
				require.ErrorIs(t, err, holdings.ErrNotHeld)
				require.Equal(t, "covered", h.countCovered(object), 0)
				require.WaitUntil(t, waitTimeout, "a retraction is announced", func() bool { return len(changes) > 0 && (<-changes).Retraction })
			}
			require.Equal(t, "covered intact objects", h.countCovered(intact...), len(intact))
			require.Equal(t, "fetched", len(h.repair(objects...)), len(objects))
			for _, object := range objects {
				_, err := h.ProveChunk(object, 0)
				require.ErrorIs(t, err, nil)
			}
		})
	}
}

func TestDamagedTreeIsRebuiltWithoutARetraction(t *testing.T) {
	h := newHarness(t).start()
	object := h.publish(1, largeSize)[0]
	for _, damage := range []func(string) error{func(path string) error { return flipByte(path, 50) }, os.Remove} {
		require.ErrorIs(t, damage(h.formatPath("trees", object)), nil)
		proof, err := h.ProveChunk(object, 0)
		require.ErrorIs(t, errors.Join(err, content.VerifyChunk(object.ID, object.Size, 0, proof)), nil)
		require.Equal(t, "covered", h.countCovered(object), 1)
	}
}

func TestOneLossRevealsTheOthers(t *testing.T) {
	for _, lostCount := range []int{10, 120, 300} { // The last exceeds the list of missing IDs.
		h := newHarness(t)
		disk := h.useMemoryDisk(objectstoretest.NewDisk())
		objects := h.start().publish(400, 10)
		for _, object := range objects[:lostCount] {
			require.ErrorIs(t, disk.Remove(h.formatPath("objects", object)), nil)
		}
		require.Equal(t, "stored", h.isStored(objects[0]), false) // A reader's request is enough.
		h.waitForCoverage(false, objects[:lostCount]...)
		require.Equal(t, "list is bounded", len(h.Inventory().Missing) <= attestation.MaxMissingCount, true)
		require.Equal(t, "fetched", len(h.repair(objects...)), lostCount)
	}
}

func TestObjectsDeletedWhileStoppedAreRetractedWithoutAnAudit(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(20, 100)
	h.stop()
	time.Sleep(20 * time.Millisecond) // File times advance in ticks of up to 10 ms.
	require.ErrorIs(t, os.Remove(h.formatPath("objects", objects[0])), nil)
	h.start().waitForCoverage(false, objects[0])
	h.stop()
	require.ErrorIs(t, os.RemoveAll(filepath.Join(h.config.DataDirectory, "objects")), nil)
	h.start().waitForCoverage(false, objects...)
	h.repair(objects...)
}

func TestDiskEmptiedUnderARunningServerIsRefilled(t *testing.T) {
	h := newHarness(t).start()
	objects := slices.Concat(h.publish(20, 100), h.publish(1, largeSize))
	for _, name := range []string{"objects", "trees", "pins"} {
		require.ErrorIs(t, os.RemoveAll(filepath.Join(h.config.DataDirectory, name)), nil)
	}
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	require.Equal(t, "covered", h.countCovered(objects...), 0)
	require.Equal(t, "fetched", len(h.repair(objects...)), len(objects))
}

func TestRestoredBackupClaimsOnlyWhatItHas(t *testing.T) {
	h := newHarness(t)
	disk := h.useMemoryDisk(objectstoretest.NewDisk())
	old := h.start().publish(100, 10)
	h.stop()
	backup := disk.Crash(0, 0)
	recent := h.start().publish(30, 10)
	h.useMemoryDisk(backup)
	h.open()
	require.Equal(t, "covered", [2]int{h.countCovered(old...), h.countCovered(recent...)}, [2]int{len(old), 0})
	require.Equal(t, "fetched", len(h.start().repair(slices.Concat(old, recent)...)), len(recent))
}

func TestUnmountedDiskAndDescriptorExhaustionRetractNothing(t *testing.T) {
	h := newHarness(t)
	disk := h.useMemoryDisk(objectstoretest.NewDisk())
	object := h.start().publish(1, largeSize)[0]
	for _, injected := range []error{syscall.EMFILE, os.ErrNotExist} {
		disk.SetHook(func(string, string) error { return injected })
		if _, err := h.ProveChunk(object, 0); err == nil || errors.Is(err, holdings.ErrNotHeld) || h.Scrub(t.Context()) == nil {
			t.Errorf("injected=%v: err=%v, expected transient errors", injected, err)
		}
		require.Equal(t, "covered", h.countCovered(object), 1)
	}
}

func TestStalledDiskDoesNotBlockTheInventory(t *testing.T) {
	h := newHarness(t)
	disk := h.useMemoryDisk(objectstoretest.NewDisk())
	object := h.start().publish(1, 100)[0]
	stalled, resume := make(chan struct{}, 100), make(chan struct{})
	defer close(resume)
	disk.SetHook(func(operation, _ string) error {
		if operation == "Stat" {
			select {
			case stalled <- struct{}{}:
			default:
			}
		}
		<-resume
		return nil
	})
	h.certify(h.newObjects(1, 100)...)
	<-stalled
	h.SetAssignedShards(h.getAllShards())
	h.ReportDamage(object.ID)
	require.Equal(t, "state", [3]bool{h.countCovered(object) == 1, h.IsFull(), h.IsDraining()}, [3]bool{true, false, false})
}

func TestScrubFindsBitRotAndReportsProgress(t *testing.T) {
	h := newHarness(t).start()
	objects := slices.Concat(h.publish(1, largeSize), h.publish(9, 1000))
	require.ErrorIs(t, errors.Join(flipByte(h.formatPath("objects", objects[0]), largeSize-1), flipByte(h.formatPath("objects", objects[1]), 0)), nil)
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	require.Equal(t, "status", h.ScrubStatus(), holdings.ScrubStatus{Progress: 1, ObjectCount: 10, ByteCount: largeSize + 9000, DamagedCount: 2})
	require.Equal(t, "covered", [2]int{h.countCovered(objects[:2]...), h.countCovered(objects[2:]...)}, [2]int{0, 8})
}

func TestBackgroundScrubFindsBitRot(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = 100 * time.Millisecond })
	h.config.ScrubBytesPerSecond = 1 << 30
	object := h.start().publish(1, 1000)[0]
	require.ErrorIs(t, flipByte(h.formatPath("objects", object), 999), nil)
	h.waitForCoverage(false, object)
	h.repair(object)
	data, err := os.ReadFile(h.formatPath("objects", object))
	require.Equal(t, "intact", err == nil && bytes.Equal(data, h.contents[object.ID]), true)
}

func TestScrubRestoresAQuarantinedObjectThatIsIntactAgain(t *testing.T) {
	h := newHarness(t)
	objects := h.start().publish(2, largeSize)
	for _, object := range objects {
		require.ErrorIs(t, flipByte(h.formatPath("objects", object), 0), nil)
	}
	expectedBytes := h.Usage().UsedBytes
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	require.Equal(t, "covered", h.countCovered(objects...), 0)

	require.ErrorIs(t, flipByte(h.formatPath("quarantine", objects[0]), 0), nil) // The read error was transient.
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	h.waitForCoverage(true, objects[0])
	_, err := h.ProveChunk(objects[0], 0)
	require.ErrorIs(t, err, nil)
	require.Equal(t, "damaged object is stored", h.isStored(objects[1]), false)
	require.Equal(t, "usedBytes", h.Usage().UsedBytes, expectedBytes)
}

// The second scrub follows the retraction of shards, since more objects are lost than an inventory lists.
func TestScrubCountsMissingObjects(t *testing.T) {
	const lostCount = 90
	h := newHarness(t).start()
	for _, object := range h.publish(100, 100)[:lostCount] {
		require.ErrorIs(t, os.Remove(h.formatPath("objects", object)), nil)
	}
	for range 2 {
		require.ErrorIs(t, h.Scrub(t.Context()), nil)
		require.Equal(t, "missingCount", h.ScrubStatus().MissingCount, lostCount)
	}
}

func TestScrubCountsATruncatedObjectOnce(t *testing.T) {
	h := newHarness(t).start()
	require.ErrorIs(t, os.Truncate(h.formatPath("objects", h.publish(1, 100)[0]), 0), nil)
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	status := h.ScrubStatus()
	require.Equal(t, "damagedCount and missingCount", [2]int64{status.DamagedCount, status.MissingCount}, [2]int64{1, 0})
}

func TestScrubCountsLossesInShardsThatAreNoLongerAssigned(t *testing.T) {
	const lostCount = 90
	h := newHarness(t).start()
	for _, object := range h.publish(100, 100)[:lostCount] {
		require.ErrorIs(t, os.Remove(h.formatPath("objects", object)), nil)
	}
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	h.SetAssignedShards(h.Inventory().Shards) // The assignment of a full server.
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	require.Equal(t, "missingCount", h.ScrubStatus().MissingCount, lostCount)
}
