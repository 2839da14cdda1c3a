package mesh

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// updateWithFailingHead replaces a local file with another of its size, through a proxy that refuses the file's HEAD.
// It returns the file's contents, which should be "new", and the error of the command.
func updateWithFailingHead(t *testing.T, buildCommand func(baseURL string) []string) (contents string, commandErr error) {
	testprogram.Require(t, "rclone")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	mesh.run("publish", mesh.writeTree(map[string][]byte{"file": []byte("new")}), "--as", "tree", "--key", mesh.State().PublisherKey)
	serverURL, err := url.Parse(mesh.State().Servers[0].PublicURL)
	mesh.require(err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead && request.URL.Path == "/files/tree/file" {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		httputil.NewSingleHostReverseProxy(serverURL).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	directory := mesh.writeTree(map[string][]byte{"tree/file": []byte("old")})
	localPath := filepath.Join(directory, "tree/file")
	mesh.require(os.Chtimes(localPath, time.Time{}, time.Unix(1_000_000, 0)))
	arguments := append(buildCommand(proxy.URL), "--retries=1", "--low-level-retries=1")
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, testprogram.BuildClientVariables(t)
	output, commandErr := command.CombinedOutput()
	t.Logf("%q: %v\n%s", arguments, commandErr, output)
	data, err := os.ReadFile(localPath)
	mesh.require(err)
	return string(data), commandErr
}

func TestManualsRcloneCommandSkipsNoFileAfterAFailedHead(t *testing.T) {
	contents, err := updateWithFailingHead(t, func(baseURL string) []string {
		return findManualCommand(t, "Copy or update a tree with rclone", baseURL)
	})
	if contents != "new" {
		t.Errorf("contents=%q error=%v, expected the new version", contents, err)
	}
}

// The threat model lists this fault of rclone as a limit: it decides without the server.
func TestRcloneOverHTTPSkipsAFileAfterAFailedHead(t *testing.T) {
	contents, err := updateWithFailingHead(t, func(baseURL string) []string { return buildRcloneHTTPCommand(baseURL, "copy") })
	if contents != "old" || err != nil {
		t.Errorf("contents=%q error=%v, expected the earlier file and exit code 0", contents, err)
	}
}
