package holdings_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestFullServerStopsListingRetiredFiles(t *testing.T) {
	for _, absentCount := range []int{60, 1100} { // Tracked by ID, and by shard.
		h := newHarness(t)
		disk := h.useMemoryDisk(objectstoretest.NewDisk())
		h.start().publish(100, 100)
		disk.AvailableBytes.Store(0)
		require.WaitUntil(t, waitTimeout, "the server is full", h.IsFull)
		absent, paths := h.newObjects(absentCount, 10), []string(nil)
		h.certify(absent...)
		require.WaitUntil(t, waitTimeout, "the files are missing", func() bool { return len(h.IncompleteShards()) > 8 })
		for _, object := range absent {
			paths = append(paths, object.ID.String())
		}
		epoch := h.ledger.Retire("test", paths...).Header.Epoch
		require.WaitUntil(t, waitTimeout, "nothing is missing", func() bool { return len(h.IncompleteShards()) == 0 && h.Inventory().Epoch == epoch })
	}
}

func TestInterruptedUploadYieldsItsSpaceToARepair(t *testing.T) {
	h := newHarness(t, keepOrphansForTenHours)
	h.config.QuotaBytes = objectstore.Footprint(resumableSize) + largeSize/2
	object := h.start().newObjects(1, resumableSize)[0]
	h.postPart("resume", object, 0, 1000)
	small := h.newObjects(1, 100)
	h.certify(small...)
	h.repair(small...)
	require.Equal(t, "isFull", h.IsFull(), false)
	_, result := h.postPart("resume", object, 0, 0)
	require.Equal(t, "offset while the space is not needed", result.Offsets[0], 1000)

	large := h.newObjects(1, largeSize)
	h.certify(large...)
	h.repair(large...)
}

func TestUploadThatIsInterruptedAfterTheStopKeepsNoSpace(t *testing.T) {
	h := newHarness(t).start()
	object := h.newObjects(1, resumableSize)[0]
	h.stop()
	status, _ := h.postPart("resume", object, 0, 1000)
	require.Equal(t, "status", status, http.StatusBadRequest)
	require.Equal(t, "usedBytes, which is the pin", h.Usage().UsedBytes, objectstore.Footprint(0))
}

func TestDamagedFileIsRepairedWithoutSpaceForASecondCopy(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"one bit":   func(data []byte) []byte { data[100_000] ^= 1; return data },
		"grown":     func(data []byte) []byte { return append(data, make([]byte, 20_000)...) },
		"truncated": func(data []byte) []byte { return data[:len(data)-20_000] },
	} {
		h := newHarness(t)
		h.config.QuotaBytes = largeSize * 3 / 2
		object := h.start().publish(1, largeSize)[0]
		expectedBytes := h.Usage().UsedBytes
		require.ErrorIs(t, os.WriteFile(h.formatPath("objects", object), damage(slices.Clone(h.contents[object.ID])), 0o644), nil)
		require.ErrorIs(t, h.Scrub(t.Context()), nil)
		h.waitForCoverage(false, object)
		h.repair(object)
		stored, err := os.ReadFile(h.formatPath("objects", object))
		require.ErrorIs(t, err, nil)
		require.Equal(t, name+": stored object", content.DescribeBytes(stored), object)
		require.Equal(t, name+": usedBytes", h.Usage().UsedBytes, expectedBytes)
	}
}

func TestSurplusOutlastsADelayWhoseLifetimeOverflows(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) {
		policy.SurplusDelay, policy.RetractionDelay = 87600*time.Hour, 10*time.Millisecond
	})
	objects := h.start().newObjects(1, 100)
	h.certify(objects...)
	h.repair(objects...)
	h.SetAssignedShards(attestation.ShardSet{})
	for range 50 { // Each call starts an eviction, and most are past the retraction delay.
		h.SetReleasableShards(h.getAllShards(), func(content.ID) bool { return true })
		time.Sleep(h.config.Policy.RetractionDelay)
	}
	require.Equal(t, "isStored", h.isStored(objects[0]), true)
}

func TestDisplacementDeletesOnlyRetractedAndSafeObjects(t *testing.T) {
	h := newHarness(t)
	object := h.start().newObjects(1, 100)[0]
	h.certify(object)
	h.repair(object)
	shard := h.getShard(object)
	requireDeletion := func(description string, isSafe, expected bool) {
		t.Helper()
		isEmpty, err := h.DeleteRetracted(shard, func(content.ID) bool { return isSafe })
		require.ErrorIs(t, err, nil)
		require.Equal(t, description, [2]bool{isEmpty, !h.isStored(object)}, [2]bool{expected, expected})
	}
	require.Equal(t, "an assigned shard is retracted", h.RetractSurplus(shard), false)
	h.SetAssignedShards(attestation.ShardSet{})
	requireDeletion("deleted while it is claimed", true, false)
	require.Equal(t, "a surplus shard is retracted", h.RetractSurplus(shard), true)
	requireDeletion("deleted without other holders", false, false)
	requireDeletion("deleted", true, true)
}

func TestLinkThatNoSettingNamesIsNoOwnCopy(t *testing.T) {
	h := newHarness(t).start()
	object := h.publish(1, 100)[0]
	h.stop()
	path, target := h.formatPath("objects", object), filepath.Join(t.TempDir(), "file")
	require.ErrorIs(t, errors.Join(os.Rename(path, target), os.Symlink(target, path), os.Remove(filepath.Join(h.config.DataDirectory, "holdings.state"))), nil)
	h.start().waitForCoverage(true, object)
	require.Equal(t, "isLinked", h.ShardFlags().Linked.Contains(h.getShard(object)), true)
	require.Equal(t, "isLinked after a restart", h.start().ShardFlags().Linked.Contains(h.getShard(object)), true)
}

func TestEvictionDeletesQuarantinedCopies(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) {
		policy.SurplusDelay, policy.RetractionDelay = 10*time.Millisecond, 10*time.Millisecond
	})
	object := h.start().newObjects(1, 100)[0]
	h.certify(object)
	h.repair(object)
	require.ErrorIs(t, os.WriteFile(h.formatPath("objects", object), make([]byte, 100), 0o644), nil)
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	_, err := os.Stat(h.formatPath("quarantine", object))
	require.ErrorIs(t, err, nil)
	h.SetAssignedShards(attestation.ShardSet{})
	require.WaitUntil(t, waitTimeout, "the quarantined copy is deleted", func() bool {
		h.SetReleasableShards(h.getAllShards(), func(content.ID) bool { return true })
		_, err := os.Stat(h.formatPath("quarantine", object))
		return errors.Is(err, os.ErrNotExist)
	})
}

func TestInterruptedUploadYieldsTheLastByteToAnotherUpload(t *testing.T) {
	h := newHarness(t)
	h.config.QuotaBytes = objectstore.Footprint(resumableSize) + objectstore.Footprint(0)
	h.open() // A running collector would also free the space, at any time.
	h.postPart("resume", h.newObjects(1, resumableSize)[0], 0, 1000)
	require.Equal(t, "availableBytes", h.Usage().AvailableBytes, 0)
	h.upload(h.newObjects(1, 100)...)
}
