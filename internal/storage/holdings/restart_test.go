package holdings_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const partSize = 1_000_001

// keepOrphansForTenHours adjusts the policy of newHarness.
func keepOrphansForTenHours(policy *membership.Policy) { policy.EpochInterval = time.Hour }

// stopWithPart returns a stopped service that has received partSize bytes of object, in the file at path.
func stopWithPart(t *testing.T) (h *harness, object content.Object, path string) {
	h = newHarness(t, keepOrphansForTenHours).start()
	object = h.newObjects(1, resumableSize)[0]
	h.postPart("resume", object, 0, partSize)
	h.stop()
	paths := h.listTemporaryFiles()
	require.Equal(t, "temporaryFileCount", len(paths), 2)
	return h, object, strings.TrimSuffix(paths[0], ".part")
}

func (h *harness) listTemporaryFiles() []string {
	paths, err := filepath.Glob(filepath.Join(h.config.DataDirectory, "temporary", "*"))
	require.ErrorIs(h.t, err, nil)
	return paths
}

func (h *harness) getResumeOffset(object content.Object) int64 {
	_, result := h.postPart("resume", object, 0, 0)
	return result.Offsets[0]
}

func setFileAge(t *testing.T, path string, age time.Duration) {
	require.ErrorIs(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)), nil)
}

func TestPartialUploadIsResumedAfterARestart(t *testing.T) {
	h, object, _ := stopWithPart(t)
	require.Equal(t, "offset", h.start().getResumeOffset(object), partSize)
	h.postPart("resume", object, partSize, 2*partSize)
	offset := h.getResumeOffset(object)
	require.Equal(t, "hasAdvanced", offset > partSize, true)
	require.Equal(t, "offset after a second restart", h.start().getResumeOffset(object), offset)
	_, result := h.postPart("resume", object, offset, object.Size)
	require.Equal(t, "hasReceipt", result.Receipt != nil, true)
	stored, err := os.ReadFile(h.formatPath("objects", object))
	require.ErrorIs(t, err, nil)
	require.Equal(t, "stored object", content.DescribeBytes(stored), object)
	h.stop()
	require.Equal(t, "temporaryFileCount", len(h.listTemporaryFiles()), 0)
}

// smallVolume has capacityBytes for the temporary files, and no reserve.
type smallVolume struct {
	backend.FileSystem
	capacityBytes int64
}

func (v smallVolume) DiskSpace(directory string) (availableBytes, totalBytes int64, err error) {
	paths, err := filepath.Glob(filepath.Join(directory, "temporary", "*"))
	availableBytes = v.capacityBytes
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			availableBytes -= info.Size()
		}
	}
	return availableBytes, 0, err
}

// The volume has space for the rest of the object, and not for all of it beside the part.
func TestRestartKeepsAPartOnASmallVolume(t *testing.T) {
	h, object, path := stopWithPart(t)
	part, err := os.Open(path) // While it is open, no other file gets its inode.
	require.ErrorIs(t, err, nil)
	defer func() { _ = part.Close() }()
	h.config.FileSystem = smallVolume{backend.OS, objectstore.Footprint(object.Size) + partSize/2}
	for range 2 {
		require.Equal(t, "offset", h.start().getResumeOffset(object), partSize)
	}
	h.waitForCollection()
	_, result := h.postPart("resume", object, partSize, object.Size)
	require.Equal(t, "hasReceipt", result.Receipt != nil, true)
	partInfo, err := part.Stat()
	require.ErrorIs(t, err, nil)
	objectInfo, err := os.Stat(h.formatPath("objects", object))
	require.ErrorIs(t, err, nil)
	require.Equal(t, "isSameFile", os.SameFile(partInfo, objectInfo), true)
}

func TestRestartDeletesAPartThatExceedsItsObjectOrVolume(t *testing.T) {
	for _, hasGrown := range []bool{false, true} {
		h, object, path := stopWithPart(t)
		if hasGrown {
			require.ErrorIs(t, os.Truncate(path, object.Size+1), nil)
		} else {
			h.config.FileSystem = smallVolume{backend.OS, object.Size - partSize/2}
		}
		require.Equal(t, "offset", h.start().getResumeOffset(object), 0)
		h.stop()
		require.Equal(t, "temporaryFileCount", len(h.listTemporaryFiles()), 0)
	}
}

// A part is not synced, so a power loss can change it. The publisher is not at fault, and starts again.
func TestDamagedPartGetsNoReceipt(t *testing.T) {
	h, object, path := stopWithPart(t)
	require.ErrorIs(t, os.WriteFile(path, make([]byte, partSize), 0o644), nil)
	status, _ := h.start().postPart("resume", object, partSize, object.Size)
	require.Equal(t, "status", status, http.StatusConflict)
	require.Equal(t, "offset", h.getResumeOffset(object), 0)
	h.upload(object)
}

func TestRestartDeletesAPartThatIsOldOrDoesNotFit(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		h, object, path := stopWithPart(t)
		if isOld {
			setFileAge(t, path, 11*time.Hour)
		} else {
			h.config.QuotaBytes = object.Size / 2
		}
		require.Equal(t, "offset", h.start().getResumeOffset(object), 0)
		h.stop()
		require.Equal(t, "temporaryFileCount", len(h.listTemporaryFiles()), 0)
	}
}

func TestRestartDoesNotExtendTheRetentionOfOrphans(t *testing.T) {
	h := newHarness(t, keepOrphansForTenHours)
	h.open()
	objects := h.newObjects(3, 100)
	h.upload(objects[0], objects[1]) // It began long ago, and stored its last object just now.
	h.upload(objects[2])
	for _, path := range append(h.listPins(), h.formatPath("objects", objects[0]), h.formatPath("objects", objects[2])) {
		setFileAge(t, path, 11*time.Hour)
	}
	for range h.config.Policy.ValidEpochCount {
		h.ledger.Advance()
	}
	h.start()
	require.WaitUntil(t, waitTimeout, "the old orphan is deleted", func() bool { return !h.isStored(objects[2]) })
	h.stop()
	require.Equal(t, "absentCount of the recent upload", len(h.listAbsent(objects[:2])), 0)
}

func TestRestartDoesNotExtendTheLifetimeOfSurplusCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const surplusDelay = 20 * time.Millisecond
		h, shards := startWithTwoShards(t, 20, 0, surplusDelay)
		h.config.Policy.RetractionDelay = 0
		restartAndEvict := func(isStillSafe bool) {
			h.open()
			h.SetReleasableShards(attestation.NewShardSet(0), func(content.ID) bool { return isStillSafe })
			require.ErrorIs(t, h.EvictOnce(t.Context()), nil)
		}
		restartAndEvict(false)
		time.Sleep(49 * surplusDelay)
		restartAndEvict(true)
		require.Equal(t, "deletedCount", len(h.listAbsent(shards[0])), len(shards[0]))
	})
}
