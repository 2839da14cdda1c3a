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
	publisher := openReader(t, mesh, client.Options{}).NewPublisher(mesh.Source.Archive.PublisherKey)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if actual := publisher.SelectAddress(ctx); actual != mesh.Servers[0].URL {
		t.Errorf("address=%q, expected %q", actual, mesh.Servers[0].URL)
	}
}
