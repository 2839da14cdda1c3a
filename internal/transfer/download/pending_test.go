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

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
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

func TestDialAtThePendingLimitTakesAReturnedConnectionOrAReservedSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sharedPendingCount.Add(maxSharedPendingCount)
		defer sharedPendingCount.Add(-maxSharedPendingCount)
		pool := newConnectionPool(Options{StallTimeout: time.Minute, DialContext: func(context.Context, string, string) (net.Conn, error) {
			socket, _ := net.Pipe()
			return socket, nil
		}})
		target, err := pool.findEndpoint("http://mirror.invalid")
		require.NoError(t, err)
		dialed, startTime := make(chan *connection, reservedPendingCount+2), time.Now()
		for range cap(dialed) {
			go func() {
				result, _ := pool.dial(t.Context(), target) // After an error the checks below fail.
				dialed <- result
			}()
		}
		if synctest.Wait(); len(dialed) != reservedPendingCount {
			t.Fatalf("connectionCount=%d, expected %d", len(dialed), reservedPendingCount)
		}
		returned, closed := <-dialed, <-dialed
		defer returned.close()
		if pool.putIdle(returned); <-dialed != returned {
			t.Error("a waiting dial did not get the returned connection")
		}
		closed.close()
		(<-dialed).close()
		if elapsed := time.Since(startTime); elapsed > 0 {
			t.Errorf("the waiting dials took elapsed=%v, expected 0", elapsed)
		}
	})
}
