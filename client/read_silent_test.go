package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// stallTimeout is the client's limit for one silent request. A read that waits for it has failed.
const stallTimeout = 10 * time.Second

func checkReadBeforeStallTimeout(t *testing.T, reader *client.Client, reference string, expected []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), stallTimeout)
	defer cancel()
	var actual bytes.Buffer
	if _, err := reader.Read(ctx, reference, client.ReadOptions{}, &actual); err != nil || !bytes.Equal(actual.Bytes(), expected) {
		t.Errorf("Read(%q) = %.40q, %v; expected %.40q", reference, actual.Bytes(), err, expected)
	}
}

// denyObjects makes a server answer queries, and count and deny each request for an object.
func denyObjects(requestCount *atomic.Int64) apitest.Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if !apitest.IsObjectRequest(request) {
			honest.ServeHTTP(writer, request)
			return
		}
		requestCount.Add(1)
		writer.WriteHeader(http.StatusNotFound)
	}
}

// limitClaims leaves the first claimantCount servers as the only ones that claim any shard.
func limitClaims(mesh *apitest.Mesh, claimantCount int) {
	mesh.SetStatuses(func(status *audit.ServerStatus) {
		if status.Index >= claimantCount {
			status.Claimed, status.Audited = attestation.Inventory{}, attestation.Inventory{}
		}
	})
}

func TestReadLeavesAHolderMapWithOnlyPausedHolders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 5)
		mesh.Publish(map[string][]byte{"file": []byte("data")})
		limitClaims(mesh, 2)
		reader := openReader(t, mesh, client.Options{})
		warmUp(t, mesh, reader, "file")
		mesh.Servers[0].SetFault(pauseRequest)
		mesh.Servers[1].SetFault(pauseRequest)
		checkReadBeforeStallTimeout(t, reader, "file", []byte("data"))
	})
}

func TestRetiredFileIsReportedWhileAHolderIsPaused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 5)
		mesh.Publish(map[string][]byte{"file": []byte("old")})
		reader := openReader(t, mesh, client.Options{})
		file, err := reader.Resolve(t.Context(), "file", 0)
		require.NoError(t, err)
		mesh.Source.Retire("withdrawn", "file")
		mesh.Servers[0].SetFault(pauseRequest)
		ctx, cancel := context.WithTimeout(t.Context(), stallTimeout)
		defer cancel()
		if _, err := reader.ReadFile(ctx, file, client.ReadOptions{}, io.Discard); !errors.Is(err, client.ErrRetired) {
			t.Errorf("ReadFile: err=%v, expected ErrRetired", err)
		}
	})
}

func TestReadsInALargeMesh(t *testing.T) {
	t.Parallel()
	runInVirtualTime := func(name string, run func(*testing.T, *apitest.Mesh)) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mesh := apitest.StartInMemory(t, 40)
				mesh.Publish(map[string][]byte{"file": []byte("data")})
				limitClaims(mesh, 7)
				run(t, mesh)
			})
		})
	}
	runInVirtualTime("find the only server that has the file", func(t *testing.T, mesh *apitest.Mesh) {
		setFaults(mesh.Servers[:39], denyObjects(new(atomic.Int64)))
		checkReadBeforeStallTimeout(t, openReader(t, mesh, client.Options{}), "file", []byte("data"))
	})
	runInVirtualTime("find the only server that answers", func(t *testing.T, mesh *apitest.Mesh) {
		setFaults(mesh.Servers[:39], pauseRequest)
		reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
		ctx, cancel := context.WithTimeout(t.Context(), stallTimeout)
		defer cancel()
		if _, err := reader.Resolve(ctx, "file", 0); err != nil {
			t.Fatal(err)
		}
		checkReadBeforeStallTimeout(t, reader, "file", []byte("data"))
	})
	runInVirtualTime("ask each server once for a popular lost file", func(t *testing.T, mesh *apitest.Mesh) {
		var requestCount atomic.Int64
		setFaults(mesh.Servers[:39], denyObjects(new(atomic.Int64)))
		mesh.Servers[39].SetFault(denyObjects(&requestCount))
		reader, startTime := openReader(t, mesh, client.Options{}), time.Now()
		var reads sync.WaitGroup
		for range 20 {
			reads.Go(func() {
				if _, err := reader.Read(t.Context(), "file", client.ReadOptions{}, io.Discard); !errors.Is(err, client.ErrUnavailable) {
					t.Errorf("Read: err=%v, expected ErrUnavailable", err)
				}
			})
		}
		reads.Wait()
		if actual, limit := requestCount.Load(), 1+int64(time.Since(startTime)/(10*time.Second)); actual < 1 || actual > limit {
			t.Errorf("an unlisted server received requestCount=%d, expected from 1 to %d", actual, limit)
		}
	})
	runInVirtualTime("find the only server that does not drop connections", func(t *testing.T, mesh *apitest.Mesh) {
		setFaults(mesh.Servers[:39], func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
		for range 10 {
			checkReadBeforeStallTimeout(t, openReader(t, mesh, client.Options{}), "file", []byte("data"))
		}
	})
}

func TestSearchAsksNoServerOutsideTheMembership(t *testing.T) {
	var requestCount atomic.Int64
	outsider := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer outsider.Close()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	inventServers := rewriteAnswer(func(answer *protocol.Answer) {
		for index := range min(len(answer.Directory), 1) * 100 {
			answer.Directory = append(answer.Directory, protocol.Mirror{ID: client.ServerID{byte(index)}, URL: fmt.Sprint(outsider.URL, "/", index)})
		}
	})
	mesh.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		denyObjects(new(atomic.Int64))(writer, request, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			inventServers(writer, request, honest)
		}))
	})
	_ = checkReadError(t, openReader(t, mesh, client.Options{}), "file", client.ErrUnavailable)
	if actual := requestCount.Load(); actual != 0 {
		t.Errorf("a server outside the membership received requestCount=%d, expected 0", actual)
	}
}

func TestReadWithoutAHolderMapDoesNotLookUpEachSegment(t *testing.T) {
	const segmentCount = 8
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"large": generateBytes(segmentCount << 20)})
	reader := openReader(t, mesh, client.Options{})
	file := collectValues(t, reader.Walk(t.Context(), "", 0))[0]
	// A late segment also asks for candidates, so only the first lookup names a mirror.
	var hasListed atomic.Bool
	mesh.Servers[0].SetFault(rewriteAnswer(func(answer *protocol.Answer) {
		answer.Directory = nil
		if hasListed.Swap(true) {
			answer.Mirrors, answer.HolderMap = nil, nil
		}
	}))
	if _, err := reader.ReadFile(t.Context(), file, client.ReadOptions{}, io.Discard); err != nil {
		t.Error(err)
	}
}
