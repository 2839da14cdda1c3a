package cachedread

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
)

func checkReadAt(t *testing.T, reader *Reader, file model.File, offset, length int64) {
	t.Helper()
	data, expected := make([]byte, length), generateContent(file, offset, max(0, min(length, file.Size-offset)))
	count, err := reader.ReadAt(t.Context(), file, data, offset)
	if !bytes.Equal(data[:count], expected) || (count < len(data)) != errors.Is(err, io.EOF) || (count == len(data) && err != nil) {
		t.Errorf("ReadAt(offset=%d, length=%d) = %d, %v; expected %d bytes of the file", offset, length, count, err, len(expected))
	}
}

func TestAnyRangeIsRightWhileProcessesOverflowTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, config := newDistantSource(t, 8, 5<<20+777), blockcache.Config{Directory: t.TempDir(), SizeBytes: blockcache.MinSizeBytes}
		var readers sync.WaitGroup
		for range 4 {
			reader := source.newReader(config)
			for range 8 {
				readers.Go(func() {
					for range 40 {
						alignment := int64(1) << (14 * rand.N(2))
						checkReadAt(t, reader, source.files[rand.N(8)], rand.Int64N(11<<19)/alignment*alignment, rand.Int64N(1<<rand.N(23))/alignment*alignment)
					}
				})
			}
		}
		readers.Wait()
	})
}

func TestConcurrentMissesOfSeveralProcessesFetchOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, config := newDistantSource(t, 1, 1<<30), blockcache.Config{Directory: t.TempDir()}
		source.roundTrip = 3 * blockcache.ClaimDuration
		var readers sync.WaitGroup
		for range 4 {
			reader := source.newReader(config)
			for range 10 {
				readers.Go(func() { checkReadAt(t, reader, source.files[0], 1<<20, 64<<10) })
			}
			time.Sleep(blockcache.ClaimDuration * 2 / 3)
		}
		readers.Wait()
		checkReadAt(t, source.newReader(config), source.files[0], 1<<20, 64<<10)
		if actual := source.fetchedBytes.Load(); actual != 64<<10 {
			t.Errorf("fetchedBytes=%d, expected %d", actual, 64<<10)
		}
	})
}

func TestClaimOfADeadProcessExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, config := newDistantSource(t, 1, 100), blockcache.Config{Directory: t.TempDir()}
		blockcache.Claims{Cache: blockcache.New(config)}.Acquire(newKey(source.files[0], 0), 1)
		startedAt := time.Now()
		checkReadAt(t, source.newReader(config), source.files[0], 0, 100)
		if actual, expected := time.Since(startedAt), blockcache.ClaimDuration+simulatedRoundTrip; actual != expected {
			t.Errorf("duration=%v, expected %v", actual, expected)
		}
	})
}

func TestReadOutlastsTheCancellationOfTheFetchThatItJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newDistantSource(t, 1, 100)
		reader := source.newReader(blockcache.Config{})
		ctx, cancel := context.WithTimeout(t.Context(), simulatedRoundTrip/2)
		defer cancel()
		go func() {
			if _, err := reader.ReadAt(ctx, source.files[0], make([]byte, 100), 0); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("err=%v, expected the context's error", err)
			}
		}()
		synctest.Wait()
		checkReadAt(t, reader, source.files[0], 0, 100)
	})
}

func TestReadEndsOnlyAtTheBlockThatNoMirrorHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newDistantSource(t, 1, 4<<20)
		source.damagedOffset = 2<<20 + 3*blockBytes
		reader, file := source.newReader(blockcache.Config{}), source.files[0]
		var actual bytes.Buffer
		_, err := reader.CopyRange(t.Context(), file, model.Range{}, &actual)
		if !errors.Is(err, model.ErrVerification) || !bytes.Equal(actual.Bytes(), generateContent(file, 0, source.damagedOffset)) {
			t.Errorf("length=%d err=%v, expected the first %d bytes and ErrVerification", actual.Len(), err, source.damagedOffset)
		}
		checkReadAt(t, reader, file, source.damagedOffset+blockBytes, 1<<20)
	})
}

func TestRetirementEndsAReadOfCachedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newDistantSource(t, 1, 4<<20)
		reader := source.newReader(blockcache.Config{})
		checkReadAt(t, reader, source.files[0], 0, 4<<20)
		byteCount, err := reader.CopyRange(t.Context(), source.files[0], model.Range{}, writerFunc(func() { source.isRetired.Store(true) }))
		if !errors.Is(err, model.ErrRetired) || byteCount != pieceBytes {
			t.Errorf("byteCount=%d err=%v, expected one piece and ErrRetired", byteCount, err)
		}
		if _, err := reader.ReadAt(t.Context(), source.files[0], nil, 0); !errors.Is(err, model.ErrRetired) {
			t.Errorf("empty read: err=%v, expected ErrRetired", err)
		}
	})
}

func TestStalledWritersBeyondALimitHoldOneBlockEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newDistantSource(t, 1, 1<<20)
		reader := source.newReader(blockcache.Config{})
		var heldBytes atomic.Int64
		var copies sync.WaitGroup
		for range 4 * maxCopyBufferCount {
			copies.Go(func() {
				_, _ = reader.CopyRange(t.Context(), source.files[0], model.Range{}, stalledWriter{&heldBytes})
			})
			time.Sleep(time.Second)
		}
		if actual, expected := heldBytes.Load(), int64(maxCopyBufferCount*(copyBufferBytes+3*blockBytes)); actual != expected {
			t.Errorf("heldBytes=%d, expected %d", actual, expected)
		}
		copies.Wait()
	})
}

type stalledWriter struct{ heldBytes *atomic.Int64 }

func (w stalledWriter) Write(data []byte) (int, error) {
	w.heldBytes.Add(int64(len(data)))
	time.Sleep(time.Hour)
	return 0, io.ErrClosedPipe
}

type writerFunc func()

func (f writerFunc) Write(data []byte) (int, error) {
	f()
	return len(data), nil
}
