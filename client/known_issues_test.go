package client_test

import (
	"bytes"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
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
