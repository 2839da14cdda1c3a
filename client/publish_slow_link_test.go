package client_test

import (
	"bytes"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func newReservation(mesh *apitest.Mesh) protocol.IntentRequest {
	return protocol.IntentRequest{
		Action: protocol.RegisterIntent, LastValidEpoch: mesh.Source.Archive.Genesis.Policy.ValidEpochCount, IsReservation: true,
		Operation: changeset.Operation{Kind: changeset.Add, Path: "reserved"},
	}
}

func postIntentRequest(t *testing.T, mesh *apitest.Mesh, request protocol.IntentRequest) {
	archive := mesh.Source.Archive
	body := bytes.NewReader(signing.Encode(signing.Sign(archive.PublisherKey, archive.ID, request)))
	post, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, mesh.Servers[0].URL+protocol.IntentsRoute, body)
	response, err := http.DefaultClient.Do(post)
	if err != nil {
		t.Error(err)
		return
	}
	_ = response.Body.Close()
}

// The changes of excluded paths stand for other updates, one of which has a reservation.
func TestUpdateRetriesBeyondItsTimeoutBesideAnotherReservation(t *testing.T) {
	t.Parallel()
	const timeout = 15 * time.Second
	var mesh *apitest.Mesh
	var endTime time.Time
	mesh, publisher := startBusyMesh(t, func(changeIndex int) []string {
		switch {
		case changeIndex == 0:
			postIntentRequest(t, mesh, newReservation(mesh))
		case changeIndex == 1:
			endTime = time.Now().Add(timeout + time.Second)
		case time.Now().After(endTime):
			return nil
		}
		return []string{fmt.Sprintf("directory/%d.log", changeIndex)}
	})
	serveIntents(t, mesh)
	publisher.Timeout = timeout
	if _, err := publisher.Publish(t.Context(), newDirectoryUpdate(), client.PublishOptions{Directory: "directory", IsExcluded: isLogPath}); err != nil {
		t.Errorf("Publish = %v, expected nil after the other updates", err)
	}
}

func TestWriterWaitsBeyondItsTimeoutForARenewedReservation(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	serveIntents(t, mesh)
	request := newReservation(mesh)
	sendRequest := func() {
		request.RenewalCount++
		postIntentRequest(t, mesh, request)
	}
	sendRequest()
	publisher.Timeout = 15 * time.Second
	done := make(chan error, 1)
	go func() {
		_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{})
		done <- err
	}()
	for deadline := time.Now().Add(publisher.Timeout + 3*time.Second); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		sendRequest()
	}
	isEarly := len(done) != 0
	request.Action = protocol.ReleaseIntent
	sendRequest()
	if err := <-done; err != nil || isEarly {
		t.Errorf("Publish = %v with isEarly=%t, expected nil after the release", err, isEarly)
	}
}

// The delay of each later request stands for the transfer of many paths over a slow uplink.
func TestKnownIssueSlowVerificationFailsACertifiedSave(t *testing.T) {
	t.Parallel()
	const timeout = 15 * time.Second
	var isCertified atomic.Bool
	mesh, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		defer isCertified.Store(true)
		return certifyChange(mesh, serverIndex, change)
	})
	for _, server := range mesh.Servers {
		serveWritable := server.GetFault()
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if isCertified.Load() {
				select {
				case <-time.After(timeout):
				case <-t.Context().Done():
					return
				}
			}
			serveWritable(writer, request, honest)
		})
	}
	publisher.Timeout = timeout
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{})
	if !isCertified.Load() {
		t.Fatalf("Publish = %v without a certified change", err)
	}
	knownissue.ExpectFailure(t, err == nil, "Publish = %v, although its change is certified", err)
}
