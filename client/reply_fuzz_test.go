package client_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// replaceReply makes server answer every request for route with body, and counts those requests.
func replaceReply(server *apitest.Server, route string, body []byte) (requestCount *atomic.Int64) {
	requestCount = new(atomic.Int64)
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Path != route {
			honest.ServeHTTP(writer, request)
			return
		}
		requestCount.Add(1)
		_, _ = writer.Write(body)
	})
	return requestCount
}

func FuzzStatusNamesOnlyTheVerifiedEpoch(f *testing.F) {
	mesh := apitest.Start(f, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	expected, err := mesh.Servers[0].Handler.BuildStatus()
	require.NoError(f, err)
	for _, edit := range []func(*client.Status){
		func(*client.Status) {},
		func(status *client.Status) { status.Epoch++ },
		func(status *client.Status) { status.Epoch-- },
		func(status *client.Status) { status.ManifestRoot[0]++ },
		func(status *client.Status) { status.FileCount, status.Archive = 0, "other" },
		func(status *client.Status) { status.ArchiveID[0]++ },
	} {
		status := expected
		edit(&status)
		seed, _ := json.Marshal(status) // The server encodes the same type.
		f.Add(seed)
	}
	honest, _ := json.Marshal(expected)
	f.Fuzz(func(t *testing.T, reply []byte) {
		replaceReply(mesh.Servers[0], protocol.StatusRoute, reply)
		actual, err := openReader(t, mesh, client.Options{}).FetchStatus(t.Context())
		if err != nil && !bytes.Equal(reply, honest) {
			return
		}
		// These four describe the server's own copy of the certificate.
		actual.Round, actual.SignerCount, actual.VoterCount, actual.QuorumSize = expected.Round, expected.SignerCount, expected.VoterCount, expected.QuorumSize
		if err != nil || actual.EpochReport != expected.EpochReport || actual.ArchiveID != expected.ArchiveID || actual.Archive != expected.Archive {
			t.Errorf("FetchStatus = %q, %+v, %v, expected %q and %+v", actual.Archive, actual.EpochReport, err, expected.Archive, expected.EpochReport)
		}
	})
}

func TestStatusWithOverlongListsIsRefusedBeforeItIsDecoded(t *testing.T) {
	mesh, list := apitest.Start(t, 1), "["+strings.Repeat("{},", 1<<19)+"{}]"
	for name, reply := range map[string]string{
		"voters": `{"consensus":{"missing_voters":` + list + `,"missing_voters":[]}}`,
		"shards": `{"repair":{"shards_at_risk":` + list + `}}`,
	} {
		replaceReply(mesh.Servers[0], protocol.StatusRoute, []byte(reply))
		reader := openReader(t, mesh, client.Options{})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := reader.FetchStatus(t.Context())
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), "length=524289") || allocatedBytes > 16*uint64(len(reply)) {
			t.Errorf("%s: FetchStatus of %d bytes allocated %d and returned %v, expected at most 16 times as many and an error with the length", name, len(reply), allocatedBytes, err)
		}
	}
}

// No server applies the retirement, so no reply may make it succeed.
func FuzzChangeReplyAloneNeverConfirmsAChange(f *testing.F) {
	mesh := apitest.Start(f, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	for _, result := range []protocol.ChangeResult{
		{}, {Epoch: 1}, {Epoch: 1<<64 - 1}, {Rejection: &changeset.Rejection{Code: changeset.CodeApplied, Epoch: 1}},
		{Epoch: 1, Rejection: &changeset.Rejection{Code: changeset.CodeStale, Path: "file"}},
	} {
		f.Add(signing.Encode(result))
	}
	f.Fuzz(func(t *testing.T, reply []byte) {
		requestCount := replaceReply(mesh.Servers[0], protocol.ChangesRoute, reply)
		publisher := openReader(t, mesh, client.Options{}).NewPublisher(mesh.Source.Archive.PublisherKey)
		files, err := publisher.PlanRetirement(t.Context(), "file", client.RetireOptions{DryRun: true})
		require.NoError(t, err)
		// On a loaded machine the timeout may end before the first request.
		for publisher.Timeout = 5 * time.Millisecond; requestCount.Load() == 0; publisher.Timeout *= 2 {
			if result, err := publisher.Retire(t.Context(), files, "test"); err == nil || publisher.Timeout > time.Minute {
				t.Fatalf("Retire = %+v, %v after %d requests, expected a request and an error", result, err, requestCount.Load())
			}
		}
	})
}
