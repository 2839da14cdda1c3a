package verified_test

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

const simulatedRoundTrip = 100 * time.Millisecond

// bulkHolders is a BulkReader over distantHolders.
type bulkHolders struct {
	distantHolders
	files []lookup.File
	// failsInBulk makes every range of ReadRanges fail. endsInBulk makes it return before it has received one.
	failsInBulk, endsInBulk bool
}

type writerToFunc func(io.Writer) (int64, error)

func (f writerToFunc) WriteTo(output io.Writer) (int64, error) { return f(output) }

func (h *bulkHolders) ReadRanges(ctx context.Context, requests iter.Seq[lookup.RangeRequest]) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for request := range requests {
		if h.endsInBulk {
			time.Sleep(simulatedRoundTrip)
			return
		}
		reads.Go(func() {
			request.Receive(writerToFunc(func(output io.Writer) (int64, error) {
				if h.failsInBulk {
					time.Sleep(simulatedRoundTrip)
					return 0, io.ErrUnexpectedEOF
				}
				return h.ReadRange(ctx, request.File, request.Span.Offset, request.Span.Length, output)
			}))
		})
	}
}

// simulation is a Reader of files in simulated time.
type simulation struct {
	t *testing.T
	*verified.Reader
	holders   *bulkHolders
	readBytes atomic.Int64
}

func (s *simulation) readRange(index int, span content.Span) {
	s.readBytes.Add(span.Length)
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	if err := s.CopyRange(ctx, s.holders.files[index], span, io.Discard); err != nil {
		s.t.Errorf("index=%d span=%v: %v", index, span, err)
	}
}

func (s *simulation) readFile(index int) {
	s.readRange(index, content.Span{Length: s.holders.files[index].Object.Size})
}

// simulate runs read over files of one size, 20 to a directory. It returns the round trips that read took, and the bytes fetched for each byte read.
func simulate(t *testing.T, fileCount int, size int64, read func(*simulation)) (roundTripCount int, fetchRatio float64) {
	synctest.Test(t, func(t *testing.T) {
		catalog := gatewaytest.NewCatalog()
		holders := &bulkHolders{distantHolders: distantHolders{Catalog: catalog, roundTrip: simulatedRoundTrip}}
		for index := range fileCount {
			file := lookup.File{Path: fmt.Sprintf("%03d/%05d", index/20, index), Object: content.Object{ID: content.ID{byte(index), byte(index >> 8)}, Size: size}}
			holders.files, catalog.Epochs[0][file.Path] = append(holders.files, file), file
		}
		reader, err := verified.New(verified.Config{Catalog: holders, Cache: cache.Config{Directory: t.TempDir(), CapacityBytes: 64 << 20}})
		if err != nil {
			t.Fatal(err)
		}
		defer reader.StartMaintenance()()
		s, startedAt := &simulation{t: t, Reader: reader, holders: holders}, time.Now()
		read(s)
		roundTripCount = int(time.Since(startedAt) / simulatedRoundTrip)
		time.Sleep(time.Minute)
		fetchRatio = float64(holders.fetchedBytes.Load()) / float64(s.readBytes.Load())
		if reader.Cache().Shrink(0); reader.Cache().DiskBytes() > 0 {
			t.Errorf("pinnedBytes=%d after the reads, expected none", reader.Cache().DiskBytes())
		}
	})
	t.Logf("roundTripCount=%d fetchRatio=%.2f", roundTripCount, fetchRatio)
	return roundTripCount, fetchRatio
}

func TestPrefetchFollowsSequentialReadsAndNoOthers(t *testing.T) {
	const fileCount, fileBytes, rangeBytes = 1000, 10_000, 64 << 10
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct {
		fileCount         int
		size              int64
		read              func(*simulation)
		maxRoundTripCount int
		maxFetchRatio     float64
	}{
		"files in the archive's order": {fileCount, fileBytes, func(s *simulation) {
			for index := range fileCount {
				s.readFile(index)
			}
		}, 15, 1},
		"files by concurrent workers": {fileCount, fileBytes, func(s *simulation) {
			var workers sync.WaitGroup
			var nextIndex atomic.Int64
			for range 16 {
				workers.Go(func() {
					for index := nextIndex.Add(1) - 1; index < fileCount; index = nextIndex.Add(1) - 1 {
						s.readFile(int(index))
					}
				})
			}
			workers.Wait()
		}, 15, 1},
		"files in the order of their listings, with a pause": {fileCount, fileBytes, func(s *simulation) {
			directories := rand.New(rand.NewPCG(3, 4)).Perm(fileCount / 20)
			for _, directory := range directories {
				_ = s.Catalog().List(s.t.Context(), lookup.ListQuery{Directory: fmt.Sprintf("%03d", directory)}, func(lookup.ListEntry) error { return nil })
			}
			for index := range fileCount {
				if s.readFile(directories[index/20]*20 + index%20); index == 10 {
					time.Sleep(50 * simulatedRoundTrip)
				}
			}
		}, 50 + 20, 1},
		"one listed tree among others": {fileCount, fileBytes, func(s *simulation) {
			_ = s.Catalog().List(s.t.Context(), lookup.ListQuery{Directory: "000", IsRecursive: true}, func(lookup.ListEntry) error { return nil })
			for index := range 20 {
				s.readFile(index)
			}
		}, 6, 1},
		"random files": {10 * fileCount, fileBytes, func(s *simulation) {
			for range fileCount / 4 {
				s.readFile(random.IntN(10 * fileCount))
			}
		}, fileCount / 4, 1.05},
		"one large file among others": {3, 40 << 20, func(s *simulation) { s.readFile(0) }, 6, 1},
		"sequential ranges": {1, 32 << 20, func(s *simulation) {
			for offset := int64(0); offset < 32<<20; offset += rangeBytes {
				s.readRange(0, content.Span{Offset: offset, Length: rangeBytes})
			}
		}, 30, 1.05},
		"random short ranges": {1, 10 << 30, func(s *simulation) {
			for range 500 {
				s.readRange(0, content.Span{Offset: random.Int64N(10<<30/rangeBytes) * rangeBytes, Length: rangeBytes})
			}
		}, 500, 1},
		"random long ranges": {1, 10 << 30, func(s *simulation) {
			for index := range int64(4) {
				s.readRange(0, content.Span{Offset: index << 30, Length: 10 << 20})
			}
		}, 20, 1},
		"a failure of the prefetch": {100, fileBytes, func(s *simulation) {
			s.holders.failsInBulk = true
			for index := range 100 {
				s.readFile(index)
			}
		}, 200, 1},
		"an outage that ends the prefetch": {100, fileBytes, func(s *simulation) {
			s.holders.endsInBulk = true
			for index := range 100 {
				s.readFile(index)
			}
		}, 200, 1},
	} {
		t.Run(name, func(t *testing.T) {
			if roundTripCount, fetchRatio := simulate(t, test.fileCount, test.size, test.read); roundTripCount > test.maxRoundTripCount || fetchRatio > test.maxFetchRatio {
				t.Errorf("roundTripCount=%d fetchRatio=%.2f, expected at most %d and %.2f", roundTripCount, fetchRatio, test.maxRoundTripCount, test.maxFetchRatio)
			}
		})
	}
}
