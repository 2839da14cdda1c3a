package client_test

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueIsolatedServerServesARetiredFile(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("withdrawn")})
	isolateServers(mesh.Servers...)
	mesh.Source.Retire("obsolete", "file")
	var body bytes.Buffer
	_, err := openReader(t, mesh, client.Options{}).Read(t.Context(), "file", client.ReadOptions{}, &body)
	knownissue.ExpectFailure(t, body.Len() == 0, "Read of a retired file = %q, %v", &body, err)
}

func TestKnownIssueLyingServerConfirmsAReplacedVersion(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	replacedEpoch := mesh.Publish(map[string][]byte{"file": []byte("old")})
	liar := mesh.Servers[0]
	liar.CutOff()
	mesh.Publish(map[string][]byte{"file": []byte("new")})
	for _, server := range mesh.Servers[1:] {
		server.SetFault(pauseRequest)
	}
	reader := openReader(t, mesh, client.Options{ServerURL: liar.URL})
	file, err := reader.Resolve(t.Context(), "file", 0)
	isConfirmed := err == nil && !reader.Epoch().IsUnconfirmed
	knownissue.ExpectFailure(t, !isConfirmed || file.AddedEpoch != replacedEpoch, "Resolve returned addedEpoch=%d, %v with isConfirmed=%t", file.AddedEpoch, err, isConfirmed)
}

func TestKnownIssueClientCacheKeepsAnAbandonedFork(t *testing.T) {
	t.Parallel()
	original, fork := apitest.Start(t, 1), apitest.Start(t, 1)
	original.Publish(map[string][]byte{"saved": {1}})
	fork.Publish(map[string][]byte{"lost": {2}})
	options := client.Options{StateDirectory: t.TempDir()}
	checkRead(t, openReader(t, fork, options), "lost", []byte{2})
	checkRead(t, openReader(t, original, client.Options{}), "saved", []byte{1})
	_, err := openReader(t, original, options).Resolve(t.Context(), "saved", 0)
	knownissue.ExpectFailure(t, err == nil, "Resolve with the fork's cache = %v", err)
}

func TestKnownIssueRunningClientStallsWhenAPartitionBegins(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": {1}})
	reader := openReader(t, mesh, client.Options{})
	checkRead(t, reader, "file", []byte{1})
	// Each server marks its answers, and does not know yet that it is isolated.
	for _, server := range mesh.Servers {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			writer.Header().Set(protocol.UnconfirmedHeader, "1")
			encoded, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(request.URL.Path, protocol.SmallQueryRoute))
			if query, err := protocol.ParseQuery(encoded); err == nil && query.Refresh {
				<-request.Context().Done()
				return
			}
			honest.ServeHTTP(writer, request)
		})
	}
	reader.ExpireConfirmation()
	startedAt := time.Now()
	checkRead(t, reader, "file", []byte{1})
	elapsed := time.Since(startedAt)
	knownissue.ExpectFailure(t, elapsed < time.Second, "the read took %v", elapsed)
}
