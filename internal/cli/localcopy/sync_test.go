package localcopy

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// fakeVolume counts writes. Only those before the start of a sync become durable.
type fakeVolume struct {
	io.Closer
	syncDuration                        time.Duration
	syncErr                             error
	writeCount, durableCount, syncCount atomic.Int64
}

func (v *fakeVolume) containsFile(fs.FileInfo) bool         { return true }
func (v *fakeVolume) checkWriteback(*os.Root, string) error { return nil }

func (v *fakeVolume) syncAll() error {
	v.syncCount.Add(1)
	writeCount := v.writeCount.Load()
	time.Sleep(v.syncDuration)
	if v.syncErr == nil {
		v.durableCount.Store(writeCount)
	}
	return v.syncErr
}

func TestEachFileIsSyncedByItselfOrByALaterSyncOfItsVolume(t *testing.T) {
	const fileCount = 1000
	for name, test := range map[string]struct {
		volume                     *fakeVolume
		fileInterval               time.Duration
		minSyncCount, maxSyncCount int64
	}{
		"frequent files": {&fakeVolume{syncDuration: 50 * time.Millisecond}, 300 * time.Microsecond, 2, 8},
		"rare files":     {&fakeVolume{}, 5 * time.Millisecond, 0, 0},
		"failed sync":    {&fakeVolume{syncDuration: 50 * time.Millisecond, syncErr: syscall.EIO}, 300 * time.Microsecond, 1, 1},
		"slow sync":      {&fakeVolume{syncDuration: 2 * time.Second}, 300 * time.Microsecond, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				written, committedCount := make(chan int64, fileCount), 0
				var committer sync.WaitGroup
				committer.Go(func() {
					syncInBatches(test.volume, written, func(batch []int64, isSynced bool, err error) {
						committedCount += len(batch)
						if number := batch[len(batch)-1]; isSynced && test.volume.durableCount.Load() < number || !errors.Is(err, test.volume.syncErr) {
							t.Errorf("write number=%d is not durable: isSynced=%v err=%v", number, isSynced, err)
						}
					})
				})
				for range fileCount {
					written <- test.volume.writeCount.Add(1)
					time.Sleep(test.fileInterval)
				}
				close(written)
				if committer.Wait(); committedCount != fileCount {
					t.Errorf("committedCount=%d, expected %d", committedCount, fileCount)
				}
				if actual := test.volume.syncCount.Load(); actual < test.minSyncCount || actual > test.maxSyncCount {
					t.Errorf("syncCount=%d, expected %d to %d", actual, test.minSyncCount, test.maxSyncCount)
				}
			})
		})
	}
}
