package holdings_test

import (
	"encoding/binary"
	"encoding/hex"
	"flag"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var scaleFileCount = flag.Int("files", 50_000, "the number of files of BenchmarkScale")

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkScale times the start of a server that holds every file of a large archive.
func BenchmarkScale(b *testing.B) {
	h := newHarness(b, func(policy *membership.Policy) { *policy = membership.DefaultPolicy() })
	h.ledger = ledgertest.OpenDirectory(b, h.archive, filepath.Join(b.TempDir(), "ledger"), ledger.Options{})
	h.config.Ledger = h.ledger
	h.start()
	var last []content.Object
	for first := 0; first < *scaleFileCount; first += 5000 {
		h.contents, last = map[content.ID][]byte{}, nil
		for number := first; number < first+5000; number++ {
			data := binary.BigEndian.AppendUint64(nil, uint64(number))
			object := content.DescribeBytes(data)
			h.contents[object.ID], last = data, append(last, object)
		}
		require.ErrorIs(b, h.Store(b.Context(), slices.Values(last), h.openContents), nil)
		files := map[string][]byte{}
		for _, data := range h.contents {
			files["file/"+hex.EncodeToString(data)] = data
		}
		h.ledger.Publish(files)
	}
	h.waitForCoverage(true, last...)
	start := time.Now()
	require.ErrorIs(b, h.Scrub(b.Context()), nil)
	scrubRate := float64(*scaleFileCount) / time.Since(start).Seconds()
	h.stop()
	h.Service, h.stop = nil, func() {}
	heapBytes := measureHeapBytes()
	for b.Loop() {
		h.open()
	}
	b.ReportMetric(measureHeapBytes()-heapBytes, "heap-bytes")
	b.ReportMetric(scrubRate, "scrubbed-files/s")
	require.Equal(b, "covered", h.countCovered(last...), len(last))
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

// BenchmarkHugeObject stores a 5 GB object and reports what that allocates in all.
func BenchmarkHugeObject(b *testing.B) {
	const size = 5_000_000_000
	object, err := content.Describe(io.LimitReader(zeroReader{}, size))
	require.ErrorIs(b, err, nil)
	h := newHarness(b)
	h.open()
	b.SetBytes(size)
	b.ReportAllocs()
	for b.Loop() {
		require.ErrorIs(b, h.Store(b.Context(), slices.Values([]content.Object{object}), func(content.Object) (io.ReadCloser, error) {
			return io.NopCloser(zeroReader{}), nil
		}), nil)
	}
	_, err = h.ProveChunk(object, content.ChunkCount(size)-1)
	require.ErrorIs(b, err, nil)
}
