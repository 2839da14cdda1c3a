package objectstore_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// openWithDisks returns a store that writes only to its further disks, if it has any.
func openWithDisks(b *testing.B, diskCount int) *objectstore.Store {
	directory, options := b.TempDir(), objectstore.Options{}
	store, err := objectstore.Open(directory, options)
	for layout := &options.Disks.Layout; err == nil && len(layout.Directories) < diskCount; {
		layout.Directories, layout.Draining = append(layout.Directories, b.TempDir()), []string{directory}
		err = store.Disks.Prepare(layout.Directories[len(layout.Directories)-1], false)
	}
	if err == nil {
		store, err = objectstore.Open(directory, options)
	}
	require.NoError(b, err)
	return store
}

// BenchmarkRead opens an object and reads it in 64 KiB pieces, from the page cache.
func BenchmarkRead(b *testing.B) {
	for _, test := range []struct{ size, diskCount int }{{10_000, 0}, {10_000, 4}, {4 << 20, 0}, {4 << 20, 4}} {
		b.Run(fmt.Sprintf("size=%d/disks=%d", test.size, test.diskCount), func(b *testing.B) {
			store, object, buffer := openWithDisks(b, test.diskCount), newObject(1, test.size), make([]byte, 64<<10)
			err := putObjects(store, 1, object)
			for b.Loop() {
				reader, openErr := store.Open(object.Object)
				require.NoError(b, errors.Join(err, openErr))
				for offset := 0; err == nil && offset < test.size; offset += len(buffer) {
					_, err = reader.ReadAt(buffer[:min(len(buffer), test.size-offset)], int64(offset))
				}
				_ = reader.Close() // Read-only.
			}
		})
	}
}

// BenchmarkIngest stores 20,000 files of 10 KB in one store, in concurrent batches. Set TMPDIR to the disk under test.
func BenchmarkIngest(b *testing.B) {
	const fileCount = 20_000
	files := make([][]byte, fileCount)
	objects := make([]content.Object, fileCount)
	indexes := make([]int, fileCount)
	for index := range files {
		files[index] = binary.LittleEndian.AppendUint64(make([]byte, 10_000), uint64(index))
		objects[index], indexes[index] = content.DescribeBytes(files[index]), index
	}
	for _, test := range []struct{ writerCount, batchSize, diskCount int }{{1, 2048, 0}, {4, 2048, 0}, {4, 256, 0}, {4, 16, 0}, {32, 4, 0}, {4, 256, 4}} {
		b.Run(fmt.Sprintf("writers=%d/batch=%d/disks=%d", test.writerCount, test.batchSize, test.diskCount), func(b *testing.B) {
			for b.Loop() {
				store := openWithDisks(b, test.diskCount)
				var group errgroup.Group
				group.SetLimit(test.writerCount)
				for chunk := range slices.Chunk(indexes, test.batchSize) {
					group.Go(func() (err error) {
						batch := store.NewBatch()
						for _, index := range chunk {
							err = errors.Join(err, batch.Add(objects[index], bytes.NewReader(files[index])))
						}
						return errors.Join(err, batch.Commit(nil))
					})
				}
				require.NoError(b, group.Wait())
			}
			b.ReportMetric(float64(b.N*fileCount)/b.Elapsed().Seconds(), "files/s")
		})
	}
}
