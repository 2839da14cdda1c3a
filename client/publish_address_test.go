package client_test

import (
	"context"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestPublishedURLHasAHostWithoutAServerList(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	reader := openReader(t, mesh, client.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if actual := reader.SelectAddress(ctx, mesh.Source.Archive.PublisherKey); actual != mesh.Servers[0].URL {
		t.Errorf("address=%q, expected %q", actual, mesh.Servers[0].URL)
	}
}
