package backend_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// volumeDisk is a disk whose volume can be synced.
type volumeDisk struct {
	*objectstoretest.Disk
	syncVolume func() error
	openCount  atomic.Int64
}

type volumeFile struct {
	backend.File
	disk *volumeDisk
}

func (d *volumeDisk) OpenVolume(string) (backend.File, error) {
	d.openCount.Add(1)
	return volumeFile{disk: d}, nil
}

func (f volumeFile) Sync() error { return f.disk.syncVolume() }

func (f volumeFile) Close() error {
	f.disk.openCount.Add(-1)
	return nil
}

// writeFiles returns a writer with fileCount unsynced files.
func writeFiles(t *testing.T, disk backend.Backend, prefix, fileCount int) backend.Writer {
	writer := disk.NewWriter()
	for index := range fileCount {
		if err := writeFile(writer, writer.Create, fmt.Sprint(prefix, "-", index), "text"); err != nil {
			t.Error(err)
		}
	}
	return writer
}

func TestConcurrentWritersMakeABoundedNumberOfBlockingCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, maxCallCount = 200, 24
		memory := objectstoretest.NewDisk()
		var mutex sync.Mutex
		runningCount, peakCount := 0, 0
		addCalls := func(count int) {
			mutex.Lock()
			defer mutex.Unlock()
			runningCount += count
			peakCount = max(peakCount, runningCount)
		}
		memory.SetHook(func(operation, _ string) error {
			if operation != "Close" {
				addCalls(1)
				time.Sleep(time.Millisecond)
				addCalls(-1)
			}
			return nil
		})
		disk := backend.NewDirectory(memory, objectstoretest.Directory)
		var writers sync.WaitGroup
		for index := range writerCount {
			writers.Go(func() {
				writer, name := writeFiles(t, disk, index, 5), fmt.Sprint(index)
				defer writer.Close()
				if err := errors.Join(writer.Sync(nil), disk.Rename(name+"-0", name), writer.Sync([]string{name})); err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		if peakCount > maxCallCount {
			t.Errorf("peakCount=%d calls ran at once, expected at most %d", peakCount, maxCallCount)
		}
	})
}

func TestConcurrentWritersShareASyncThatStartsAfterTheirWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, syncDuration = 100, time.Second
		var syncCount, fileSyncCount atomic.Int64
		memory := &volumeDisk{Disk: objectstoretest.NewDisk(), syncVolume: func() error {
			syncCount.Add(1)
			time.Sleep(syncDuration)
			return nil
		}}
		memory.SetHook(func(operation, _ string) error {
			if operation == "Sync" {
				fileSyncCount.Add(1)
				time.Sleep(syncDuration)
			}
			return nil
		})
		disk := backend.NewDirectory(memory, objectstoretest.Directory)
		var writers sync.WaitGroup
		for index := range writerCount {
			writers.Go(func() {
				writer, startTime := writeFiles(t, disk, index, 20), time.Now()
				defer writer.Close()
				if err := writer.Sync(nil); err != nil || time.Since(startTime) < syncDuration {
					t.Errorf("err=%v after %v, expected a whole sync of %v", err, time.Since(startTime), syncDuration)
				}
			})
			time.Sleep(time.Millisecond)
		}
		writers.Wait()
		if syncCount.Load() != 2 || fileSyncCount.Load() != 20 || memory.openCount.Load() != 0 {
			t.Errorf("syncCount=%d fileSyncCount=%d openCount=%d, expected 2, 20 and 0", syncCount.Load(), fileSyncCount.Load(), memory.openCount.Load())
		}
	})
}

func TestFailedSyncOfTheVolumeFailsEveryEarlierWriter(t *testing.T) {
	const fileCount = 100
	var hasReported atomic.Bool
	disk := backend.NewDirectory(&volumeDisk{Disk: objectstoretest.NewDisk(), syncVolume: func() error {
		if !hasReported.Swap(true) { // A descriptor reports each failure once.
			return syscall.EIO
		}
		return nil
	}}, objectstoretest.Directory)
	first, second := writeFiles(t, disk, 1, fileCount), writeFiles(t, disk, 2, fileCount)
	defer first.Close()
	defer second.Close()
	require.ErrorIs(t, first.Sync(nil), syscall.EIO)
	later := writeFiles(t, disk, 3, fileCount)
	defer later.Close()
	require.NoError(t, later.Sync(nil))
	require.ErrorIs(t, second.Sync(nil), syscall.EIO)
}
