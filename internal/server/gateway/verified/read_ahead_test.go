package verified_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// distantHolders is a Downloader that returns zeros after one round trip.
type distantHolders struct {
	verified.Downloader
	roundTrip    time.Duration
	fetchedBytes atomic.Int64
}

var zeroBlock [64 << 10]byte

func (h *distantHolders) Read(_ context.Context, request download.Request, output io.Writer) (_ download.Result, err error) {
	length, written := request.Length, int64(0)
	h.fetchedBytes.Add(length)
	time.Sleep(h.roundTrip)
	for written < length && err == nil {
		var count int
		count, err = output.Write(zeroBlock[:min(length-written, int64(len(zeroBlock)))])
		written += int64(count)
	}
	return download.Result{ByteCount: written}, err
}

// simulatePlainReads runs readerCount reads of distinct files in simulated time.
func simulatePlainReads(t *testing.T, cacheBytes int64, readerCount int, size, bytesPerSecond int64) (duration time.Duration, fetchedBytes int64) {
	synctest.Test(t, func(t *testing.T) {
		holders := &distantHolders{roundTrip: 200 * time.Millisecond}
		reader, err := verified.New(verified.Config{Catalog: struct{ lookup.Catalog }{gatewaytest.NewCatalog()}, Downloader: holders, Cache: cache.Config{Directory: t.TempDir(), CapacityBytes: cacheBytes}})
		require.NoError(t, err)
		defer reader.Cache().Close()
		client := callbackWriter(func(length int) { time.Sleep(time.Duration(length) * time.Second / time.Duration(bytesPerSecond)) })
		startedAt := time.Now()
		var readers sync.WaitGroup
		for index := range readerCount {
			file := lookup.File{Object: content.Object{ID: content.ID{byte(index), byte(index >> 8)}, Size: size}}
			readers.Go(func() {
				if err := reader.CopyRange(t.Context(), file, content.Span{Length: size}, client); err != nil {
					t.Error(err)
				}
			})
		}
		readers.Wait()
		duration = time.Since(startedAt)
		fetchedBytes = holders.fetchedBytes.Load()
	})
	t.Logf("duration=%v fetchedBytes=%d sentBytes=%d", duration, fetchedBytes, int64(readerCount)*size)
	return duration, fetchedBytes
}

func TestFastPlainReaderWaitsForTwoRoundTrips(t *testing.T) {
	const size = 24 << 20
	duration, fetchedBytes := simulatePlainReads(t, 256<<20, 1, size, 5*size)
	if expected := 600 * time.Millisecond; duration > expected || fetchedBytes != size {
		t.Errorf("duration=%v fetchedBytes=%d, expected at most %v and %d", duration, fetchedBytes, expected, size)
	}
}

func TestSlowPlainReadersWasteLittleFetching(t *testing.T) {
	const readerCount, size, bytesPerSecond = 300, 8 << 20, 100_000
	_, fetchedBytes := simulatePlainReads(t, 16<<20, readerCount, size, bytesPerSecond)
	if expected := int64(readerCount * size * 102 / 100); fetchedBytes > expected {
		t.Errorf("fetchedBytes=%d, expected at most %d", fetchedBytes, expected)
	}
}

func TestDownloadsUnderAReceiveCapRefuseNoOtherReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, err := verified.New(verified.Config{
			Catalog: struct{ lookup.Catalog }{gatewaytest.NewCatalog()}, Downloader: new(distantHolders), Inbound: inbound.NewLimiter(300_000),
			Cache: cache.Config{Directory: t.TempDir(), CapacityBytes: 256 << 20},
		})
		require.NoError(t, err)
		defer reader.Cache().Close()
		var readers sync.WaitGroup
		defer readers.Wait()
		for index := range byte(8) {
			file := lookup.File{Object: content.Object{ID: content.ID{index}, Size: 3 * cache.PieceSize}}
			readers.Go(func() {
				if err := errors.Join(reader.AdmitRead(file.Object, 0), reader.CopyRange(t.Context(), file, content.Span{Length: file.Object.Size}, io.Discard)); err != nil {
					t.Errorf("the download with index=%d failed: %v", index, err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestReadAheadOfOneDownloadQueuesSecondsOfAReceiveCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := inbound.NewLimiter(1_000_000)
		reader, err := verified.New(verified.Config{
			Catalog: struct{ lookup.Catalog }{gatewaytest.NewCatalog()}, Downloader: new(distantHolders), Inbound: limiter, Cache: cache.Config{Directory: t.TempDir(), CapacityBytes: 256 << 20},
		})
		require.NoError(t, err)
		defer reader.Cache().Close()
		large, deliveredBytes := lookup.File{Object: content.Object{Size: 24 * cache.PieceSize}}, int64(0)
		var maxAheadBytes int64
		require.NoError(t, reader.CopyRange(t.Context(), large, content.Span{Length: large.Object.Size}, callbackWriter(func(length int) {
			time.Sleep(time.Microsecond)
			deliveredBytes += int64(length)
			maxAheadBytes = max(maxAheadBytes, reader.Cache().DiskBytes()-deliveredBytes)
		})))
		if expected := int64(6 * cache.PieceSize); maxAheadBytes > expected {
			t.Errorf("maxAheadBytes=%d, expected at most %d", maxAheadBytes, expected)
		}
	})
}

func TestAbandonedReadsUnderAReceiveCapDelayNeitherRepairsNorLaterReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieceCount = 64
		limiter := inbound.NewLimiter(300_000)
		reader, err := verified.New(verified.Config{
			Catalog: struct{ lookup.Catalog }{gatewaytest.NewCatalog()}, Downloader: new(distantHolders), Inbound: limiter, Cache: cache.Config{Directory: t.TempDir(), CapacityBytes: 256 << 20},
		})
		require.NoError(t, err)
		defer reader.Cache().Close()
		file := lookup.File{Object: content.Object{Size: pieceCount * cache.PieceSize}}
		ctx, disconnect := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		for index := range int64(pieceCount) {
			readers.Go(func() {
				_ = reader.CopyRange(ctx, file, content.Span{Offset: index * cache.PieceSize, Length: cache.PieceSize}, io.Discard)
			})
			time.Sleep(10 * time.Millisecond)
		}
		startedAt := time.Now()
		if err := limiter.Wait(t.Context(), 150_000); err != nil || time.Since(startedAt) > 1100*time.Millisecond {
			t.Errorf("a repair of half a second of the cap waited for %v: %v", time.Since(startedAt), err)
		}
		small := lookup.File{Object: content.Object{ID: content.ID{1}, Size: 1000}}
		if reader.AdmitRead(small.Object, 0) == nil {
			t.Error("a further read is admitted, expected a refusal")
		}
		disconnect()
		readers.Wait()
		time.Sleep(time.Minute)
		startedAt = time.Now()
		if err := errors.Join(reader.AdmitRead(small.Object, 0), reader.CopyRange(t.Context(), small, content.Span{Length: 1000}, io.Discard)); err != nil || time.Since(startedAt) > time.Second {
			t.Errorf("a read after the others have left took %v: %v", time.Since(startedAt), err)
		}
	})
}
