package client_test

import (
	"net/http"
	"net/http/httptest"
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

func TestServerBehindTheReaderAnswersOnlyForUnchangedSubtrees(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const unchangedPath, replacedPath = "tree/050/file-05000", "tree/099/file-09999"
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(generateFiles("tree", 10_000))
		lagging := mesh.Servers[0]
		lagging.CutOff()
		lagging.IsImporting.Store(true)
		mesh.Publish(map[string][]byte{replacedPath: []byte("new")})
		// Every server passes a lookup under a certificate to the lagging one first.
		var refusedCount atomic.Int64
		setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if query, ok := parseSmallQuery(request); ok && len(query.Paths) == 1 && !query.Fresh {
				recorder := httptest.NewRecorder()
				if lagging.Handler.ServeHTTP(recorder, request.Clone(request.Context())); recorder.Code == http.StatusOK {
					_, _ = writer.Write(recorder.Body.Bytes())
					return
				}
				refusedCount.Add(1)
			}
			honest.ServeHTTP(writer, request)
		})
		reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[1].URL})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		checkRead(t, reader, "tree/000/file-00000", []byte("tree/000/file-00000"))
		if _, err := reader.Resolve(t.Context(), "tree/099/file-09900", 0); err != nil { // It caches the changed upper pages.
			t.Fatal(err)
		}
		refusedCount.Store(0)
		checkMarkedRead(t, reader, unchangedPath, unchangedPath, false)
		if actual := refusedCount.Load(); actual != 0 {
			t.Errorf("refusedCount=%d for an unchanged subtree, expected 0", actual)
		}
		checkMarkedRead(t, reader, replacedPath, "new", false)
	})
}

func TestReaderInAPartitionAsksEachServerThatIsBehindOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 6)
		mesh.Publish(map[string][]byte{"old": []byte("old")})
		current, lagging := mesh.Servers[0], mesh.Servers[1:]
		for _, server := range lagging {
			server.CutOff()
		}
		mesh.Publish(map[string][]byte{"new": []byte("new")})
		isolateServers(mesh.Servers...)
		reader := openReader(t, mesh, client.Options{})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		setFaults(lagging, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.WriteHeader(http.StatusNotFound)
		})
		_, err := reader.Resolve(t.Context(), "new", 0)
		require.NoError(t, err)
		current.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(20 * time.Millisecond)
			honest.ServeHTTP(writer, request)
		})
		refusedCount := countQueries(lagging, func(query protocol.Query) bool { return query.Digest != nil })
		for range 50 {
			_, err := reader.Resolve(t.Context(), "blake3:"+content.DescribeBytes([]byte("old")).ID.String(), 0)
			require.NoError(t, err)
		}
		if actual := refusedCount.Load(); actual > int64(len(lagging)) {
			t.Errorf("refusedCount=%d, expected at most %d", actual, len(lagging))
		}
	})
}
