package cachedread

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// simulation is a Reader of files in simulated time.
type simulation struct {
	*Reader
	holders   *distantSource
	readBytes atomic.Int64
}

func (s *simulation) readRange(index int, span content.Span) {
	s.readBytes.Add(span.Length)
	file, t := s.holders.files[index], s.holders.t
	var actual bytes.Buffer
	_, err := s.CopyRange(t.Context(), file, model.Range(span), &actual)
	if err != nil || !bytes.Equal(actual.Bytes(), generateContent(file, span.Offset, span.Length)) {
		t.Errorf("index=%d span=%v: length=%d err=%v, expected the file's bytes", index, span, actual.Len(), err)
	}
}

func (s *simulation) readFile(index int) {
	s.readRange(index, content.Span{Length: s.holders.files[index].Size})
}

func (s *simulation) readFirstFiles(fileCount int64, workerCount int) {
	var workers sync.WaitGroup
	var nextIndex atomic.Int64
	for range workerCount {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < fileCount; index = nextIndex.Add(1) - 1 {
				s.readFile(int(index))
			}
		})
	}
	workers.Wait()
}

// simulate returns the round trips that read took, and the bytes fetched for each byte read.
func simulate(t *testing.T, fileCount int, size int64, read func(*simulation)) (roundTripCount int, fetchRatio float64) {
	synctest.Test(t, func(t *testing.T) {
		holders := newDistantSource(t, fileCount, size)
		s, startedAt := &simulation{Reader: holders.newReader(blockcache.Config{}), holders: holders}, time.Now()
		read(s)
		roundTripCount = int(time.Since(startedAt) / simulatedRoundTrip)
		time.Sleep(time.Minute)
		synctest.Wait()
		fetchRatio = float64(holders.fetchedBytes.Load()) / float64(s.readBytes.Load())
		if len(s.fetcher.running) > 0 || s.queue.queuedBytes > 0 || len(s.streams.expected) > 0 {
			t.Errorf("fetchCount=%d queuedBytes=%d expectedCount=%d after the reads, expected none", len(s.fetcher.running), s.queue.queuedBytes, len(s.streams.expected))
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
			s.readFirstFiles(fileCount, 16)
		}, 15, 1},
		"some files on a link of 1 Mbit/s, which needs 208 round trips for them": {fileCount, 65_000, func(s *simulation) {
			s.holders.linkRate = 125_000
			s.readFirstFiles(40, 8)
		}, 230, 1.15},
		"files in order on a link of 10 Mbit/s, which needs 80 round trips for them": {fileCount, fileBytes, func(s *simulation) {
			s.holders.linkRate = 1_250_000
			s.readFirstFiles(fileCount, 1)
		}, 90, 1},
		"files in the order of their listings, with a pause": {fileCount, fileBytes, func(s *simulation) {
			directories := rand.New(rand.NewPCG(3, 4)).Perm(fileCount / 20)
			for _, directory := range directories {
				for _, file := range s.holders.files[20*directory:][:20] {
					s.Order.RecordListed(file)
				}
			}
			for index := range fileCount {
				if s.readFile(directories[index/20]*20 + index%20); index == 10 {
					time.Sleep(50 * simulatedRoundTrip)
				}
			}
		}, 50 + 20, 1},
		"one listed tree among others": {fileCount, fileBytes, func(s *simulation) {
			s.Order.RecordTree(Tree{Directory: "000"})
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
		}, 8, 1},
		"sequential ranges that arrive out of order": {1, 32 << 20, func(s *simulation) {
			for index := range int64(32 << 20 / rangeBytes) {
				s.readRange(0, content.Span{Offset: (index ^ index>>1&1) * rangeBytes, Length: rangeBytes})
			}
		}, 8, 1},
		"a column in the middle of a file": {1, 1 << 30, func(s *simulation) {
			for offset := int64(0); offset < 8<<20; offset += rangeBytes {
				s.readRange(0, content.Span{Offset: 500<<20 + offset, Length: rangeBytes})
			}
		}, 16, 2},
		"one footer by many readers": {1, 1 << 30, func(s *simulation) {
			for range 100 {
				s.readRange(0, content.Span{Offset: 1 << 29, Length: rangeBytes})
			}
		}, 1, 0.01},
		"the header of every large file": {200, 100 << 20, func(s *simulation) {
			for index := range 200 {
				s.readRange(index, content.Span{Length: rangeBytes})
			}
		}, 200, 1},
		"many requests in one call": {fileCount, fileBytes, func(s *simulation) {
			err := s.ReadFiles(s.holders.ctx, func(yield func(model.FileRequest, error) bool) {
				for _, index := range rand.Perm(fileCount) {
					yield(model.FileRequest{File: s.holders.files[index], Receive: func(received io.WriterTo) error {
						byteCount, err := received.WriteTo(io.Discard)
						s.readBytes.Add(byteCount)
						return err
					}}, nil)
				}
			}, model.ReadFilesOptions{})
			if err != nil || s.readBytes.Load() != fileCount*fileBytes {
				s.holders.t.Errorf("readBytes=%d err=%v, expected all files", s.readBytes.Load(), err)
			}
		}, 1, 1},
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
