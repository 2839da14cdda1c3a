package holdings_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// A full server is assigned no shard that it has retracted. The losses exceed what an inventory lists.
func TestUnassignedShardIsClaimedAgainOnceItsLostFilesReturn(t *testing.T) {
	for name, restarts := range map[string]bool{"scrub": false, "restart": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t).start()
			objects := h.publish(2*attestation.MaxMissingCount, 100)
			h.SetAssignedShards(attestation.ShardSet{})
			directory, moved := filepath.Join(h.config.DataDirectory, "objects"), filepath.Join(t.TempDir(), "objects")
			require.ErrorIs(t, errors.Join(os.Rename(directory, moved), h.Scrub(t.Context())), nil)
			unclaimed := slices.Collect(h.getAllShards().Subtract(h.Inventory().Shards).All())
			released := unclaimed[0]
			h.SetReleasableShards(attestation.NewShardSet(released), func(content.ID) bool { return false })
			if restarts {
				h.stop()
			}
			require.ErrorIs(t, os.Rename(moved, directory), nil)
			if restarts {
				h.startUnassigned()
			} else {
				require.ErrorIs(t, h.Scrub(t.Context()), nil)
			}
			h.waitForCoverage(true, slices.DeleteFunc(objects, func(object content.Object) bool { return h.getShard(object) == released })...)
			require.Equal(t, "the released shard is claimed", h.Inventory().Shards.Contains(released), false)
		})
	}
}

// returnAfterGrowth removes more stored objects of unassigned shards than an inventory lists, certifies addedCount others, and restores the former.
func (h *harness) returnAfterGrowth(addedCount int) []content.Object {
	objects := h.publish(2*attestation.MaxMissingCount, 100)
	h.SetAssignedShards(attestation.ShardSet{})
	directory, moved := filepath.Join(h.config.DataDirectory, "objects"), filepath.Join(h.t.TempDir(), "objects")
	require.ErrorIs(h.t, errors.Join(os.Rename(directory, moved), h.Scrub(h.t.Context())), nil)
	claimed := h.Inventory().Shards
	h.certify(slices.DeleteFunc(h.newObjects(addedCount, 100), func(object content.Object) bool { return claimed.Contains(h.getShard(object)) })...)
	require.WaitUntil(h.t, waitTimeout, "the inventory has passed the new files", func() bool { return h.Inventory().Epoch == h.ledger.Current().Header.Epoch })
	require.ErrorIs(h.t, errors.Join(os.Rename(moved, directory), h.Scrub(h.t.Context())), nil)
	return objects
}

func TestReturnedShardIsClaimedAlthoughItHasGainedFiles(t *testing.T) {
	h := newHarness(t).start()
	h.waitForCoverage(true, h.returnAfterGrowth(48)...)
}

// The shards gain more files than an inventory can list while their stored files are absent.
func TestReturnedShardsWithManyNewFilesStayUnclaimed(t *testing.T) {
	h := newHarness(t).start()
	h.waitForCoverage(true, h.returnAfterGrowth(4*attestation.MaxMissingCount)...)
}

// flakyFileSystem fails the first Open of the state file.
type flakyFileSystem struct {
	backend.FileSystem
	hasFailed atomic.Bool
}

func (f *flakyFileSystem) Open(path string) (backend.File, error) {
	if filepath.Base(path) == "holdings.state" && !f.hasFailed.Swap(true) {
		return nil, syscall.EIO
	}
	return f.FileSystem.Open(path)
}

func TestOneFailedReadLosesNoState(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(5, 100)
	require.ErrorIs(t, h.SetDraining(true), nil)
	h.config.FileSystem = &flakyFileSystem{FileSystem: backend.OS}
	h.open()
	require.Equal(t, "isDraining", h.IsDraining(), true)
	require.Equal(t, "coveredCount", h.countCovered(objects...), len(objects))
}
