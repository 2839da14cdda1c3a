package mesh

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// startGateway runs `mirrormesh gateway` with firstServer as its first contact, and returns its URL.
func (m *testMesh) startGateway(firstServer testnet.Server, flags ...string) string {
	m.t.Helper()
	command := exec.Command(filepath.Join(binaryDirectory, testnet.ProductBinaryName),
		"--archive", m.State().ArchiveFile, "--server", firstServer.PublicURL, "--json", "gateway", "--listen", "127.0.0.1:0")
	command.Args = append(command.Args, flags...)
	command.Env = append(os.Environ(), "MIRRORMESH_CACHE="+m.t.TempDir())
	output, err := command.StdoutPipe()
	m.require(err)
	m.require(command.Start())
	m.t.Cleanup(func() {
		m.require(command.Process.Signal(syscall.SIGTERM))
		m.require(command.Wait())
	})
	var started struct{ URL string }
	m.require(json.NewDecoder(output).Decode(&started))
	m.require(testnet.WaitUntil(m.newContext(), func() error {
		_, err := testnet.Fetch(m.t.Context(), started.URL+"/readyz")
		return err
	}))
	return started.URL
}

// runClient runs a third-party HTTP client in directory, and returns directory.
func runClient(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	testprogram.Require(t, arguments[0])
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, testprogram.BuildClientVariables(t)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%q: %v\n%s", arguments, err, output)
	}
	return directory
}

func requireFile(t *testing.T, path string, expected []byte) {
	t.Helper()
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("%s has %d bytes that differ from the expected %d: %v", path, len(actual), len(expected), err)
	}
}

func TestThirdPartyClientsGetTheRightBytesDespiteALiar(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 10})
	tree := buildAwkwardTree(t)
	source := mesh.writeTree(tree)
	mesh.run("publish", source, "--as", "tree", "--key", mesh.State().PublisherKey)
	const largeName = "sizes/8388609"
	// The Metalink is fetched while the liar is still honest, so that the liar is its first choice.
	metalink := mesh.runCurl("--fail", "--retry", "60", mesh.State().Servers[0].PublicURL+"/metalink/tree/"+largeName)
	firstURL := regexp.MustCompile(`priority="1">(.*)/blake3/`).FindSubmatch(metalink)[1]
	liar := mesh.State().Select(func(server testnet.Server) bool { return server.PublicURL == string(firstURL) })[0]
	mesh.require(mesh.SetByzantine("wrong-bytes", liar.Name))
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		actual, err := testnet.Fetch(t.Context(), liar.PublicURL+"/files/tree/"+largeName)
		if err == nil && bytes.Equal(actual, tree[largeName]) {
			return testnet.Fatal(fmt.Errorf("the liar %s sent the right bytes", liar.Name))
		}
		return err
	}))

	t.Run("aria2", func(t *testing.T) {
		directory := mesh.writeTree(map[string][]byte{"file.meta4": metalink})
		runClient(t, directory, "aria2c", "--metalink-file=file.meta4", "--uri-selector=inorder")
		requireFile(t, filepath.Join(directory, "8388609"), tree[largeName])
	})
	for name, baseURL := range map[string]string{"server": mesh.selectResponsive()[0].PublicURL, "gateway": mesh.startGateway(liar)} {
		treeURL := baseURL + "/files/tree"
		t.Run("curl from the "+name, func(t *testing.T) {
			directory := mesh.writeTree(map[string][]byte{"file": tree[largeName][:3_000_001]})
			runClient(t, directory, "curl", "-f", "-C", "-", "-o", "file", treeURL+"/"+largeName)
			requireFile(t, filepath.Join(directory, "file"), tree[largeName])
			mesh.requireStatus(http.StatusMovedPermanently, treeURL)
			mesh.requireStatus(http.StatusNotFound, treeURL+"/absent")
			mesh.requireStatus(http.StatusNotFound, treeURL+"/empty?epoch=0")
			mesh.requireStatus(http.StatusOK, baseURL+"/v1/epoch")
		})
		t.Run("wget from the "+name, func(t *testing.T) {
			directory := runClient(t, t.TempDir(), findManualCommand(t, "Copy or update a tree with wget", baseURL)...)
			// wget 1.21 requests this name correctly and then decodes it twice, with any server.
			_ = os.Rename(filepath.Join(directory, "tree/A.txt"), filepath.Join(directory, "tree/%41.txt"))
			if err := dataset.CompareTrees(source, filepath.Join(directory, "tree")); err != nil {
				t.Error(err)
			}
		})
		t.Run("rclone from the "+name, func(t *testing.T) {
			directory := runClient(t, t.TempDir(), buildRcloneHTTPCommand(baseURL, "copy")...)
			runClient(t, directory, buildRcloneHTTPCommand(baseURL, "check", "--download")...)
			runClient(t, directory, findManualCommand(t, "Compare a copy", baseURL)...)
			if err := dataset.CompareTrees(source, filepath.Join(directory, "tree")); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestCappedAndBlockingServersStayVerified(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	files := mesh.publishAndWait("data", 20, dataset.MixedSizes)
	refusals := map[int]func(*config.Public){
		http.StatusTooManyRequests:            func(public *config.Public) { public.BytesPerMonth = 1 },
		http.StatusUnavailableForLegalReasons: func(public *config.Public) { public.Blocked = []string{"data/"} },
	}
	index := 0
	for expected, configure := range refusals {
		server := mesh.selectServers(index)[0]
		settings := mesh.State().BuildConfig(server)
		configure(&settings.Public)
		mesh.require(mesh.Stop(server.Name))
		mesh.require(os.WriteFile(server.ConfigFile, settings.Encode(), 0o600))
		mesh.require(mesh.Start(server.Name))
		mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.selectServers(index)))
		mesh.requireStatus(expected, server.PublicURL+"/files/"+files[0].Path)
		index++
	}
	time.Sleep(mesh.policy.PassLifetime + mesh.policy.AuditInterval) // Every earlier pass has expired.
	mesh.waitForState(mesh.selectServers(0, 1), testnet.StateVerified)
	mesh.waitForHolders(files, 4)
	for _, file := range files {
		mesh.require(checkContent(file, mesh.run("get", file.Path, "-o", "-")))
	}
}
