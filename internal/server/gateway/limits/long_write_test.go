package limits_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

func TestSlowReaderInOneLongWriteIsNotStalled(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(32<<20), server)
	body := server.StartStalledReader("/files/f", http.StatusOK)
	socket := server.Gateway.Connections.ListSockets()[0]
	if !socket.CanSendFile() {
		t.Skip("this system reports no acknowledged bytes")
	}
	// Each check is dated long after the last write that returned.
	request, now := new(limits.DrainedRequest), time.Now()
	waitUntil := func(isStalled bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(limits.DrainPollInterval) {
			now = now.Add(time.Hour)
			if request.IsStalled(socket, now) == isStalled {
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
