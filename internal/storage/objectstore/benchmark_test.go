package objectstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// fsyncOnly is the real disk without syncfs.
type fsyncOnly struct{ backend.FileSystem }

func (fsyncOnly) OpenVolume(string) (backend.File, error) { return nil, errors.ErrUnsupported }

// startOtherWriter dirties 100 MB/s on the same volume, as other programs of a shared machine do.
func startOtherWriter(b *testing.B) {
	file, err := os.Create(filepath.Join(b.TempDir(), "other"))
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for offset, block := int64(0), make([]byte, 1<<20); ctx.Err() == nil; offset = (offset + 1<<20) % (256 << 20) {
			_, _ = file.WriteAt(block, offset) // Background load only.
			time.Sleep(10 * time.Millisecond)
		}
	})
	b.Cleanup(func() { cancel(); group.Wait(); _ = file.Close() })
}

// benchmarkBatches times durable, pinned batches of new objects, one in each store at a time.
func benchmarkBatches(b *testing.B, fileSystem backend.FileSystem, storeCount, objectCount, size int) {
	stores, buffers := make([]*Store, storeCount), make([][]byte, storeCount)
	for index := range stores {
		var err error
		stores[index], err = Open(b.TempDir(), Options{FileSystem: fileSystem})
		require.NoError(b, err)
		buffers[index] = make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(buffers[index])
	}
	objects, ids := make([]content.Object, objectCount), make([]content.ID, objectCount)
	b.SetBytes(int64(storeCount * objectCount * size))
	for first := 0; b.Loop(); first += objectCount {
		b.StopTimer()
		for index := range objects {
			binary.LittleEndian.PutUint64(buffers[0], uint64(first+index))
			objects[index] = content.DescribeBytes(buffers[0])
			ids[index] = objects[index].ID
		}
		b.StartTimer()
		var group errgroup.Group
		for storeIndex, store := range stores {
			group.Go(func() (err error) {
				pin, batch, data := store.Pin(0, 1, ids, nil), store.NewBatch(), buffers[storeIndex]
				defer pin.Close()
				for index, object := range objects {
					binary.LittleEndian.PutUint64(data, uint64(first+index))
					err = errors.Join(err, batch.Add(object, bytes.NewReader(data)))
				}
				return errors.Join(err, batch.Commit(pin))
			})
		}
		require.NoError(b, group.Wait())
	}
	b.ReportMetric(float64(b.N*storeCount*objectCount)/b.Elapsed().Seconds(), "files/s")
}

// BenchmarkSync compares the ways to sync batches of 16 KiB files. Set TMPDIR to the disk under test.
func BenchmarkSync(b *testing.B) {
	variants := []struct {
		name       string
		fileSystem backend.FileSystem
	}{
		{"fsync", fsyncOnly{backend.OS}},
		{"default", backend.OS},
	}
	for _, test := range []struct {
		hasOtherWriter          bool
		storeCount, objectCount int
	}{
		{false, 1, 1}, {false, 1, 16}, {false, 1, 128}, {false, 1, 1024}, {true, 1, 1}, {true, 1, 16}, {true, 1, 128}, {true, 1, 1024},
		{false, 7, 1}, {false, 24, 500}, {false, 200, 8}, {false, 200, 24}, {false, 200, 60},
	} {
		for _, variant := range variants {
			b.Run(fmt.Sprintf("shared=%v/stores=%d/files=%d/%s", test.hasOtherWriter, test.storeCount, test.objectCount, variant.name), func(b *testing.B) {
				if test.hasOtherWriter {
					startOtherWriter(b)
				}
				benchmarkBatches(b, variant.fileSystem, test.storeCount, test.objectCount, 16<<10)
			})
		}
	}
}

func BenchmarkLargeObject(b *testing.B) { benchmarkBatches(b, backend.OS, 1, 1, 512<<20) }

// BenchmarkRange opens an object and reads a random 4 KiB range with its proof, from the page cache.
func BenchmarkRange(b *testing.B) {
	for _, size := range []int64{64 << 10, 1 << 20, 1 << 30} {
		b.Run(fmt.Sprintf("size=%d", size), func(b *testing.B) {
			store, err := Open(b.TempDir(), Options{})
			require.NoError(b, err)
			data := make([]byte, size)
			object, batch := content.DescribeBytes(data), store.NewBatch()
			require.NoError(b, errors.Join(batch.Add(object, bytes.NewReader(data)), batch.Commit(nil)))
			proof, group := make([]byte, 0, content.MaxProofSize), make([]byte, content.GroupSize)
			for b.Loop() {
				span := content.AlignSpan(size, rand.Int64N(size/4096)*4096, 4096)
				reader, err := store.Open(object)
				require.NoError(b, err)
				proof, err = content.AppendProof(proof[:0], reader.Tree(), size, span)
				_, readErr := reader.ReadAt(group, span.Offset)
				verifier, proofErr := content.NewSpanVerifier(object.ID, size, span, proof)
				require.NoError(b, errors.Join(err, readErr, proofErr, reader.Close()))
				require.NoError(b, verifier.Verify(span.Offset, group))
			}
		})
	}
}
