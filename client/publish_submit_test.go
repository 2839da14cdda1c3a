package client_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func rejectOnFirstServer(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
	if serverIndex == 0 {
		return protocol.ChangeResult{Rejection: &changeset.Rejection{Code: changeset.CodePathConflict, Message: "injected"}}
	}
	return certifyChange(mesh, serverIndex, change)
}

func TestOneRejectionBesideFailedRequestsIsNotFinal(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, rejectOnFirstServer)
	for _, server := range mesh.Servers[1:] {
		serve := server.GetFault()
		var hasFailed atomic.Bool
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == protocol.ChangesRoute && !hasFailed.Swap(true) {
				writer.WriteHeader(http.StatusInternalServerError)
				return
			}
			serve(writer, request, honest)
		})
	}
	if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{}); err != nil {
		t.Errorf("Publish = %v, expected nil", err)
	}
}

func TestRejectionOfTheOnlyServerIsFinal(t *testing.T) {
	t.Parallel()
	_, _, publisher := makeMeshWritable(t, apitest.Start(t, 1), rejectOnFirstServer)
	if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{}); !errors.Is(err, client.ErrConflict) {
		t.Errorf("Publish = %v, expected ErrConflict", err)
	}
}
