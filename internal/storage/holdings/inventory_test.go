package holdings_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOnlyCompleteAssignedShardsAreClaimed(t *testing.T) {
	h := newHarness(t)
	objects := h.newObjects(3, 100)
	h.certify(objects...)
	h.start()
	require.WaitUntil(t, waitTimeout, "every shard was scanned", func() bool {
		return h.Inventory().Epoch == 1 && len(h.IncompleteShards()) > 0 && h.Inventory().Shards.Len()+len(h.IncompleteShards()) == 16
	})
	require.Equal(t, "covered", h.countCovered(objects...), 0)
	require.Equal(t, "fetched", len(h.repair(objects...)), 3)

	// Of the unassigned shards, only those with objects stay claimed.
	h.SetAssignedShards(attestation.ShardSet{})
	require.Equal(t, "covered", h.countCovered(objects...), 3)
	require.Equal(t, "claimed shards", h.Inventory().Shards.Equal(attestation.NewShardSet(h.SurplusShards()...)), true)
}

func TestUnfetchedAdditionsAreNeverCovered(t *testing.T) {
	// A few are listed, more make gaps, and many are tracked by their epochs alone.
	for _, count := range []int{3, 100, 1200, 2500} {
		h := newHarness(t)
		h.useMemoryDisk(objectstoretest.NewDisk())
		old := h.start().publish(150, 10)
		changes := h.Changes()
		absent := h.newObjects(count, 10)
		h.certify(absent...)
		require.WaitUntil(t, waitTimeout, "the additions were seen", func() bool { return len(h.IncompleteShards()) > 0 })
		later := h.newObjects(2, 10)
		h.upload(later...)
		h.certify(later...)
		h.waitForCoverage(true, later...)
		// Fetch all but one object of each shard: the claim must stay true at every step.
		for _, shard := range h.IncompleteShards() {
			missing, err := h.MissingObjects(shard, count)
			require.ErrorIs(t, err, nil)
			require.ErrorIs(t, h.Store(t.Context(), slices.Values(missing[min(1, len(missing)):]), h.openContents), nil)
			unfetched := slices.DeleteFunc(slices.Clone(absent), h.isStored)
			require.Equal(t, "covered absent objects", h.countCovered(unfetched...), 0)
			require.Equal(t, "covered old objects", h.countCovered(old...), len(old))
		}
		h.repair(slices.Concat(absent, later)...)
		require.Equal(t, "retraction", (<-changes).Retraction, false)
	}
}

func TestObjectStoredDuringAScanIsNotRetracted(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.ShardBits = 1 })
	disk := h.useMemoryDisk(objectstoretest.NewDisk())
	h.start().publish(20, 10)
	absent := slices.DeleteFunc(h.newObjects(20, 10), func(object content.Object) bool { return h.getShard(object) == 1 })[:2]
	slices.SortFunc(absent, func(a, b content.Object) int { return slices.Compare(a.ID[:], b.ID[:]) })
	h.certify(absent...)
	require.WaitUntil(t, waitTimeout, "both are listed", func() bool { return len(h.Inventory().Missing) == 2 })
	h.stop()
	// The scan has passed the first object when it reaches the second.
	disk.SetHook(func(_, path string) error {
		if path != h.formatPath("objects", absent[1]) {
			return nil
		}
		return h.Store(t.Context(), slices.Values(absent[:1]), h.openContents)
	})
	changes := h.Changes()
	_, err := h.MissingObjects(0, 10)
	require.ErrorIs(t, err, nil)
	require.Equal(t, "covered", [2]int{h.countCovered(absent[0]), h.countCovered(absent[1])}, [2]int{1, 0})
	require.Equal(t, "retraction", (<-changes).Retraction, false)
}

func TestUnobtainableFilesCostNoOtherClaim(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.ShardBits = 1 })
	h.useMemoryDisk(objectstoretest.NewDisk())
	older := h.start().publish(20, 10)
	unobtainable := slices.DeleteFunc(h.newObjects(4*attestation.MaxMissingCount, 10), func(object content.Object) bool { return h.getShard(object) == 1 })
	h.certify(unobtainable...)
	newer := h.publish(20, 10)
	for range 2 {
		require.Equal(t, "covered stored objects", h.countCovered(slices.Concat(older, newer)...), len(older)+len(newer))
		require.Equal(t, "covered absent objects", h.countCovered(unobtainable...), 0)
		h.open()
	}
}

// The server lacks more new files of its claimed shards than an inventory lists, and completes another shard.
func TestLaggingInventoryHidesARepairedCopy(t *testing.T) {
	h := newHarness(t).start()
	h.publish(100, 100)
	added := h.newObjects(2*attestation.MaxMissingCount, 100)
	h.certify(added...)
	shard := h.getShard(added[0])
	require.WaitUntil(t, waitTimeout, "the shard is repaired", func() bool {
		missing, err := h.MissingObjects(shard, len(added))
		require.ErrorIs(t, errors.Join(err, h.Store(t.Context(), slices.Values(missing), h.openContents)), nil)
		return len(missing) == 0 && h.isStored(added[0])
	})
	h.waitForCoverage(true, added[0])
	require.Equal(t, "covered absent objects", h.countCovered(slices.DeleteFunc(added, h.isStored)...), 0)
}

func TestRetiredObjectStopsBeingMissing(t *testing.T) {
	h := newHarness(t)
	h.useMemoryDisk(objectstoretest.NewDisk())
	h.start().publish(150, 10)
	object := h.newObjects(1, 10)[0]
	h.certify(object)
	require.WaitUntil(t, waitTimeout, "it is listed", func() bool { return len(h.Inventory().Missing) == 1 })
	h.ledger.Retire("test", object.ID.String())
	require.Equal(t, "fetched", len(h.repair()), 0)
	require.Equal(t, "listed", len(h.Inventory().Missing)+len(h.IncompleteShards()), 0)
}

func TestStoreKeepsWhatSucceeded(t *testing.T) {
	h := newHarness(t).start()
	objects, failure := h.newObjects(3, 100), errors.New("no source")
	err := h.Store(t.Context(), slices.Values(objects), func(object content.Object) (io.ReadCloser, error) {
		switch object {
		case objects[0]:
			return nil, failure
		case objects[1]:
			return h.openContents(objects[0])
		}
		return h.openContents(object)
	})
	require.ErrorIs(t, err, failure)
	require.Equal(t, "stored", [3]bool{h.isStored(objects[0]), h.isStored(objects[1]), h.isStored(objects[2])}, [3]bool{false, false, true})
}

func TestRestartClaimsAtOnceWithoutAWalk(t *testing.T) {
	h := newHarness(t)
	disk := h.useMemoryDisk(objectstoretest.NewDisk())
	objects := h.start().publish(50, 100)
	require.WaitUntil(t, waitTimeout, "the usage is saved", func() bool {
		config := h.config
		config.FileSystem = disk.Crash(0, 0)
		service, err := holdings.New(config)
		return err == nil && service.Usage().UsedBytes == h.Usage().UsedBytes
	})
	h.stop()
	var accessCount atomic.Int64
	h.useMemoryDisk(disk.Crash(0, 0)).SetHook(func(operation, path string) error {
		// Only the 256 directories' own times may be read.
		if strings.Contains(path, "objects") && (operation != "Stat" || len(filepath.Base(path)) != 2) {
			accessCount.Add(1)
		}
		return nil
	})
	h.open()
	require.Equal(t, "covered", h.countCovered(objects...), len(objects))
	require.Equal(t, "accesses to objects", accessCount.Load(), 0)
}

func TestLostOrDamagedStateIsRebuiltWithoutFetching(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(10, 100)
	expectedBytes := 11 * objectstore.Footprint(100) // The objects and their pin.
	statePath := filepath.Join(h.config.DataDirectory, "holdings.state")
	for _, damage := range []func() error{func() error { return os.Truncate(statePath, 60) }, func() error { return os.Remove(statePath) }} {
		h.stop()
		require.ErrorIs(t, damage(), nil)
		require.Equal(t, "fetched", len(h.start().repair(objects...)), 0)
		require.WaitUntil(t, waitTimeout, "the usage is recounted", func() bool { return h.Usage().UsedBytes == expectedBytes })
	}
}

func TestDirectoryOfAnotherArchiveIsRefused(t *testing.T) {
	h := newHarness(t).start()
	h.publish(1, 100)
	h.stop()
	h.config.ArchiveID[0]++
	if _, err := holdings.New(h.config); err == nil || !strings.Contains(err.Error(), "belongs to archive") {
		t.Errorf("err=%v, expected it to name the archive", err)
	}
}

func TestEmptyLedgerDeletesNothingAndCapsTheEpoch(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(10, 100)
	for range 3 {
		h.ledger.Advance() // The pin expires.
	}
	require.WaitUntil(t, waitTimeout, "the pin is gone", func() bool {
		names, _ := os.ReadDir(filepath.Join(h.config.DataDirectory, "pins"))
		return len(names) == 0
	})
	h.stop()
	require.ErrorIs(t, os.Remove(filepath.Join(h.config.DataDirectory, "holdings.state")), nil)
	h.config.Ledger = ledgertest.Open(t, h.archive)
	require.ErrorIs(t, h.start().Scrub(t.Context()), nil)
	require.Equal(t, "epoch", h.Inventory().Epoch, 0)
	h.config.Ledger = h.ledger
	require.Equal(t, "fetched", len(h.start().repair(objects...)), 0)

	h.config.Ledger = ledgertest.Open(t, h.archive)
	require.Equal(t, "epoch with a newer saved state", h.start().Inventory().Epoch, 0)
}
