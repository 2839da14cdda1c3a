package client_test

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueAbandonedChangeUndoesALaterPublish(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The change stays with a voter whose status the second publish does not receive.
	pending := make(chan changeset.Change, 1)
	var firstChange sync.Once
	mesh, _, publisher := startWritableMesh(t, func(_ *apitest.Mesh, _ int, change changeset.Change) protocol.ChangeResult {
		firstChange.Do(func() { pending <- change })
		cancel()
		return protocol.ChangeResult{}
	})
	newPublishStep("other", "wrong")(mesh) // The mock holders pass a spot check only of published bytes.
	options := client.PublishOptions{Replace: true}
	if _, err := publisher.Publish(ctx, []client.SourceFile{newSourceFile("directory/file", "wrong")}, options); err == nil || len(pending) == 0 {
		t.Fatalf("Publish = %v with pendingCount=%d, expected an error and 1", err, len(pending))
	}
	if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("directory/file", storedText)}, options); err != nil {
		t.Fatal(err)
	}
	result := certifyChange(mesh, 0, <-pending)
	knownissue.ExpectFailure(t, result.Rejection != nil, "the abandoned change has result=%+v after a successful publish of the earlier content", result)
}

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
