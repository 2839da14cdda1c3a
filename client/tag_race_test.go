package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// certifyTag gives directory the tag name, for the newest epoch.
func certifyTag(mesh *apitest.Mesh, directory, name string) {
	state := mesh.Source.Current()
	tag := changeset.Tag{Directory: directory, Name: name, Epoch: state.Header.Epoch}
	mesh.Source.Advance(changesettest.SignAt(mesh.Source.Archive, state.Members, state.Header.Epoch, changeset.Publication{Tag: &tag}))
}

// runBeforeRequest calls action once, before any server answers a request that isSelected accepts.
func runBeforeRequest(mesh *apitest.Mesh, isSelected func(*http.Request) bool, action func()) {
	action = sync.OnceFunc(action)
	for _, server := range mesh.Servers {
		serveWritable := server.GetFault()
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if isSelected(request) {
				action()
			}
			serveWritable(writer, request, honest)
		})
	}
}

func TestConcurrentTagOfAParentDirectoryIsAConflict(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		mesh.Publish(map[string][]byte{"set/inner/file": {1}})
		runBeforeRequest(mesh, func(request *http.Request) bool { return request.URL.Path == protocol.ChangesRoute }, func() {
			mesh.Publish(map[string][]byte{"set/inner/file": {2}})
			certifyTag(mesh, "set", "v1")
		})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := publisher.CreateTag(ctx, "set/inner", "v1", 0); !errors.Is(err, client.ErrConflict) {
			t.Errorf("CreateTag: err=%v, expected ErrConflict", err)
		}
	})
}

// The client verifies both tags after it has asked for the nearer one, and before it asks for the other.
func TestTagLookupReadsOneEpoch(t *testing.T) {
	t.Parallel()
	mesh, _, _ := startWritableMesh(t, certifyChange)
	mesh.Publish(map[string][]byte{"set/inner/file": {1}})
	certifyTag(mesh, "set", "other")
	reader := openReader(t, mesh, client.Options{})
	isRowQuery := func(request *http.Request) bool {
		query, _ := parseSmallQuery(request)
		return query.Rows != nil
	}
	runBeforeRequest(mesh, isRowQuery, func() {
		certifyTag(mesh, "set/inner", "v1")
		mesh.Publish(map[string][]byte{"set/inner/file": {2}})
		certifyTag(mesh, "set", "v1")
		if _, err := reader.Refresh(t.Context()); err != nil {
			t.Error(err)
		}
	})
	if snapshot, err := reader.OpenSnapshot(t.Context(), client.SnapshotOptions{Directory: "set/inner", Tag: "v1"}); err == nil {
		if actual, err := snapshot.ReadFile("file"); err != nil || actual[0] != 1 {
			t.Errorf("ReadFile = %v, %v; expected [1], the version of the nearer tag", actual, err)
		}
	} else if !errors.Is(err, client.ErrNotFound) {
		t.Errorf("OpenSnapshot: err=%v, expected nil or ErrNotFound", err)
	}
}
