package download

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentMirrorsHoldFewSocketsOfAllDownloaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var socketCount atomic.Int64
		options := Options{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			socketCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		request := Request{Object: newTestObject(100).Object, Mirrors: []Mirror{{URL: "http://mirror.invalid"}}}
		initialCount := sharedPendingCount.Load()
		var reads sync.WaitGroup
		for range 3 {
			downloader := newTestDownloader(t, options)
			for range 800 {
				reads.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
					defer cancel()
					_, _ = downloader.Read(ctx, request, io.Discard)
				})
			}
		}
		time.Sleep(time.Second / 4)
		if actual, limit := socketCount.Load(), int64(maxSharedPendingCount+3*reservedPendingCount); actual > limit {
			t.Errorf("socketCount=%d, expected at most %d", actual, limit)
		}
		reads.Wait()
		if actual := sharedPendingCount.Load(); actual > initialCount {
			t.Errorf("sharedPendingCount=%d after the reads, expected at most %d", actual, initialCount)
		}
	})
}
