package gateway

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestShutdownWaitsForALongDownload(t *testing.T) {
	const downloadDuration = 10 * time.Minute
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
		gateway.WaitForRequests(t.Context())
		if download.Err() == nil {
			t.Errorf("the shutdown waited %v for downloadDuration=%v", time.Since(startedAt), downloadDuration)
		}
	})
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
