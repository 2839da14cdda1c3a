package inbound

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestDownloadsAndUploadsShareTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, size, downloadCount = 1_000_000, 2_000_000, 40
		limiter, startTime := NewLimiter(bytesPerSecond), time.Now()
		var requestedBytes atomic.Int64
		var downloads sync.WaitGroup
		lanes := []*Limiter{limiter, limiter.NewLane()}
		for index := range downloadCount {
			var nextOffset int64
			read := func(_ context.Context, request download.Request, _ io.Writer) (download.Result, error) {
				actual, limit := requestedBytes.Add(request.Length), (time.Since(startTime).Seconds()+0.5)*bytesPerSecond
				if float64(actual) > limit || request.Offset != nextOffset {
					t.Errorf("requestedBytes=%d offset=%d, expected at most %.0f and offset=%d", actual, request.Offset, limit, nextOffset)
				}
				nextOffset += request.Length
				return download.Result{ByteCount: request.Length}, nil
			}
			downloads.Go(func() {
				if byteCount, err := lanes[index%len(lanes)].Download(t.Context(), read, download.Request{Length: size}, io.Discard); err != nil || byteCount != size {
					t.Errorf("Download = %d, %v, expected %d", byteCount, err, size)
				}
			})
		}
		byteCount, err := io.Copy(io.Discard, limiter.LimitReader(t.Context(), bytes.NewReader(make([]byte, size))))
		if elapsed := time.Since(startTime); err != nil || byteCount != size || elapsed > 4100*time.Millisecond {
			t.Errorf("upload: byteCount=%d err=%v elapsed=%v, expected half of the rate", byteCount, err, elapsed)
		}
		downloads.Wait()
		if actual, expected := time.Since(startTime), (downloadCount+1)*size/bytesPerSecond*time.Second; (actual - expected).Abs() > time.Second {
			t.Errorf("elapsed=%v, expected %v", actual, expected)
		}
	})
}
