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
	isOtherDevice                       bool
	writeCount, durableCount, syncCount atomic.Int64
}

func (v *fakeVolume) containsFile(fs.FileInfo) bool { return !v.isOtherDevice }
func (v *fakeVolume) checkWriteback(*os.File) error { return nil }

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
		"slow sync":      {&fakeVolume{syncDuration: 2 * maxVolumeSyncDuration}, 300 * time.Microsecond, 1, 1},
		"other device":   {&fakeVolume{isOtherDevice: true}, 300 * time.Microsecond, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				batcher := newSyncBatcher(test.volume)
				var workers sync.WaitGroup
				for range fileCount {
					workers.Go(func() {
						number := test.volume.writeCount.Add(1)
						err := batcher.syncFile(nil, nil) // The fsync of a nil file returns os.ErrInvalid.
						if !errors.Is(err, os.ErrInvalid) && test.volume.durableCount.Load() < number {
							t.Errorf("write number=%d is not durable: err=%v", number, err)
						}
					})
					time.Sleep(test.fileInterval)
				}
				workers.Wait()
				if actual := test.volume.syncCount.Load(); actual < test.minSyncCount || actual > test.maxSyncCount {
					t.Errorf("syncCount=%d, expected %d to %d", actual, test.minSyncCount, test.maxSyncCount)
				}
			})
		})
	}
}
