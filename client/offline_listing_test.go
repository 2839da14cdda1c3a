package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestCachedListingOfAPastEpochWaitsForSilentServersOnlyOnce(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	citedEpoch := mesh.Publish(map[string][]byte{"data/file": {1}})
	reader := openReader(t, mesh, client.Options{})
	collectValues(t, reader.Walk(t.Context(), "data", citedEpoch))
	setFaults := func(fault apitest.Fault) {
		for _, server := range mesh.Servers {
			server.SetFault(fault)
		}
	}
	// A listing that polls the silent servers exceeds this timeout.
	checkListing := func(stage string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if err := findError(reader.Walk(ctx, "data", citedEpoch)); err != nil {
			t.Fatalf("%s: Walk: %v", stage, err)
		}
	}
	waitUntil := func(description string, isDone func() bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timeout while waiting for %s", description)
			}
		}
	}
	blockRequests := func() (abortRequests context.CancelFunc) {
		ctx, cancel := context.WithCancel(t.Context())
		setFaults(func(http.ResponseWriter, *http.Request, http.Handler) {
			<-ctx.Done()
			panic(http.ErrAbortHandler)
		})
		return cancel
	}
	reader.MarkUnconfirmed()

	abortRequests := blockRequests()
	reader.AgeFailedConfirmation(2 * time.Second)
	checkListing("at the start of a retry")
	reader.AgeFailedConfirmation(time.Minute)
	checkListing("during the retry")
	abortRequests()
	waitUntil("the retry to fail", func() bool { return !reader.IsRetryingConfirmation() })
	abortRequests = blockRequests()
	checkListing("after the failed retry")
	if !reader.Epoch().IsUnconfirmed {
		t.Error("the epoch is confirmed, although no server has answered")
	}

	setFaults(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		honest.ServeHTTP(writer, request)
	})
	abortRequests()
	waitUntil("a confirmation", func() bool {
		checkListing("after the servers' return")
		return !reader.Epoch().IsUnconfirmed
	})
}

func TestKnownIssueFirstCachedListingWaitsForSilentServers(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	citedEpoch := mesh.Publish(map[string][]byte{"data/file": {1}})
	reader := openReader(t, mesh, client.Options{})
	collectValues(t, reader.Walk(t.Context(), "data", citedEpoch))
	for _, server := range mesh.Servers {
		server.SetFault(func(http.ResponseWriter, *http.Request, http.Handler) { <-t.Context().Done() })
	}
	reader.ExpireConfirmation()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	err := findError(reader.Walk(ctx, "data", citedEpoch))
	knownissue.ExpectFailure(t, err == nil, "Walk: %v", err)
}
