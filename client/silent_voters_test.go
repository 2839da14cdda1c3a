package client_test

import (
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// delayConfirmations makes servers wait for delay before they answer a query with Refresh.
func delayConfirmations(delay time.Duration, servers ...*apitest.Server) {
	for _, server := range servers {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			encoded, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(request.URL.Path, protocol.SmallQueryRoute))
			if query, err := protocol.ParseQuery(encoded); err == nil && query.Refresh {
				select {
				case <-time.After(delay):
				case <-request.Context().Done():
					return
				}
			}
			honest.ServeHTTP(writer, request)
		})
	}
}

func TestReadDoesNotWaitForServersThatCannotConfirm(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		reference      string
		epoch          uint64
		answeringCount int
	}{
		"path":                 {"file", 0, 1},
		"epoch":                {"file", 1, 1},
		"hash":                 {"blake3:" + content.DescribeBytes([]byte("data")).ID.String(), 0, 1},
		"every server answers": {"file", 0, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := apitest.Start(t, 4)
			epoch := mesh.Publish(map[string][]byte{"file": []byte("data")})
			isolateServers(mesh.Servers...)
			delayConfirmations(time.Hour, mesh.Servers...)
			for _, server := range mesh.Servers[test.answeringCount:] {
				server.SetFault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() })
			}
			var warningCount atomic.Int32
			reader := openReader(t, mesh, client.Options{OnUnconfirmed: func(client.Epoch) { warningCount.Add(1) }})
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			if _, err := reader.Read(ctx, test.reference, client.ReadOptions{Epoch: test.epoch * epoch}, io.Discard); err != nil || warningCount.Load() != 1 {
				t.Errorf("Read: err=%v, warningCount=%d; expected no error and 1 warning", err, warningCount.Load())
			}
		})
	}
}

func TestReadWaitsForASlowConfirmationOfAConnectedServer(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("old")})
	isolateServers(mesh.Servers[0])
	mesh.Publish(map[string][]byte{"file": []byte("new")})
	delayConfirmations(time.Hour, mesh.Servers[0])
	delayConfirmations(4*time.Second, mesh.Servers[1:]...)
	reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL, OnUnconfirmed: func(epoch client.Epoch) {
		t.Errorf("epoch=%d is reported as unconfirmed", epoch.Number)
	}})
	checkRead(t, reader, "file", []byte("new"))
}
