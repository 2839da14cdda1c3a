package mesh

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// publishVersion publishes tree as the directory "store", and returns the epoch and the URL that the command prints.
func (m *testMesh) publishVersion(tree map[string][]byte, flags ...string) (epoch, url string) {
	m.t.Helper()
	var result struct {
		Epoch json.Number
		URL   string
	}
	output := m.run(append([]string{"publish", m.writeTree(tree), "--as", "store", "--key", m.State().PublisherKey, "--json"}, flags...)...)
	m.require(json.Unmarshal(output, &result))
	return result.Epoch.String(), result.URL
}

func (m *testMesh) requireText(actual []byte, expectedParts ...string) {
	m.t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(strings.Join(strings.Fields(string(actual)), " "), expected) {
			m.t.Errorf("output=%q, expected it to contain %q", actual, expected)
		}
	}
}

// waitForStatus waits until every server answers route with the expected status.
func (m *testMesh) waitForStatus(expected, route string) {
	m.t.Helper()
	for _, server := range m.State().Servers {
		m.require(testnet.WaitUntil(m.newContext(), func() error {
			if actual := m.runCurl("--output", os.DevNull, "--write-out", "%{http_code}", server.PublicURL+route); string(actual) != expected {
				return fmt.Errorf("%s answers %s with status=%s, expected %s", server.Name, route, actual, expected)
			}
			return nil
		}))
	}
}

func describeText(text string) dataset.File {
	return dataset.File{Path: text, ID: content.DescribeBytes([]byte(text)).ID}
}

func TestReplacedAndDeletedVersionsStayUntilTheyAreRetired(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	key := mesh.State().PublisherKey
	firstEpoch, firstURL := mesh.publishVersion(map[string][]byte{
		"index": []byte("old index"), "chunk": []byte("old chunk"), "a/b": []byte("directory"), "c": []byte("file"), "kept.log": []byte("log"),
	})
	second := map[string][]byte{"index": []byte("new index"), "copy": []byte("new index"), "a": []byte("now a file"), "c/d": []byte("now a directory")}
	mesh.requireExitCode(1, `"store/chunk"`, "publish", mesh.writeTree(second), "--as", "store", "--key", key, "--replace")
	mesh.publishVersion(map[string][]byte{"index": []byte("interim")}, "--replace", "--keep-extra")
	_, secondURL := mesh.publishVersion(second, "--replace", "--delete", "--exclude", "*.log")
	mesh.requireText(mesh.run("ls", "-r", "store"), "store/a store/c/d store/copy store/index store/kept.log")
	mesh.requireText(mesh.runCurl("--fail", secondURL+"index"), "new index")
	mesh.requireExitCode(3, "not found", "get", "store/chunk", "-o", "-")
	mesh.waitForStatus("404", "/files/store/chunk")

	// Old versions are repaired and audited.
	old := []dataset.File{describeText("old index"), describeText("old chunk")}
	mesh.require(mesh.Wipe("server-003"))
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		if count := len(mesh.selectHolders(old[0])) + len(mesh.selectHolders(old[1])); count != 8 {
			return fmt.Errorf("copyCount=%d, expected 8", count)
		}
		return nil
	}))
	mesh.waitForHolders(old, 4)
	mesh.requireText(mesh.runCurl("--fail", firstURL+"index", firstURL+"chunk"), "old index", "old chunk")
	mesh.requireText(mesh.run("get", "store/chunk", "--epoch", firstEpoch, "-o", "-"), "old chunk")
	mesh.requireText(mesh.run("get", "sha256:"+content.DescribeBytes([]byte("old index")).SHA256.String(), "-o", "-"), "old index")
	mesh.requireText(mesh.run("versions", "store/index"), firstEpoch+" superseded 9 store/index", "live 9 store/index", "Old versions: 2 (16 B)")
	mesh.requireText(mesh.run("status"), "Old versions 5 (38 B)")

	retire := func(arguments ...string) []byte {
		return mesh.run(append([]string{"retire", "--key", key, "--reason", "wrong"}, arguments...)...)
	}
	mesh.requireText(retire("store/index", "--epoch", firstEpoch), "Files to retire: 1")
	mesh.waitForStatus("410", "/epochs/"+firstEpoch+"/files/store/index")
	mesh.requireText(retire("store/index"), "without --all-versions: 1 (7 B)", "same bytes readable: 1 (9 B) store/copy")
	mesh.requireExitCode(3, "--all-versions", "retire", "store/chunk", "--key", key, "--reason", "wrong")
	mesh.requireText(retire("store", "-r", "--old-versions"), "Files to retire: 4")
	mesh.waitForStatus("410", "/blake3/"+old[1].ID.String())
	mesh.waitForStatus("404", "/files/store/chunk")
	mesh.requireText(retire("store", "-r", "--all-versions"), "Files to retire: 4")

	// The receipts of these files have not expired.
	for range 2 {
		mesh.run("admin", "purge", "store", "--key", mesh.State().AdminKey, "--yes")
	}
	mesh.waitForDeletion(old[1], func() {})
	again := map[string][]byte{"again": []byte("old chunk")}
	mesh.requireExitCode(1, `has the bytes of "store/chunk"`, "publish", mesh.writeTree(again), "--as", "store", "--key", key)
	_, thirdURL := mesh.publishVersion(again, "--allow-purged")
	mesh.requireText(mesh.runCurl("--fail", thirdURL+"again"), "old chunk")
}
