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
)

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
	for _, test := range []struct{ writerCount, batchSize int }{{1, 2048}, {4, 2048}, {4, 256}, {4, 16}, {32, 4}} {
		b.Run(fmt.Sprintf("writers=%d/batch=%d", test.writerCount, test.batchSize), func(b *testing.B) {
			for b.Loop() {
				store, err := objectstore.Open(b.TempDir(), objectstore.Options{})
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
				if err := errors.Join(err, group.Wait()); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N*fileCount)/b.Elapsed().Seconds(), "files/s")
		})
	}
}
