package client_test

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestRevocationDuringAnUploadIsNoTemporaryError(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	revokeKey := sync.OnceFunc(func() {
		archive, state := mesh.Source.Archive, mesh.Source.Current()
		change := membership.Change{Kind: membership.RevokePublisher, Keys: []signing.PublicKey{archive.PublisherKey.Public()}}
		change, _ = state.Members.DraftChange(change, state.Header.Epoch)
		change.LastValidEpoch = 100
		signed := membership.SignedChange{Change: change}.Endorse(archive.ID, archive.AdminKey)
		mesh.Source.Advance(changeset.Change{Membership: &signed})
	})
	for _, server := range mesh.Servers {
		serve := server.GetFault()
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path != protocol.UploadRoute {
				serve(writer, request, honest)
				return
			}
			revokeKey()
			writer.WriteHeader(http.StatusForbidden)
		})
	}
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{})
	if err == nil || errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "is not a publisher") {
		t.Errorf("Publish = %v, expected a permanent error for the revoked key", err)
	}
}
