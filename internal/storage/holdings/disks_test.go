package holdings_test

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// faultyDisks fails or blocks the reads, writes and lookups below one directory.
type faultyDisks struct {
	backend.FileSystem
	// hook takes the name of an operation. It is nil while every disk works.
	hook      atomic.Pointer[func(operation string) error]
	directory string
	// sizes has the bytes of each volume that is not unlimited.
	sizes map[string]int64
}

type faultyFile struct {
	backend.File
	check func(operation string) error
}

func (f *faultyDisks) setHook(hook func(operation string) error) { f.hook.Store(&hook) }

func (f *faultyDisks) check(operation, path string) error {
	if hook := f.hook.Load(); hook != nil && strings.HasPrefix(path, f.directory) {
		return (*hook)(operation)
	}
	return nil
}

func (f *faultyDisks) open(operation, path string, open func(string) (backend.File, error)) (backend.File, error) {
	if err := f.check(operation, path); err != nil {
		return nil, err
	}
	file, err := open(path)
	return faultyFile{file, func(operation string) error { return f.check(operation, path) }}, err
}

func (f *faultyDisks) Open(path string) (backend.File, error) {
	return f.open("Open", path, f.FileSystem.Open)
}
func (f *faultyDisks) Create(path string) (backend.File, error) {
	return f.open("Create", path, f.FileSystem.Create)
}

func (f *faultyDisks) OpenVolume(string) (backend.File, error)           { return nil, errors.ErrUnsupported }
func (f *faultyDisks) Sync(paths []string) error                         { return f.check("Sync", strings.Join(paths, " ")) }
func (f *faultyDisks) CountInodes(string) (freeCount, totalCount uint64) { return 0, 0 }

func (f *faultyDisks) DiskSpace(path string) (availableBytes, totalBytes int64, _ error) {
	availableBytes, totalBytes = f.sizes[path], f.sizes[path]
	if totalBytes == 0 {
		return 1 << 40, 1 << 40, nil
	}
	for _, name := range listStored(path) {
		if info, err := os.Stat(name); err == nil {
			availableBytes -= objectstore.Footprint(info.Size())
		}
	}
	return availableBytes, totalBytes, nil
}

func (f faultyFile) Sync() error { return f.check("Sync") }

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.check("ReadAt"); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func listStored(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "objects", "*", "*")) // The pattern is valid.
	return paths
}

// diskHarness is a server with two further disks, of which faults affects the first.
type diskHarness struct {
	*harness
	faults      *faultyDisks
	directories []string
}

// newDiskHarness has one shard for each prefix. It has prepared the disks, and has not added them.
func newDiskHarness(t *testing.T, sizes ...int64) *diskHarness {
	t.Parallel()
	h := &diskHarness{harness: newHarness(t, func(policy *membership.Policy) { policy.ShardBits = 8 })}
	h.directories = []string{filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")}
	h.faults = &faultyDisks{FileSystem: backend.OS, directory: h.directories[0], sizes: map[string]int64{}}
	for index, size := range sizes {
		h.faults.sizes[append(h.directories, h.config.DataDirectory)[index]] = size
	}
	h.config.FileSystem = h.faults
	h.start()
	for _, directory := range h.directories {
		require.ErrorIs(t, h.Disks().Prepare(directory, false), nil)
	}
	return h
}

func (h *diskHarness) setLayout(draining ...string) *diskHarness {
	h.config.Disks = objectstore.DiskLayout{Directories: h.directories, Draining: draining}
	h.Disks().SetLayout(h.config.Disks)
	for index := range h.directories {
		require.WaitUntil(h.t, waitTimeout, "the disk is attached", func() bool { return h.Disks().List()[1+index].State != objectstore.DiskOffline })
	}
	return h
}

func (h *diskHarness) waitForState(expected objectstore.DiskState) {
	h.t.Helper()
	require.WaitUntil(h.t, waitTimeout, "the first disk is "+string(expected), func() bool { return h.Disks().List()[1].State == expected })
}

// publishOnAllDisks returns the objects of the first disk, and the others.
func (h *diskHarness) publishOnAllDisks() (first, others []content.Object) {
	for _, object := range append(h.publish(60, 100), h.publish(30, largeSize)...) {
		if _, err := os.Stat(objectstore.FormatObjectPath(h.directories[0], object.ID)); err == nil {
			first = append(first, object)
		} else {
			others = append(others, object)
		}
	}
	if len(first) == 0 || len(others) == 0 {
		h.t.Fatalf("the first disk has %d objects and the others %d, expected some on both", len(first), len(others))
	}
	return first, others
}

// waitForSingleCopies waits until each of objects is on one disk, and each prefix too.
func (h *diskHarness) waitForSingleCopies(objects ...content.Object) {
	h.t.Helper()
	require.WaitUntil(h.t, waitTimeout, "each prefix is on one disk", func() bool {
		diskByPrefix, copyCount := map[string]string{}, 0
		for _, directory := range append(h.directories, h.config.DataDirectory) {
			for _, path := range listStored(directory) {
				prefix := filepath.Base(path)[:2]
				if diskByPrefix[prefix] = cmp.Or(diskByPrefix[prefix], directory); diskByPrefix[prefix] != directory {
					return false
				}
				copyCount++
			}
		}
		return copyCount == len(objects)
	})
}

// auditContinuously proves objects until the test ends. It fails for a wrong proof, and for a
// refusal that the inventory contradicts. If mustProve, it fails for any refusal.
func (h *diskHarness) auditContinuously(objects []content.Object, mustProve bool) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for index := 0; !isStopped.Load(); index++ {
			object := objects[index%len(objects)]
			proof, err := h.ProveChunk(object, 0)
			if err == nil && !bytes.HasPrefix(h.contents[object.ID], proof.Chunk) {
				h.t.Errorf("the proof of %s has other bytes", object.ID)
			} else if (mustProve && err != nil) || (errors.Is(err, holdings.ErrNotHeld) && h.countCovered(object) > 0) {
				h.t.Errorf("object %s is claimed, and err=%v", object.ID, err)
			}
		}
	})
	stop = func() { isStopped.Store(true); group.Wait() }
	h.t.Cleanup(stop)
	return stop
}

func TestFailedDiskRetractsOnlyItsOwnObjectsUntilItReturns(t *testing.T) {
	for name, fail := range map[string]func(h *diskHarness) (restore func() error){
		"unmounted": func(h *diskHarness) func() error {
			directory := h.directories[0]
			require.ErrorIs(h.t, errors.Join(os.Rename(directory, directory+".unmounted"), os.Mkdir(directory, 0o755)), nil)
			return func() error { return errors.Join(os.Remove(directory), os.Rename(directory+".unmounted", directory)) } // Remove needs an empty mount point.
		},
		"I/O errors": func(h *diskHarness) func() error {
			h.faults.setHook(func(operation string) error {
				return map[string]error{"ReadAt": syscall.EIO, "Sync": syscall.EIO}[operation]
			})
			return func() error { h.faults.hook.Store(nil); return nil }
		},
		"hang": func(h *diskHarness) func() error {
			resumed := make(chan struct{})
			h.faults.setHook(func(string) error { <-resumed; return nil })
			return func() error { close(resumed); return nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newDiskHarness(t).setLayout()
			lost, others := h.publishOnAllDisks()
			stopLost, stopOthers := h.auditContinuously(lost, false), h.auditContinuously(others, true)
			restore := fail(h)
			h.waitForState(objectstore.DiskOffline)
			h.waitForCoverage(false, lost...)
			stopLost()
			stopOthers()
			require.Equal(t, "covered objects of other disks", h.countCovered(others...), len(others))
			require.Equal(t, "full", h.IsFull(), false)
			added := h.publish(30, 100)
			require.ErrorIs(t, h.Store(t.Context(), slices.Values(lost[:1]), h.openContents), nil)

			require.ErrorIs(t, restore(), nil)
			h.waitForCoverage(true, lost...)
			all := slices.Concat(lost, others, added)
			h.waitForSingleCopies(all...)
			require.ErrorIs(t, h.Scrub(t.Context()), nil)
			require.Equal(t, "covered objects", h.countCovered(all...), len(all))
		})
	}
}

func TestDiskThatIsMissingAtAStartIsRetractedWithoutARead(t *testing.T) {
	h := newDiskHarness(t).setLayout()
	lost, others := h.publishOnAllDisks()
	expected := h.Usage().UsedBytes
	require.Equal(t, "usedBytes after a restart", h.start().Usage().UsedBytes, expected)
	h.stop()
	require.ErrorIs(t, os.RemoveAll(h.directories[0]), nil)
	h.start().waitForCoverage(false, lost...)
	require.Equal(t, "covered objects of other disks", h.countCovered(others...), len(others))
	require.Equal(t, "fetched objects", len(h.repair(lost...)), len(lost))
}

func TestDiskThatReturnsLosesItsPurgedAndDamagedObjects(t *testing.T) {
	h := newDiskHarness(t).setLayout()
	lost, _ := h.publishOnAllDisks()
	purged, damaged := lost[0], lost[1]
	h.faults.setHook(func(string) error { return syscall.EIO })
	h.waitForCoverage(false, lost...)
	require.ErrorIs(t, os.WriteFile(objectstore.FormatObjectPath(h.directories[0], damaged.ID), make([]byte, damaged.Size), 0o644), nil)
	h.expirePins()
	record, _, _ := h.ledger.LookupID(purged.ID)
	h.purge(purged, record.AddedEpoch)
	time.Sleep(4 * h.config.Policy.AttestationInterval) // The collector finishes that purge without the disk.
	h.faults.hook.Store(nil)
	h.waitForCoverage(true, lost[2:]...)
	require.WaitUntil(t, waitTimeout, "the purged object is deleted", func() bool { return !h.isStored(purged) })
	_, err := h.ProveChunk(damaged, 0)
	require.ErrorIs(t, err, holdings.ErrNotHeld)
	require.Equal(t, "covered damaged objects", h.countCovered(damaged), 0)
}

func TestUploadGetsNoReceiptIfItsDiskFailsMeanwhile(t *testing.T) {
	for _, operation := range []string{"Create", "Sync"} {
		t.Run(operation, func(t *testing.T) {
			h := newDiskHarness(t).setLayout()
			stored, _ := h.publishOnAllDisks()
			h.faults.setHook(func(actual string) error { return map[string]error{operation: syscall.EIO}[actual] })
			objects := h.newObjects(60, 100)
			if response, result := h.post(h.encodeFullUpload(objects...)); result.Receipt != nil || response.Code != http.StatusServiceUnavailable {
				t.Fatalf("status=%d hasReceipt=%t, expected status=503 and no receipt", response.Code, result.Receipt != nil)
			}
			h.waitForState(objectstore.DiskReadOnly)
			h.upload(objects...)
			require.Equal(t, "covered objects of the read-only disk", h.countCovered(stored...), len(stored))
			h.faults.hook.Store(nil)
			h.waitForState(objectstore.DiskOnline)
		})
	}
}

func TestUploadGetsNoReceiptForObjectsThatWereLostAfterTheirCommit(t *testing.T) {
	h := newDiskHarness(t).setLayout()
	objects := h.newObjects(60, 100)
	upload := h.BeginUpload(h.newOffer(objects...))
	defer upload.Close(false)
	for _, object := range objects {
		require.ErrorIs(t, upload.Receive(object, 0, bytes.NewReader(h.contents[object.ID])), nil)
	}
	require.ErrorIs(t, upload.Commit(), nil)
	h.faults.setHook(func(string) error { return syscall.EIO })
	h.waitForState(objectstore.DiskOffline)
	require.ErrorIs(t, upload.Commit(), backend.ErrUnmounted)
}

func TestEveryObjectIsProvenWhileDisksAreAddedAndDrained(t *testing.T) {
	h := newDiskHarness(t)
	objects := append(h.publish(100, 100), h.publish(20, largeSize)...)
	uncertified := h.newObjects(20, 100)
	h.upload(uncertified...)
	for range 4 {
		h.auditContinuously(objects, true)
	}
	h.setLayout()
	require.WaitUntil(t, waitTimeout, "the new disks have objects", func() bool { return len(listStored(h.directories[0])) > 0 && len(listStored(h.directories[1])) > 0 })
	h.setLayout(h.directories[0], h.config.DataDirectory)
	require.WaitUntil(t, waitTimeout, "both disks are drained", func() bool {
		disks := h.Disks().List()
		return disks[0].State == objectstore.DiskDrained && disks[1].State == objectstore.DiskDrained
	})
	require.Equal(t, "objects on the remaining disk", len(listStored(h.directories[1])), len(objects)+len(uncertified))
	require.Equal(t, "usedBytes of the drained disk", h.Disks().List()[1].UsedBytes, 0)
	h.Disks().SetLayout(objectstore.DiskLayout{Directories: h.directories[1:]})
	require.Equal(t, "covered objects", h.countCovered(objects...), len(objects))
}

func TestDrainKeepsWhatFitsNowhereAndCopiesNoDamage(t *testing.T) {
	h := newDiskHarness(t, 0, 1<<20, 1<<20).setLayout()
	objects := h.publish(20, largeSize)
	h.setLayout(h.directories[0])
	require.WaitUntil(t, waitTimeout, "the drain has stopped", func() bool { return strings.Contains(h.Disks().List()[1].Error, objectstore.ErrFull.Error()) })
	require.Equal(t, "state", h.Disks().List()[1].State, objectstore.DiskDraining)
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	require.Equal(t, "covered objects", h.countCovered(objects...), len(objects))

	h.stop()
	require.ErrorIs(t, os.WriteFile(listStored(h.directories[0])[0], make([]byte, largeSize), 0o644), nil)
	clear(h.faults.sizes)
	h.start()
	h.waitForState(objectstore.DiskDrained)
	require.Equal(t, "damagedCount", h.Disks().List()[1].DamagedCount, 1)
	require.Equal(t, "covered objects", h.countCovered(objects...), len(objects)-1)
}

func TestServerDrainWaitsForAnOfflineDisk(t *testing.T) {
	h := newDiskHarness(t).setLayout()
	h.publishOnAllDisks()
	require.NoError(t, h.SetDraining(true))
	isSafeToStop := func() bool {
		status, err := h.MeasureDrain(t.Context(), func(content.ID, uint64) bool { return true })
		require.NoError(t, err)
		return status.IsSafeToStop()
	}
	require.Equal(t, "isSafeToStop with every disk", isSafeToStop(), true)
	h.faults.setHook(func(string) error { return syscall.EIO })
	h.waitForState(objectstore.DiskOffline)
	require.Equal(t, "isSafeToStop without a disk", isSafeToStop(), false)
}

func TestObjectThatFitsOnNoSingleDiskBlocksNoOther(t *testing.T) {
	h := newDiskHarness(t, 1<<20, 1<<20, 1<<20).setLayout()
	large, small := h.newObjects(1, 1500<<10), h.newObjects(10, largeSize)
	h.certify(append(large, small...)...)
	require.Equal(t, "fetched objects", len(h.repair(small...)), len(small))
	require.WaitUntil(t, waitTimeout, "the shard is oversized", func() bool { return h.ShardFlags().Oversized.Contains(h.getShard(large[0])) })
}

func TestOnlyAnEmptyOrOwnDirectoryBecomesADisk(t *testing.T) {
	h, other := newDiskHarness(t), newHarness(t).start()
	require.ErrorIs(t, h.Disks().Prepare(h.directories[0], false), nil)
	require.ErrorIs(t, h.Disks().Prepare(filepath.Join(t.TempDir(), "unmounted", "disk"), false), os.ErrNotExist)
	require.ErrorIs(t, other.Disks().Prepare(h.directories[0], false), backend.ErrForeign)
	// A server marks its data directory before it starts the service. Here only the state file tells it from a disk.
	require.WaitUntil(t, waitTimeout, "the state is saved", func() bool {
		_, err := os.Stat(filepath.Join(h.config.DataDirectory, "holdings.state"))
		return err == nil
	})
	if err := other.Disks().Prepare(h.config.DataDirectory, true); err == nil {
		t.Error("the data directory of another server became a disk")
	}
	h.setLayout()
	require.ErrorIs(t, other.Disks().Prepare(h.directories[0], true), nil)
	h.waitForState(objectstore.DiskOffline)
}

func TestKnownIssueOfflineDiskKeepsUncertifiedUploads(t *testing.T) {
	h := newDiskHarness(t).setLayout()
	h.upload(h.newObjects(60, 100)...)
	h.faults.setHook(func(string) error { return syscall.EIO })
	h.waitForState(objectstore.DiskOffline)
	h.expirePins()
	h.faults.hook.Store(nil)
	h.waitForState(objectstore.DiskOnline)
	h.expirePins()
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	orphanCount := len(listStored(h.directories[0]))
	knownissue.ExpectFailure(t, orphanCount == 0, "orphanCount=%d objects outlast their pin", orphanCount)
}

// The servers stand for two machines with the package's default data directory.
func TestDiskOfAServerWithTheSameDataDirectoryIsRefused(t *testing.T) {
	h := newDiskHarness(t)
	h.stop()
	require.ErrorIs(t, errors.Join(os.RemoveAll(h.config.DataDirectory), os.Mkdir(h.config.DataDirectory, 0o700)), nil)
	h.config.Server = h.archive.AdminKey.Public()
	require.ErrorIs(t, h.start().Disks().Prepare(h.directories[0], false), backend.ErrForeign)
	require.ErrorIs(t, h.Disks().Prepare(h.directories[0], true), nil)
}
