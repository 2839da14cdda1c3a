package localcopy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func newTestSaver(local *os.Root, report func(*Target, error)) Saver {
	return Saver{
		OpenDirectory: func(path string) (*os.Root, error) { return createDirectory(local, path) }, Observer: silentObserver{},
		Report: func(target *Target, _ FileResult, err error) error {
			report(target, err)
			return nil
		},
	}
}

// namingVolume fails a test if a file has its final name before a sync.
type namingVolume struct {
	fakeVolume
	t     *testing.T
	local *os.Root
}

func (v *namingVolume) Close() error { return nil }

func (v *namingVolume) syncAll() error {
	if names, _ := fs.Glob(v.local.FS(), "file*"); len(names) > 0 && v.syncCount.Load() == 0 {
		v.t.Errorf("%d files have their final name before the sync", len(names))
	}
	return v.fakeVolume.syncAll()
}

func TestBatchGetsItsNamesOnlyAfterASuccessfulSync(t *testing.T) {
	const fileCount = 2 * minBatchFileCount
	for syncErr, expectedCount := range map[error]int{nil: fileCount, syscall.EIO: 0} {
		local, err := os.OpenRoot(t.TempDir())
		require.NoError(t, err)
		var reportCount atomic.Int64
		writer := &smallFileWriter{ctx: t.Context(), saver: newTestSaver(local, func(target *Target, err error) {
			if reportCount.Add(1); !errors.Is(err, syncErr) {
				t.Errorf("%s: err=%v, expected %v", target.Path, err, syncErr)
			}
		})}
		target := &namingVolume{fakeVolume: fakeVolume{syncErr: syncErr}, t: t, local: local}
		synctest.Test(t, func(*testing.T) {
			writer.startOnce.Do(func() { writer.startStages(target) })
			for index := range fileCount {
				writer.writeFile(&Target{savedFile, fmt.Sprint("file", index)}, bytes.NewReader(savedData))
			}
			writer.commitRemaining()
		})
		named, _ := fs.Glob(local.FS(), "file*")
		all, _ := fs.Glob(local.FS(), "*")
		if len(named) != expectedCount || len(all) != expectedCount || reportCount.Load() != fileCount || target.syncCount.Load() != 1 {
			t.Errorf("syncErr=%v: %d named files among %d, after %d reports and %d syncs", syncErr, len(named), len(all), reportCount.Load(), target.syncCount.Load())
		}
		require.NoError(t, local.Close())
	}
}

// otherVolume contains no file, as if a file system were mounted inside the tree.
type otherVolume struct{ fakeVolume }

func (*otherVolume) containsFile(fs.FileInfo) bool { return false }
func (*otherVolume) Close() error                  { return nil }

func TestFileOnAnotherDeviceDoesNotDependOnASyncOfTheVolume(t *testing.T) {
	const fileCount = 2 * minBatchFileCount
	local, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	writer, target := &smallFileWriter{ctx: t.Context(), saver: newTestSaver(local, func(*Target, error) {})}, &otherVolume{}
	synctest.Test(t, func(*testing.T) {
		writer.startOnce.Do(func() { writer.startStages(target) })
		for index := range fileCount {
			writer.writeFile(&Target{savedFile, fmt.Sprint("file", index)}, bytes.NewReader(savedData))
		}
		writer.commitRemaining()
	})
	if named, _ := fs.Glob(local.FS(), "file*"); len(named) != fileCount || target.syncCount.Load() != 0 {
		t.Errorf("fileCount=%d after syncCount=%d, expected %d and 0", len(named), target.syncCount.Load(), fileCount)
	}
	require.NoError(t, local.Close())
}

// BenchmarkSmallFiles saves 37,000 files of 10 kB from memory, nearly in order. TMPDIR selects the file system.
func BenchmarkSmallFiles(b *testing.B) {
	const fileCount, shuffledCount = 37_000, 4000
	data := make([]byte, 10_000)
	for _, filesPerDirectory := range []int{32, fileCount} {
		b.Run(fmt.Sprint(filesPerDirectory, " in a directory"), func(b *testing.B) {
			for b.Loop() {
				treePath := b.TempDir()
				local, _ := os.OpenRoot(treePath)
				saver := newTestSaver(local, func(_ *Target, err error) {
					if err != nil {
						b.Error(err)
					}
				})
				saver.Comparer.Cache = hashcache.Open(b.TempDir(), treePath)
				writer, order := &smallFileWriter{ctx: b.Context(), saver: saver}, rand.Perm(shuffledCount)
				var startedCount atomic.Int64
				var receivers sync.WaitGroup
				for range maxReceiverCount / 2 {
					receivers.Go(func() {
						for count := int(startedCount.Add(1)); count <= fileCount; count = int(startedCount.Add(1)) {
							index := count/shuffledCount*shuffledCount + order[count%shuffledCount]
							file := client.File{Size: int64(len(data)), Modified: time.Unix(1e9, 0)}
							writer.writeFile(&Target{file, fmt.Sprintf("0/%d/%d/%d", index/filesPerDirectory/32, index/filesPerDirectory%32, index)}, bytes.NewReader(data))
						}
					})
				}
				receivers.Wait()
				writer.commitRemaining()
				saver.Comparer.Cache.Close()
				_ = local.Close()
			}
		})
	}
}

func TestCancelledDownloadReplacesNoFile(t *testing.T) {
	local, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, local.Close()) }()
	require.NoError(t, local.WriteFile("existing", []byte("later"), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	writer := &smallFileWriter{ctx: ctx, saver: newTestSaver(local, func(*Target, error) {})}
	for _, name := range []string{"existing", "absent"} {
		writer.writeFile(&Target{savedFile, name}, bytes.NewReader(savedData))
	}
	writer.commitRemaining()
	for name, expected := range map[string]string{"existing": "later", "absent": string(savedData)} {
		actual, err := local.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, name, string(actual), expected)
	}
}
