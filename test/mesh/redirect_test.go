package mesh

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// waitForDestinations waits until 100 requests for fileURL from readerAddress are redirected to exactly the servers at indexes.
func (m *testMesh) waitForDestinations(fileURL, readerAddress string, indexes ...int) {
	m.t.Helper()
	expected := map[string]bool{}
	for _, server := range m.selectServers(indexes...) {
		expected[server.PublicURL] = true
	}
	m.require(testnet.WaitUntil(m.newContext(), func() error {
		actual := map[string]bool{}
		locations := m.runCurl("--header", "X-Forwarded-For: "+readerAddress, "--write-out", "%{redirect_url}\n", fileURL+"?[1-100]")
		for location := range strings.Lines(string(locations)) {
			baseURL, _, _ := strings.Cut(location, "/version/")
			actual[baseURL] = true
		}
		if !maps.Equal(actual, expected) {
			return fmt.Errorf("destinations of reader=%s are %v, expected %v", readerAddress, actual, expected)
		}
		return nil
	}))
}

func TestStableAddressRedirectsOnlyToNearUsableMirrors(t *testing.T) {
	const usReader, otherReader = "192.0.2.1", "198.51.100.1"
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7})
	state, tree := mesh.State(), buildAwkwardTree(t)
	source := mesh.writeTree(tree)
	mesh.run("publish", source, "--as", "tree", "--key", state.PublisherKey)
	var rows []byte
	for index, server := range state.Servers {
		rows = fmt.Appendf(rows, "%s,%s,500\n", server.Name, []string{"us", "eu"}[index/4])
	}
	files := mesh.writeTree(map[string][]byte{"servers.csv": rows, "regions": []byte("192.0.2.0/24 us\n"), "new": []byte("new")})
	mesh.run("admin", "regions", "eu,us", "--servers", filepath.Join(files, "servers.csv"), "--key", state.AdminKey)
	address := mesh.startGateway(state.Servers[0],
		"--redirect", "--region", "eu", "--region-map", filepath.Join(files, "regions"), "--trusted-proxy", "127.0.0.1/32")
	mesh.run("admin", "address", address, "--key", state.AdminKey)
	fileURL := address + "/files/tree/sizes/16385"
	mesh.waitForDestinations(fileURL, otherReader, 4, 5, 6)
	mesh.waitForDestinations(fileURL, usReader, 0, 1, 2, 3)

	mesh.requireStatus(http.StatusOK, "--head", fileURL)
	mesh.requireStatus(http.StatusNotFound, address+"/files/tree/absent")
	mesh.requireStatus(http.StatusServiceUnavailable, "--header", "X-Forwarded-Proto: https", fileURL)
	mesh.runCurl("--fail", "--output", filepath.Join(files, "archive.json"), address+"/archive.json")
	mesh.run("ls", "tree", "--archive", filepath.Join(files, "archive.json"))
	if metalink := mesh.runCurl(address + "/metalink/tree/sizes/1"); !bytes.Contains(metalink, []byte(address+"/blake3/")) {
		t.Errorf("the Metalink lacks address=%s: %s", address, metalink)
	}
	for program, command := range map[string][]string{
		"wget":             findManualCommand(t, "Copy or update a tree with wget", address),
		"rclone":           findManualCommand(t, "Copy or update a tree with rclone", address),
		"rclone over HTTP": buildRcloneHTTPCommand(address, "copy"),
	} {
		t.Run(program, func(t *testing.T) {
			directory := runClient(t, t.TempDir(), command...)
			_ = os.Rename(filepath.Join(directory, "tree/A.txt"), filepath.Join(directory, "tree/%41.txt")) // wget 1.21 decodes twice.
			if err := dataset.CompareTrees(source, filepath.Join(directory, "tree")); err != nil {
				t.Error(err)
			}
		})
	}
	for _, task := range []string{"Update a file", "Resume a file"} {
		t.Run(task, func(t *testing.T) {
			replacer := strings.NewReplacer("FILE", "16385", "PATH", "tree/sizes/16385", "/epochs/N", "")
			command := strings.Fields(replacer.Replace(strings.Join(findManualCommand(t, task, address), " ")))
			requireFile(t, filepath.Join(runClient(t, t.TempDir(), command...), "16385"), tree["sizes/16385"])
		})
	}
	t.Run("aria2", func(t *testing.T) {
		directory := runClient(t, t.TempDir(), "aria2c", fileURL)
		requireFile(t, filepath.Join(directory, "16385"), tree["sizes/16385"])
	})
	mesh.run("publish", filepath.Join(files, "new"), "--as", "tree/sizes/16385", "--replace", "--key", state.PublisherKey)
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		if actual := mesh.runCurl("--fail", "--location", fileURL); string(actual) != "new" {
			return fmt.Errorf("the replaced path has size=%d", len(actual))
		}
		return nil
	}))

	mesh.require(mesh.SetByzantine("wrong-bytes", state.Servers[0].Name))
	mesh.waitForDestinations(fileURL, usReader, 1, 2, 3)
	mesh.require(mesh.Kill(state.Servers[1].Name))
	mesh.waitForDestinations(fileURL, usReader, 2, 3)
	settings := state.BuildConfig(state.Servers[1])
	settings.Public.BytesPerMonth = 1
	mesh.require(os.WriteFile(state.Servers[1].ConfigFile, settings.Encode(), 0o600))
	mesh.require(mesh.Start(state.Servers[1].Name))
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.selectServers(1)))
	mesh.waitForState(mesh.selectServers(1), testnet.StateVerified)
	mesh.require(mesh.Pause(state.Servers[2].Name))
	mesh.waitForDestinations(fileURL, usReader, 3)
}
