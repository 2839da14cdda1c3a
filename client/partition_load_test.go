package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestConcurrentReadsShareTheLookupThatFindsNoCertificate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 6)
		files := generateFiles("data", 40)
		mesh.Publish(files)
		reader := openReader(t, mesh, client.Options{})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		collectValues(t, reader.Walk(t.Context(), "data", 0))
		isolateServers(mesh.Servers...)
		reader.ExpireCertificate()
		lookupCount := countQueries(mesh.Servers, func(query protocol.Query) bool { return len(query.Paths) > 0 })
		var reads sync.WaitGroup
		for path := range files {
			reads.Go(func() { checkMarkedRead(t, reader, path, path, true) })
		}
		reads.Wait()
		if actual := lookupCount.Load(); actual != 1 {
			t.Errorf("lookupCount=%d for %d reads, expected 1", actual, len(files))
		}
	})
}

func TestReadDoesNotWaitForServersWithoutACertificate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		reference      string
		epoch          uint64
		answeringCount int
	}{
		"path":                 {"file", 0, 1},
		"epoch":                {"file", 1, 1},
		"hash":                 {"blake3:" + content.DescribeBytes([]byte("data")).ID.String(), 0, 1},
		"every server answers": {"file", 0, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				mesh := apitest.StartInMemory(t, 4)
				epoch := mesh.Publish(map[string][]byte{"file": []byte("data")})
				isolateServers(mesh.Servers...)
				setFaults(mesh.Servers[test.answeringCount:], pauseRequest)
				var warningCount atomic.Int32
				reader := openReader(t, mesh, client.Options{OnUnconfirmed: func(client.Epoch) { warningCount.Add(1) }})
				ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
				defer cancel()
				if _, err := reader.Read(ctx, test.reference, client.ReadOptions{Epoch: test.epoch * epoch}, io.Discard); err != nil || warningCount.Load() != 1 {
					t.Errorf("Read: err=%v, warningCount=%d; expected no error and 1 warning", err, warningCount.Load())
				}
			})
		})
	}
}

func TestFailedReadDoesNotPollWhileEveryServerIsDown(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	reader := openReader(t, mesh, client.Options{})
	file, err := reader.Resolve(t.Context(), "file", 0)
	require.NoError(t, err)
	var pollRequestCount atomic.Int32
	for _, server := range mesh.Servers {
		server.SetFault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
			if query, _ := parseSmallQuery(request); query.Digest != nil && request.URL.Query().Has("nonce") {
				pollRequestCount.Add(1)
			}
			panic(http.ErrAbortHandler)
		})
	}
	if _, err := reader.ReadFile(t.Context(), file, client.ReadOptions{}, io.Discard); !errors.Is(err, client.ErrUnavailable) || pollRequestCount.Load() != 0 {
		t.Errorf("ReadFile: err=%v after pollRequestCount=%d, expected ErrUnavailable and no poll", err, pollRequestCount.Load())
	}
}
