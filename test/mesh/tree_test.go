package mesh

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// buildAwkwardTree returns empty files, duplicate content, names that need escaping, and sizes on each side
// of the chunk, group and span boundaries.
func buildAwkwardTree(t *testing.T) map[string][]byte {
	t.Helper()
	tree := map[string][]byte{"empty": {}, "directory/also empty": {}, "duplicate/first": []byte("same"), "duplicate/second": []byte("same")}
	for _, name := range []string{
		"with space.txt", "100%.txt", "%41.txt", "hash#tag", "what?.txt", "a+b&c=d;e", "c:d.txt", `back\slash`, "-dash", ".hidden",
		"caf\u00e9/r\u00e9sum\u00e9", "cafe\u0301/decomposed", "Case", "case", "<b>\"quoted\"'", "日本語/データ", "index.html", "archive.tar.gz", "trailing ",
	} {
		tree[name] = []byte("content of " + name)
	}
	for _, size := range []int64{1, 1023, 1024, 1025, 16383, 16384, 16385, 8<<20 + 1} {
		file := dataset.File{Path: fmt.Sprintf("sizes/%d", size)}
		data, err := io.ReadAll(file.NewReader(0, size))
		require.NoError(t, err)
		tree[file.Path] = data
	}
	return tree
}

func (m *testMesh) writeTree(tree map[string][]byte) string {
	m.t.Helper()
	directory := m.t.TempDir()
	for name, data := range tree {
		path := filepath.Join(directory, name)
		m.require(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o600)))
	}
	return directory
}

func (m *testMesh) runCurl(arguments ...string) []byte {
	m.t.Helper()
	command := exec.CommandContext(m.newContext(), "curl", append([]string{"--silent", "--show-error", "--noproxy", "*"}, arguments...)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		m.t.Fatalf("curl %q: %v: %s", arguments, err, &stderr)
	}
	return output
}

func (m *testMesh) requireStatus(expected int, arguments ...string) {
	m.t.Helper()
	actual := m.runCurl(append([]string{"--output", os.DevNull, "--write-out", "%{http_code}"}, arguments...)...)
	if string(actual) != strconv.Itoa(expected) {
		m.t.Errorf("curl %.200q: status %s, expected %d", arguments, actual, expected)
	}
}

func TestMeshesOfEverySizeReturnTheTreeByteForByte(t *testing.T) {
	t.Parallel()
	for _, operatorCount := range []int{1, 4, 7, 10} {
		t.Run(fmt.Sprintf("operators=%d", operatorCount), func(t *testing.T) {
			// These meshes keep the default policy, and are used the moment that `up` returns.
			mesh := startMesh(t, testnet.Topology{OperatorCount: operatorCount, Acceleration: 1})
			servers := mesh.State().Servers
			if epoch, err := servers[0].FetchLatestEpoch(t.Context()); err != nil || epoch.FileCount != 0 {
				t.Fatalf("FetchLatestEpoch = %+v, %v, expected an empty archive", epoch, err)
			}
			mesh.requireExitCode(3, "tree/empty", "get", "tree/empty", "-o", "-")
			mesh.requireStatus(http.StatusNotFound, servers[0].PublicURL+"/files/tree/empty")

			tree := buildAwkwardTree(t)
			source, certificatePath := mesh.writeTree(tree), filepath.Join(t.TempDir(), "certificate")
			for range 2 { // Repeating a publish is harmless.
				mesh.run("publish", source, "--as", "tree", "--key", mesh.State().PublisherKey, "--certificate", certificatePath)
			}
			mesh.run("certificate", "verify", certificatePath)
			for index, name := range slices.Sorted(maps.Keys(tree)) {
				escapedPath := (&url.URL{Path: "/files/tree/" + name}).EscapedPath()
				for offset, route := range []string{escapedPath, fmt.Sprintf("/sha256/%X", sha256.Sum256(tree[name])), fmt.Sprintf("/blake3/%x", blake3.Sum256(tree[name]))} {
					server := servers[(index+offset)%len(servers)]
					if actual := mesh.runCurl("--fail", server.PublicURL+route); !bytes.Equal(actual, tree[name]) {
						t.Errorf("%s%s returned %d bytes that differ from the %d of %q", server.PublicURL, route, len(actual), len(tree[name]), name)
					}
				}
			}
			outputDirectory := filepath.Join(t.TempDir(), "output")
			mesh.run("get", "-r", "tree", "-o", outputDirectory)
			mesh.require(dataset.CompareTrees(source, outputDirectory))
			expectedRange := tree["sizes/16385"][16380:]
			if actual := mesh.run("get", "tree/sizes/16385", "--range", "16380-16384", "-o", "-"); !bytes.Equal(actual, expectedRange) {
				t.Errorf("get --range = %x, expected %x", actual, expectedRange)
			}
			if actual := mesh.runCurl("--fail", "--range", "-5", servers[0].PublicURL+"/files/tree/sizes/16385"); !bytes.Equal(actual, expectedRange) {
				t.Errorf("curl --range = %x, expected %x", actual, expectedRange)
			}
			mesh.requireOneRootPerEpoch()
		})
	}
}

func TestMalformedInputIsRefusedAndHarmsNothing(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	file := mesh.publish("data", 5, dataset.MixedSizes)[0]
	state := mesh.State()
	server := state.Servers[0]
	directory := mesh.writeTree(map[string][]byte{"garbage": []byte("\x00\xffgarbage"), "unknown.toml": []byte("\nunknown_key = 1\n")})
	garbage := filepath.Join(directory, "garbage")

	for _, route := range []string{"/v1/evidence", "/v1/changes", "/v1/uploads", "/v1/challenge"} {
		mesh.requireStatus(http.StatusBadRequest, "--data-binary", "@"+garbage, server.PublicURL+route)
	}
	for _, route := range []string{"/blake3/xyz", "/sha256/00", "/v1/holders/xyz", "/v1/epochs/-1", "/v1/objects/" + file.ID.String() + "?size=-1"} {
		mesh.requireStatus(http.StatusBadRequest, server.PublicURL+route)
	}
	for route, expected := range map[string]string{"/files/a%00b": "NUL", "/files/%ff": "UTF-8"} {
		mesh.requireStatus(http.StatusNotFound, server.PublicURL+route)
		if actual := mesh.runCurl(server.PublicURL + route); !bytes.Contains(actual, []byte(expected)) {
			t.Errorf("GET %s = %q, expected it to name the cause %q", route, actual, expected)
		}
	}
	mesh.requireStatus(http.StatusRequestedRangeNotSatisfiable, "--range", "99999999999-", server.PublicURL+"/files/"+file.Path)
	for _, address := range []string{server.Listeners.Public, server.Listeners.Peer, server.Listeners.Admin} {
		connection, err := net.Dial("tcp", address)
		mesh.require(err)
		_, _ = io.Copy(connection, file.NewReader(0, 1<<16)) // The server may close the connection first.
		mesh.require(connection.Close())
	}

	mesh.requireExitCode(2, "..", "publish", garbage, "--as", "a/../b", "--key", state.PublisherKey)
	mesh.requireExitCode(1, "directory", "publish", garbage, "--as", "data", "--key", state.PublisherKey)
	mesh.requireExitCode(1, "--replace", "publish", garbage, "--as", file.Path, "--key", state.PublisherKey)
	mesh.requireExitCode(1, "publisher", "publish", garbage, "--as", "new", "--key", state.AdminKey)
	mesh.requireExitCode(1, garbage, "publish", garbage, "--as", "new", "--key", garbage)
	mesh.requireExitCode(1, garbage, "ls", "--archive", garbage)
	mesh.requireExitCode(2, "hexadecimal", "get", "blake3:xyz")
	mesh.requireExitCode(2, "9-2", "get", file.Path, "--range", "9-2")
	mesh.requireExitCode(6, "evidence", "evidence", "verify", garbage)
	mesh.requireExitCode(6, "certificate", "certificate", "verify", garbage)
	mesh.requireExitCode(1, "line 2", "serve", "--config", filepath.Join(directory, "unknown.toml"))

	mesh.publishAndWait("later", 5, dataset.MixedSizes)
	mesh.requireSavedFiles()
	if epoch, err := server.FetchLatestEpoch(t.Context()); err != nil || epoch.FileCount != len(mesh.files) {
		t.Errorf("FetchLatestEpoch = %+v, %v, expected %d files", epoch, err, len(mesh.files))
	}
}
