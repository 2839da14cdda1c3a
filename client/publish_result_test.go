package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestPublishDescribesItsEpochAfterAShortOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = time.Second
		var expectedRoot atomic.Pointer[client.Hash]
		mesh, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
			result := certifyChange(mesh, serverIndex, change)
			if expectedRoot.CompareAndSwap(nil, new(mesh.Source.Current().Header.ManifestRoot)) {
				mesh.Publish(map[string][]byte{"later": {1}})
			}
			return result
		})
		var outageStart atomic.Pointer[time.Time]
		for _, server := range mesh.Servers {
			serveWritable := server.GetFault()
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path == protocol.ChainRoute {
					if outageStart.CompareAndSwap(nil, new(time.Now())); time.Since(*outageStart.Load()) < outageDuration {
						writer.WriteHeader(http.StatusServiceUnavailable)
						return
					}
				}
				serveWritable(writer, request, honest)
			})
		}
		result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("added", storedText)}, client.PublishOptions{})
		require.NoError(t, err)
		if outageStart.Load() == nil || result.Epoch.ManifestRoot != *expectedRoot.Load() {
			t.Errorf("epoch=%+v after outageStart=%v, expected an outage and root=%s", result.Epoch, outageStart.Load(), expectedRoot.Load())
		}
	})
}
