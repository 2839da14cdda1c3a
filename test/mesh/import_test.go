package mesh

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// Other validators do not fail a download, since replicas have them. The hash must, even where no final check precedes the readers.
func TestImportRefusesBytesThatChangeBeforeTheirUpload(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	var downloadCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		text := "data"
		if request.Header.Get("Range") == "" && downloadCount.Add(1) > 1 {
			text = "DATA"
		}
		writer.Header().Set("ETag", `"`+text+`"`)
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(text))
	}))
	defer server.Close()
	list := filepath.Join(mesh.writeTree(map[string][]byte{"list": []byte(server.URL + "/a")}), "list")
	mesh.requireExitCode(1, "changed after it was listed", "publish", "--urls", list, "--as", "imported", "--key", mesh.State().PublisherKey, "--temporary-space", "1", "--incremental")
	mesh.requireExitCode(3, "not found", "get", "imported/a", "-o", "-")
}
