package plain_test

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

// Holders check an entry's SHA-256, but a publisher and enough cheating holders can certify a false one.
func TestWholeReadBySHA256FailsIfTheEntryIsFalse(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	holder, other := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(holder)
	for _, size := range testSizes {
		gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(size), holder)
		file := catalog.EditFile("f", func(file *lookup.File) { file.Object.SHA256[0] ^= 1 })
		for _, server := range []*gatewaytest.Server{holder, other} {
			for _, headers := range [][]string{nil, {"Range", "bytes=0-"}} {
				actual := server.Fetch("GET", "/sha256/"+file.Object.SHA256.String(), headers...)
				if actual.Status < http.StatusBadRequest && actual.ReadError == nil {
					t.Errorf("size=%d headers=%q: status=%d with a complete body, expected a failure", size, headers, actual.Status)
				}
			}
		}
	}
}
