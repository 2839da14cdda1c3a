package client_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestColdReadOnASlowLinkDoesNotHedgeEachSegment(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const segmentCount, latency = 8, 600 * time.Millisecond
		mesh, data := apitest.StartInMemory(t, 7), generateBytes(segmentCount<<20)
		mesh.Publish(map[string][]byte{"large": data})
		var requestCount atomic.Int64
		setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if apitest.IsObjectRequest(request) {
				requestCount.Add(1)
			}
			if wakeup.Sleep(request.Context(), latency) == nil {
				honest.ServeHTTP(writer, request)
			}
		})
		checkRead(t, openReader(t, mesh, client.Options{}), "large", data)
		// A busy machine may delay each segment enough for one hedge.
		if actual := requestCount.Load(); actual > 2*segmentCount {
			t.Errorf("requestCount=%d for segmentCount=%d, expected at most %d", actual, segmentCount, 2*segmentCount)
		}
	})
}

func TestBacklogOfColdReadsSendsABoundedNumberOfLookups(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const readCount, maxQueryCount, path = 512, 256, "tree/000/file-00000"
		mesh := apitest.StartInMemory(t, 1)
		mesh.Publish(generateFiles("tree", 1000))
		reader := openReader(t, mesh, client.Options{})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		warmUp(t, mesh, reader, "tree/009/file-00999")
		setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if apitest.IsObjectRequest(request) || wakeup.Sleep(request.Context(), 500*time.Millisecond) == nil {
				honest.ServeHTTP(writer, request)
			}
		})
		var reads errgroup.Group
		for range readCount {
			reads.Go(func() error {
				_, err := reader.Read(t.Context(), path, client.ReadOptions{}, io.Discard)
				return err
			})
		}
		require.NoError(t, reads.Wait())
		// The margin is for the holder map, and for reads that ask for further mirrors on a busy machine.
		if actual := mesh.QueryCount.Load(); actual > maxQueryCount {
			t.Errorf("queryCount=%d for readCount=%d, expected at most %d", actual, readCount, maxQueryCount)
		}
	})
}

func TestBacklogOfReadsByHashSendsABoundedNumberOfLookups(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const readCount, maxQueryCount = 1000, 256
		mesh, files := apitest.StartInMemory(t, 1), generateFiles("tree", readCount)
		mesh.Publish(files)
		reader := openReader(t, mesh, client.Options{})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		warmUp(t, mesh, reader, "tree/009/file-00999")
		setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if apitest.IsObjectRequest(request) || wakeup.Sleep(request.Context(), 500*time.Millisecond) == nil {
				honest.ServeHTTP(writer, request)
			}
		})
		var reads errgroup.Group
		for _, data := range files {
			reads.Go(func() error {
				_, err := reader.Read(t.Context(), "blake3:"+content.DescribeBytes(data).ID.String(), client.ReadOptions{}, io.Discard)
				return err
			})
		}
		require.NoError(t, reads.Wait())
		if actual := mesh.QueryCount.Load(); actual > maxQueryCount {
			t.Errorf("queryCount=%d for readCount=%d, expected at most %d", actual, readCount, maxQueryCount)
		}
	})
}

func TestSlowLookupsDelayNoReadThatHasGotItsAnswerElsewhere(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, files := apitest.StartInMemory(t, 1), generateFiles("tree", 100)
		mesh.Publish(files)
		late := content.DescribeBytes([]byte("late")).ID
		mesh.Publish(map[string][]byte{"zz/late": []byte("late")})
		reader := openReader(t, mesh, client.Options{})
		collectValues(t, reader.Walk(t.Context(), "tree", 0))
		var pausedCount atomic.Int64
		setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			query, _ := parseSmallQuery(request)
			if query.Digest != nil && query.Digest.Hash != late {
				pausedCount.Add(1)
				pauseRequest(writer, request, honest)
			} else if !query.WithHolderMap || wakeup.Sleep(request.Context(), 200*time.Millisecond) == nil {
				honest.ServeHTTP(writer, request)
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		var reads, pausedReads errgroup.Group
		defer func() { cancel(); _ = pausedReads.Wait() }() // They end with ctx.
		read := func(group *errgroup.Group, reference string) {
			group.Go(func() error {
				_, err := reader.Read(ctx, reference, client.ReadOptions{}, io.Discard)
				return err
			})
		}
		for path := range files { // Each looks up its mirrors, until the first holder map arrives.
			read(&reads, path)
		}
		require.NoError(t, reads.Wait())
		pausedCount.Store(0)
		// The certificate is still valid in virtual time. After its expiry, these reads would share one lookup.
		for index := range 64 {
			read(&pausedReads, "blake3:"+content.ID{byte(index), 1}.String())
		}
		require.WaitUntil(t, 5*time.Second, "every slot has a lookup", func() bool { return pausedCount.Load() >= 64 })
		read(&reads, "blake3:"+late.String())
		require.NoError(t, reads.Wait())
	})
}

func TestFirstHolderMapThatOmitsMostSeedsIsMergedWithFurtherOnes(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 7)
	mesh.Publish(map[string][]byte{"file": {1}})
	mesh.SetStatuses(func(status *audit.ServerStatus) {
		if status.Index >= 2 {
			status.State = audit.Unverified
		}
	})
	reader := openReader(t, mesh, client.Options{})
	reader.RefreshHolderMap(t.Context())
	if actual := mesh.QueryCount.Load(); actual < 5 {
		t.Errorf("queryCount=%d, expected at least 5", actual)
	}
}
