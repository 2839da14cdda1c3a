package client_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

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
