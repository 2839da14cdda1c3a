package client_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// FuzzAlteredAnswerGivesTheRightFileOrAnError replaces a span of each answer of the only server.
func FuzzAlteredAnswerGivesTheRightFileOrAnError(f *testing.F) {
	mesh, expected := apitest.Start(f, 1), content.DescribeBytes([]byte("current"))
	mesh.Publish(map[string][]byte{"directory/file": []byte("replaced"), "other": {1}})
	mesh.Publish(map[string][]byte{"directory/file": []byte("current")})
	f.Add(uint16(0), uint8(0), []byte{})
	for offset := uint16(0); offset < 1000; offset += 125 {
		f.Add(offset, uint8(1), []byte{1})
	}
	f.Fuzz(func(t *testing.T, offset uint16, removedCount uint8, inserted []byte) {
		mesh.Servers[0].SetFault(apitest.RewriteBody(func(_ *http.Request, body []byte) []byte {
			start := int(offset) % (len(body) + 1)
			return slices.Concat(body[:start], inserted, body[min(start+int(removedCount), len(body)):])
		}))
		isUnaltered := removedCount == 0 && len(inserted) == 0
		for _, reference := range []string{"directory/file", "sha256:" + expected.SHA256.String()} {
			reader := openReader(t, mesh, client.Options{})
			if actual, err := reader.Resolve(t.Context(), reference, 0); err == nil && actual.SHA256 != expected.SHA256 || err != nil && isUnaltered {
				t.Errorf("Resolve(%q) = %+v, %v, expected sha256=%s", reference, actual, err, expected.SHA256)
			}
		}
		if servers, err := openReader(t, mesh, client.Options{}).FetchServers(t.Context()); err == nil && len(servers) != 1 || err != nil && isUnaltered {
			t.Errorf("FetchServers = %+v, %v, expected one server", servers, err)
		}
	})
}
