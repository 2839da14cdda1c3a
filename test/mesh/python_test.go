package mesh

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// installWheel builds the wheel and installs it in a virtual environment outside the checkout, which
// inherits the packages of basePython. The result runs that environment's Python in a copy of python/tests.
func (m *testMesh) installWheel(basePython string) (runPython func(arguments ...string)) {
	directory := m.t.TempDir()
	for _, source := range []string{"python/mirrormesh", "python/tests", "packaging/wheel", "docs/manual"} {
		m.require(os.CopyFS(filepath.Join(directory, source), os.DirFS(filepath.Join("../..", source))))
	}
	environment := filepath.Join(directory, "virtual environment")
	variables := append(testprogram.BuildClientVariables(m.t), "PATH="+environment+"/bin:/usr/bin:/bin",
		"MIRRORMESH_ARCHIVE="+m.State().ArchiveFile, "PUBLISHER_KEY="+m.State().PublisherKey)
	python := basePython
	runPython = func(arguments ...string) {
		m.t.Helper()
		command := exec.CommandContext(m.newContext(), python, arguments...)
		command.Dir = filepath.Join(directory, "python/tests")
		command.Env = append(variables, "MIRRORMESH_CACHE="+m.t.TempDir()) // Bytes that an earlier run has cached would hide a fault.
		output, err := command.CombinedOutput()
		m.t.Logf("python %q:\n%s", arguments, output)
		m.require(err)
	}
	runPython("../../packaging/wheel/build_wheel.py", "v1.2.3-4-gabcdef0-dirty", runtime.GOOS+"/"+runtime.GOARCH,
		filepath.Join(binaryDirectory, "mirrormesh"), directory)
	runPython("-m", "venv", "--system-site-packages", "--without-pip", environment)
	python = filepath.Join(environment, "bin/python")
	runPython("-m", "pip", "install", "--quiet", "--no-index", "--find-links", directory, "mirrormesh")
	return runPython
}

func TestPythonReadsVerifiedBytesOrRaises(t *testing.T) {
	basePython := testprogram.FindInEnvironment(t, "python")
	testprogram.Require(t, "ps")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	runPython := mesh.installWheel(basePython)
	runPython("fixtures.py")
	runPython("-m", "unittest", "test_processes", "test_caches", "test_versions", "test_local_files")

	mesh.require(mesh.SetByzantine("wrong-bytes", mesh.selectNames(0)...))
	runPython("-m", "unittest", "test_reads")

	var listing struct{ Entries []client.File }
	mesh.require(json.Unmarshal(mesh.run("ls", "--json", "data/lost.zarr/depth/c/0/0"), &listing))
	for _, server := range mesh.State().Servers {
		mesh.require(os.RemoveAll(server.ObjectPath(listing.Entries[0].BLAKE3)))
	}
	runPython("-m", "unittest", "test_faults.LostChunkTest")

	// These sign no wrong bytes. Otherwise all servers would be excluded within seconds, and no read would reach one.
	mesh.require(mesh.SetByzantine("wrong-bytes-readers", mesh.selectNames(1, 2, 3)...))
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.selectServers(1, 2, 3)))
	runPython("-m", "unittest", "test_faults.WrongBytesTest")

	mesh.require(mesh.Kill(mesh.selectNames(0, 1, 2, 3)...))
	runPython("-m", "unittest", "test_faults.OutageTest")
}

func TestPythonWarnsOfEveryVersionWithoutAQuorum(t *testing.T) {
	basePython := testprogram.FindInEnvironment(t, "python")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	mesh.run("publish", mesh.writeTree(map[string][]byte{"a": []byte("first")}), "--as", "table", "--tag", "v1", "--key", mesh.State().PublisherKey)
	runPython := mesh.installWheel(basePython)
	mesh.require(mesh.Kill(mesh.selectNames(2, 3)...))
	runPython("-m", "unittest", "test_faults.NoQuorumTest")
}

func TestPythonAndHTTPReadARecoveredArchive(t *testing.T) {
	basePython := testprogram.FindInEnvironment(t, "python")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	state := mesh.State()
	mesh.run("publish", mesh.writeTree(map[string][]byte{"a": []byte("first")}), "--as", "table", "--key", state.PublisherKey)
	mesh.run("recover", "--config", state.Servers[0].ConfigFile, "--key", state.AdminKey, "--yes", "--output", filepath.Join(t.TempDir(), "recovery.json"))
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), state.Servers))
	mesh.installWheel(basePython)("-m", "unittest", "test_generations")
	for _, baseURL := range mesh.startEndpoints() {
		for _, route := range []string{"/files/table/a", "/files/absent", "/files/table/", "/files?list-type=2"} {
			mesh.requireStatus(http.StatusGone, baseURL+"/epochs/5000"+route)
		}
	}
	mesh.waitForPage(state.Servers[0].PublicURL+"/dashboard/changes", "table/a")
}
