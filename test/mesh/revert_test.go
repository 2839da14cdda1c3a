package mesh

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func (m *testMesh) requireOutput(expected string, arguments ...string) {
	m.t.Helper()
	if actual := string(m.run(arguments...)); actual != expected {
		m.t.Errorf("%q printed %.200q, expected %.200q", arguments, actual, expected)
	}
}

func (m *testMesh) formatRevert(arguments ...string) []string {
	return append([]string{"revert", "--key", m.State().PublisherKey}, arguments...)
}

func TestRevertRestoresAnEpochWithoutALocalCopy(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	large := bytes.Repeat([]byte("large"), 1<<20)
	first, _ := mesh.publishVersion(map[string][]byte{"a": []byte("first"), "large": large, "kept": {1}, "kind/file": {2}, "empty": {}}, "--tag", "v1")
	mesh.publishVersion(map[string][]byte{"a": []byte("second"), "kept": {1}, "kind": {3}, "added": {4}}, "--replace", "--delete")
	mesh.requireText(mesh.run(mesh.formatRevert("store", "--tag", "v1", "--dry-run")...), "Dry run: 3 added, 1 replaced, 1 unchanged", "2 deleted")
	mesh.requireOutput("second", "get", "store/a", "-o", "-")
	mesh.requireText(mesh.run(mesh.formatRevert("store/", "--epoch", first)...), "Saved: 3 added, 1 replaced, 1 unchanged", "2 deleted", "/files/store/")
	mesh.requireOutput(string(mesh.run("ls", "-rl", "store", "--epoch", first)), "ls", "-rl", "store")
	mesh.requireOutput(string(large), "get", "store/large", "-o", "-")
	mesh.requireText(mesh.run(mesh.formatRevert("/", "--epoch", first, "--json")...), `"unchanged_count": 5`)
}

func TestRevertRestoresNoRetiredVersion(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	first, _ := mesh.publishVersion(map[string][]byte{"a": []byte("first"), "b": {1}, "c": {1}})
	mesh.publishVersion(map[string][]byte{"a": []byte("second"), "b": {2}, "c": {2}, "added": {4}}, "--replace")
	mesh.requireText(mesh.run(mesh.formatRevert("store/b", "--epoch", first)...), "0 added, 1 replaced, 0 unchanged", "/files/store/b")
	mesh.run("retire", "store/a", "--epoch", first, "--key", mesh.State().PublisherKey, "--reason", "personal data", "--yes")
	mesh.requireExitCode(4, "pass --skip-retired", mesh.formatRevert("store", "--epoch", first)...)
	mesh.requireExitCode(4, "personal data", mesh.formatRevert("store/a", "--epoch", first, "--skip-retired")...)
	mesh.requireText(mesh.run(mesh.formatRevert("store", "--epoch", first, "--skip-retired")...), "0 added, 1 replaced, 1 unchanged", "1 deleted")
	mesh.requireOutput("second", "get", "store/a", "-o", "-")

	mesh.requireExitCode(3, "not found", mesh.formatRevert("store/added", "--epoch", first)...)
	mesh.requireExitCode(2, "epoch tag", mesh.formatRevert("store")...)
	mesh.requireExitCode(2, "tag name", mesh.formatRevert("store", "--tag", "")...)
}

func TestPublishedTagSelectsItsVersionInEveryReader(t *testing.T) {
	testprogram.Require(t, "curl")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	firstTree := map[string][]byte{"sub/a b": []byte("first")}
	epoch, _ := mesh.publishVersion(firstTree, "--tag", "v1+x")
	mesh.publishVersion(firstTree, "--tag", "v1+x")
	second := mesh.writeTree(map[string][]byte{"sub/a b": []byte("second")})
	publish := []string{"publish", "--as", "store", "--key", mesh.State().PublisherKey, "--replace"}
	mesh.requireExitCode(1, "nothing was saved", append(publish, second, "--tag", "v1+x")...)
	mesh.requireExitCode(2, "tag name", append(publish, second, "--tag", "v 2")...)
	mesh.requireExitCode(2, "is one file", append(publish, second+"/sub/a b", "--tag", "v2")...)
	mesh.run(append(publish, second, "--tag", "unused", "--dry-run")...)
	mesh.requireOutput("first", "get", "store/sub/a b", "-o", "-")
	mesh.requireText(mesh.run(append(publish, second, "--tag", "v2")...), "Tag: v2")
	if tags := strings.Fields(string(mesh.run("tags", "store"))); len(tags) != 6 || tags[0] != "v1+x" || tags[1] != epoch {
		t.Errorf("tags=%q, expected v1+x of epoch=%s and v2", tags, epoch)
	}
	mesh.requireOutput("replaced  store/sub/a b\n", "diff", "v1+x", "v2", "store")
	mesh.requireExitCode(2, "or a tag", "diff", "v1+x", "v3", "store")

	serverURL := mesh.State().Servers[1].PublicURL
	mesh.requireOutput("first", "get", serverURL+"/files/store/sub/a%20b?tag=v1+x", "-o", "-")
	mesh.requireExitCode(2, "differs", "get", serverURL+"/files/store/sub/a%20b?tag=v1+x", "--tag", "v2")
	for _, baseURL := range []string{serverURL, mesh.startGateway(mesh.State().Servers[0])} {
		mesh.requireText(mesh.runCurl("--fail", "--location", baseURL+"/files/store/sub/a%20b?tag=v1+x"), "first")
		mesh.requireText(mesh.runCurl("--fail", "--location", baseURL+"/files/store/?tag=v1%2Bx"), "?epoch="+epoch)
		mesh.requireText(mesh.runCurl("--head", baseURL+"/metalink/store/sub/a%20b?tag=v1+x&pieces=all"), "Location: ?epoch="+epoch+"&pieces=all")
		for route, expected := range map[string]int{
			"/files/store/sub/?tag=v3": http.StatusNotFound, "/files/?tag=v2": http.StatusNotFound,
			"/files/store/?tag=": http.StatusBadRequest, "/files/store/?tag=v2&epoch=1": http.StatusBadRequest,
		} {
			mesh.requireStatus(expected, baseURL+route)
		}
	}
}
