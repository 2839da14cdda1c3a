package client_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/intent"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// serveIntents adds the route for intents to a writable mesh, and returns the network between its servers.
func serveIntents(t *testing.T, mesh *apitest.Mesh) *transporttest.Mesh {
	network, ready := transporttest.NewMesh(), make(chan struct{})
	close(ready)
	// A cancelled request may still be running when the test ends. It must finish before the ledger closes.
	var mutex sync.RWMutex
	var isClosed bool
	for index, server := range mesh.Servers {
		service := intent.New(intent.Config{
			DataDirectory: t.TempDir(), Ledger: mesh.Source.Ledger, Network: network.Join(mesh.Source.Archive.ServerKeys[index].Public()),
			Ready: ready, Refresh: func(context.Context) error { return nil }, Logger: slog.New(slog.DiscardHandler),
		})
		interceptRoute(server, protocol.IntentsRoute, func(writer http.ResponseWriter, request *http.Request, _ func()) {
			mutex.RLock()
			defer mutex.RUnlock()
			if !isClosed {
				service.ServeHTTP(writer, request)
			}
		})
	}
	t.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		isClosed = true
		network.Close()
	})
	return network
}

// interceptRoute passes the requests for route to serve, in which serveNext runs the server's previous handler.
func interceptRoute(server *apitest.Server, route string, serve func(writer http.ResponseWriter, request *http.Request, serveNext func())) {
	previous := server.GetFault()
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if serveNext := func() { previous(writer, request, honest) }; request.URL.Path == route {
			serve(writer, request, serveNext)
		} else {
			serveNext()
		}
	})
}

func TestPublishCancelsTheAbandonedChangeOfAnotherMachine(t *testing.T) {
	t.Parallel()
	f := newRegisteredChangeFixture(t, "directory/file")
	publishStoredFile(t, f.openPublisher(t, t.TempDir()), client.PublishOptions{})
	if f.isChangeValid() {
		t.Error("the abandoned change is valid after a publish with another state directory")
	}
}

func TestDirectoryUpdateCancelsTheAbandonedAdditionOfAnotherMachine(t *testing.T) {
	t.Parallel()
	f := newRegisteredChangeFixture(t, "table/secret")
	_, err := f.openPublisher(t, t.TempDir()).Publish(t.Context(), []client.SourceFile{newSourceFile("table/new", storedText)}, client.PublishOptions{Directory: "table"})
	if err != nil || f.isChangeValid() {
		t.Errorf("Publish = %v with isChangeValid=%t, expected nil and false", err, f.isChangeValid())
	}
}

func TestRetirementCancelsTheAbandonedAdditionOfAnotherMachine(t *testing.T) {
	t.Parallel()
	f := newRegisteredChangeFixture(t, "table/secret")
	_, err := f.openPublisher(t, t.TempDir()).PlanRetirement(t.Context(), "table", client.RetireOptions{Recursive: true})
	if !errors.Is(err, client.ErrNotFound) || f.isChangeValid() {
		t.Errorf("PlanRetirement = %v with isChangeValid=%t, expected ErrNotFound and false", err, f.isChangeValid())
	}
}

func TestPublishCancelsNothingForTheIntentOfOtherPaths(t *testing.T) {
	t.Parallel()
	f := newRegisteredChangeFixture(t, "secret")
	if publishStoredFile(t, f.openPublisher(t, t.TempDir()), client.PublishOptions{}); !f.isChangeValid() {
		t.Error("the publish cancelled a change of another path")
	}
}

func TestPublishCancelsIfNoServerListsTheIntents(t *testing.T) {
	t.Parallel()
	f := newRegisteredChangeFixture(t, "directory/file")
	for _, key := range f.mesh.Source.Archive.ServerKeys[:2] {
		f.network.Leave(key.Public())
	}
	if publishStoredFile(t, f.openPublisher(t, t.TempDir()), client.PublishOptions{}); f.isChangeValid() {
		t.Error("the abandoned change is valid after a publish that reached no quorum for its listing")
	}
}

func TestDelayedListingsCountAsNoRenewals(t *testing.T) {
	t.Parallel()
	f := newRegisteredChangeFixture(t, "directory/file")
	startTime := time.Now()
	for _, server := range f.mesh.Servers {
		previous := server.GetFault()
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == protocol.IntentsRoute {
				writer = delayedWriter{writer, min(8*time.Since(startTime), 1500*time.Millisecond+time.Since(startTime))}
			}
			previous(writer, request, honest)
		})
	}
	publisher := f.openPublisher(t, t.TempDir())
	publisher.Timeout = time.Minute
	if publishStoredFile(t, publisher, client.PublishOptions{}); f.isChangeValid() {
		t.Error("the abandoned change is valid after a publish whose listings were delayed")
	}
}

type delayedWriter struct {
	http.ResponseWriter
	delay time.Duration
}

func (w delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	return w.ResponseWriter.Write(data)
}

func TestServersWithoutTheRouteHideNoIntent(t *testing.T) {
	t.Parallel()
	f := newRegisteredChangeFixture(t, "directory/file")
	for _, server := range f.mesh.Servers[1:] {
		interceptRoute(server, protocol.IntentsRoute, func(writer http.ResponseWriter, request *http.Request, _ func()) { http.NotFound(writer, request) })
	}
	if publishStoredFile(t, f.openPublisher(t, t.TempDir()), client.PublishOptions{}); f.isChangeValid() {
		t.Error("the abandoned change is valid after a publish, although one server lists its intent")
	}
}

// failIntentRequests leaves only the first server with the route, which is silent or answers 503.
func failIntentRequests(t *testing.T, mesh *apitest.Mesh, isSilent bool) {
	for index, server := range mesh.Servers {
		interceptRoute(server, protocol.IntentsRoute, func(writer http.ResponseWriter, request *http.Request, _ func()) {
			switch {
			case index > 0:
				http.NotFound(writer, request)
			case isSilent:
				<-t.Context().Done()
			default:
				http.Error(writer, "no quorum", http.StatusServiceUnavailable)
			}
		})
	}
}

func TestServersWithoutTheRouteHideNoFailedListing(t *testing.T) {
	t.Parallel()
	for _, isSilent := range []bool{true, false} {
		f := newRegisteredChangeFixture(t, "directory/file")
		failIntentRequests(t, f.mesh, isSilent)
		if publishStoredFile(t, f.openPublisher(t, t.TempDir()), client.PublishOptions{}); f.isChangeValid() {
			t.Errorf("isSilent=%t: the abandoned change is valid after a publish whose listing failed", isSilent)
		}
	}
}

func TestKnownIssueServerWithoutTheRouteHidesAFailedRegistration(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	failIntentRequests(t, mesh, true)
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{})
	knownissue.ExpectFailure(t, err != nil, "the change was sent, although no voter has its intent")
}

func TestPublishCancelsNoRunningPublish(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	serveIntents(t, mesh)
	submitted, released := make(chan struct{}), make(chan struct{})
	markSubmitted, release := sync.OnceFunc(func() { close(submitted) }), sync.OnceFunc(func() { close(released) })
	defer release()
	for _, server := range mesh.Servers {
		interceptRoute(server, protocol.ChangesRoute, func(_ http.ResponseWriter, _ *http.Request, serveNext func()) {
			markSubmitted()
			<-released
			serveNext()
		})
	}
	publisher.Timeout = 5 * time.Minute
	done := make(chan error, 1)
	go func() {
		defer markSubmitted()
		_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("a", storedText), newSourceFile("z", storedText)}, client.PublishOptions{})
		done <- err
	}()
	<-submitted
	publishStoredFile(t, openReader(t, mesh, client.Options{}).NewPublisher(mesh.Source.Archive.PublisherKey), client.PublishOptions{})
	release()
	if err, cancelledEpoch := <-done, mesh.Source.Current().Members.CancelledLastValidEpoch; err != nil || cancelledEpoch != 0 {
		t.Errorf("Publish = %v with cancelledEpoch=%d, expected nil and 0", err, cancelledEpoch)
	}
}

func TestPublishSendsNoUnregisteredChange(t *testing.T) {
	t.Parallel()
	var changeCount atomic.Int32
	mesh, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		changeCount.Add(1)
		return certifyChange(mesh, serverIndex, change)
	})
	network := serveIntents(t, mesh)
	for _, key := range mesh.Source.Archive.ServerKeys[1:] {
		network.Leave(key.Public())
	}
	publisher.Timeout = 2 * time.Second
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{})
	if !errors.Is(err, client.ErrUnavailable) || changeCount.Load() != 0 {
		t.Errorf("Publish = %v with changeCount=%d, expected ErrUnavailable and 0", err, changeCount.Load())
	}
}

func TestKnownIssueLyingServerHidesAnAbandonedChange(t *testing.T) {
	t.Parallel()
	f := newRegisteredChangeFixture(t, "directory/file")
	for _, server := range f.mesh.Servers { // Only the first answer counts.
		interceptRoute(server, protocol.IntentsRoute, func(writer http.ResponseWriter, _ *http.Request, _ func()) {
			_, _ = writer.Write(signing.Encode(protocol.IntentResult{}))
		})
	}
	publishStoredFile(t, f.openPublisher(t, t.TempDir()), client.PublishOptions{})
	knownissue.ExpectFailure(t, !f.isChangeValid(), "the abandoned change is valid after a publish whose server listed no intent")
}
