package client_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestPublishSortedRefusesASingleUseIterator(t *testing.T) {
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	for _, options := range []client.PublishOptions{{}, {Directory: "directory", Replace: true, Delete: true}} {
		isUsed := false
		_, err := publisher.PublishSorted(t.Context(), func(yield func(client.SourceFile, error) bool) {
			if !isUsed {
				isUsed = true
				yield(newSourceFile("directory/new", storedText), nil)
			}
		}, options)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}
	require.Equal(t, "epoch", mesh.Source.Current().Header.Epoch, 1)
}
