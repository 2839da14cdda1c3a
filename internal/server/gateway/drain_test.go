package gateway

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

const downloadDuration = 10 * time.Minute

func TestShutdownWaitsForALongDownload(t *testing.T) {
	if waited := measureShutdownWait(t, math.MaxInt64); waited < downloadDuration {
		t.Errorf("the shutdown waited %v for downloadDuration=%v", waited, downloadDuration)
	}
}

func TestKnownIssueSystemdUnitCutsALongDownload(t *testing.T) {
	unit, err := os.ReadFile("../../../packaging/mirrormesh.service")
	stopTimeout := time.Duration(math.MaxInt64)
	if match := regexp.MustCompile(`(?m)^ExecStart=.* --stop-timeout (\S+)`).FindSubmatch(unit); match != nil {
		stopTimeout, err = time.ParseDuration(string(match[1]))
	}
	if err != nil {
		t.Fatal(err)
	}
	waited := measureShutdownWait(t, stopTimeout)
	knownissue.ExpectFailure(t, waited >= downloadDuration, "the shutdown waited %v for downloadDuration=%v", waited, downloadDuration)
}

// measureShutdownWait returns the virtual time for which a stop waits for a download of downloadDuration.
func measureShutdownWait(t *testing.T, stopTimeout time.Duration) (waited time.Duration) {
	gateway := &Gateway{config: Config{Logger: slog.New(slog.DiscardHandler)}, connections: newConnectionTable()}
	socket := new(clientSocket)
	gateway.connections.add(socket)
	synctest.Test(t, func(t *testing.T) {
		download, cancel := context.WithTimeout(t.Context(), downloadDuration)
		defer cancel()
		go func() {
			for {
				_ = socket.recordTransfer(nil)
				select {
				case <-download.Done():
					return
				case <-time.After(shutdownTimeout / 4):
				}
			}
		}()
		synctest.Wait()
		startedAt := time.Now()
		ctx, cancelWait := context.WithTimeout(t.Context(), stopTimeout)
		defer cancelWait()
		gateway.WaitForRequests(ctx)
		waited = time.Since(startedAt)
	})
	return waited
}

func TestSlowReaderInOneLongWriteIsNotStalled(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", generateData(32<<20), server)
	body := server.startStalledReader("/files/f", http.StatusOK)
	server.gateway.connections.mutex.Lock()
	socket := slices.Collect(maps.Keys(server.gateway.connections.sockets))[0]
	server.gateway.connections.mutex.Unlock()
	if socket.tcp == nil {
		t.Skip("this system reports no acknowledged bytes")
	}
	// Each check is dated long after the last write that returned.
	request, now := new(drainedRequest), time.Now()
	waitUntil := func(isStalled bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(drainPollInterval) {
			now = now.Add(time.Hour)
			if request.isStalled(socket, now) == isStalled {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("isStalled=%v, expected %v", !isStalled, isStalled)
			}
		}
	}
	waitUntil(false)
	waitUntil(true)
	if _, err := io.CopyN(io.Discard, body, 1<<20); err != nil {
		t.Fatal(err)
	}
	waitUntil(false)
}
