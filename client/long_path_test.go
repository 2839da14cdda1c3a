package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestLongPathIsReadThroughAProxy(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if len(request.RequestURI) > 8000 {
			http.Error(writer, "invalid URL", http.StatusBadRequest)
			return
		}
		honest.ServeHTTP(writer, request)
	})
	reader, path := openReader(t, mesh, client.Options{}), strings.Repeat("中", 1100)
	for _, version := range []string{"1", "2", "3"} {
		contents := []byte(strings.Repeat(version, 2<<20))
		mesh.Publish(map[string][]byte{path: contents})
		reader.ExpireCertificate()
		checkRead(t, reader, path, contents)
	}
}
