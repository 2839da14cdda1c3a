package client_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestFirstCachedListingWaitsForSilentServers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		citedEpoch := mesh.Publish(map[string][]byte{"data/file": {1}})
		reader := openReader(t, mesh, client.Options{})
		collectValues(t, reader.Walk(t.Context(), "data", citedEpoch))
		// A listing that waits for the silent servers until they time out exceeds each timeout. Only the first may wait at all.
		checkListing := func(stage string, timeout time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if err := findError(reader.Walk(ctx, "data", citedEpoch)); err != nil {
				t.Fatalf("%s: Walk: %v", stage, err)
			}
		}
		reader.ExpireCertificate()
		silence, endSilence := context.WithCancel(t.Context())
		setFaults(mesh.Servers, func(http.ResponseWriter, *http.Request, http.Handler) {
			<-silence.Done()
			panic(http.ErrAbortHandler)
		})
		checkListing("at first", 5*time.Second)
		for endAt := time.Now().Add(7 * time.Second); time.Now().Before(endAt); time.Sleep(100 * time.Millisecond) {
			checkListing("during the renewal", time.Second)
		}
		endSilence()
		checkListing("after the failed renewal", time.Second)
		if !reader.Epoch().IsUnconfirmed {
			t.Error("the epoch is confirmed, although no server has answered")
		}
		setFaults(mesh.Servers, nil)
		for deadline := time.Now().Add(time.Minute); reader.Epoch().IsUnconfirmed; time.Sleep(10 * time.Millisecond) {
			if checkListing("after the servers' return", 5*time.Second); time.Now().After(deadline) {
				t.Fatal("the epoch stays unconfirmed")
			}
		}
	})
}
