package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func setFaults(servers []*apitest.Server, fault apitest.Fault) {
	for _, server := range servers {
		server.SetFault(fault)
	}
}

func abortRequest(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

// startOutage returns a warm client that has received many responses with status 503, and no other,
// from a mesh whose servers still answer so. requestCount counts their later requests, except probes.
func startOutage(t *testing.T) (mesh *apitest.Mesh, reader *client.Client, requestCount *atomic.Int64) {
	mesh, requestCount = startMesh(t, 7), new(atomic.Int64)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	reader = openReader(t, mesh, client.Options{})
	warmUp(t, mesh, reader, "file")
	setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		if request.URL.Path != protocol.EpochRoute {
			requestCount.Add(1)
		}
		writer.Header().Set("Retry-After", "1")
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	for startTime := time.Now(); requestCount.Load() < 100 || time.Since(startTime) < time.Second; time.Sleep(50 * time.Millisecond) {
		if _, err := reader.Resolve(t.Context(), "file", 0); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("Resolve: err=%v, expected ErrUnavailable", err)
		}
	}
	requestCount.Store(0)
	return mesh, reader, requestCount
}

func TestReadsWaitForStartingServersWithoutRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const readCount = 200
		mesh, reader, requestCount := startOutage(t)
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() { checkReadBeforeStallTimeout(t, reader, "file", []byte("data")) })
		}
		time.Sleep(time.Second)
		if actual := requestCount.Load(); actual != 0 {
			t.Errorf("readCount=%d reads sent requestCount=%d to starting servers, expected 0", readCount, actual)
		}
		setFaults(mesh.Servers, nil)
		reads.Wait()
	})
}

func TestReadInAnOutageFailsOnlyWhileNoServerResponds(t *testing.T) {
	t.Parallel()
	mesh, reader, _ := startOutage(t)
	setFaults(mesh.Servers, abortRequest)
	err := checkReadError(t, reader, "file", client.ErrUnavailable)
	for _, server := range mesh.Servers {
		if !strings.Contains(err.Error(), server.URL) {
			t.Errorf("err=%v, expected it to name %s", err, server.URL)
		}
	}
	mesh.Servers[3].SetFault(nil)
	checkReadBeforeStallTimeout(t, reader, "file", []byte("data"))
}

func TestSilentServerDoesNotProlongAnOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, reader, _ := startOutage(t)
		setFaults(mesh.Servers, abortRequest)
		mesh.Servers[0].SetFault(pauseRequest)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := reader.Read(ctx, "file", client.ReadOptions{}, io.Discard); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Read: err=%v, expected context.DeadlineExceeded", err)
		}
		mesh.Servers[3].SetFault(nil)
		checkReadBeforeStallTimeout(t, reader, "file", []byte("data"))
	})
}

func TestEmptyHolderMapDoesNotCauseALookupForEachRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 3)
		mesh.Publish(map[string][]byte{"file": []byte("data")})
		reader := openReader(t, mesh, client.Options{})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		warmUp(t, mesh, reader, "file")
		mesh.SetStatuses(func(status *audit.ServerStatus) { status.State = audit.Unverified })
		reader.RefreshHolderMap(t.Context())
		reader.RefreshHolderMap(t.Context())
		const readCount = 50
		before := mesh.QueryCount.Load()
		for range readCount {
			checkRead(t, reader, "file", []byte("data"))
			time.Sleep(10 * time.Millisecond) // A read takes no virtual time, so no refresh would become due.
		}
		// A hedge of a refresh may arrive late.
		if actual := mesh.QueryCount.Load() - before; actual > 4 {
			t.Errorf("readCount=%d reads sent queryCount=%d, expected at most 4", readCount, actual)
		}
	})
}
