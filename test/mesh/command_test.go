package mesh

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/benchmark"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

// runTestnet runs mirrormesh-testnet with its temporary files in a directory of the test.
func runTestnet(t *testing.T, temporaryDirectory string, arguments ...string) (stdout string, exitCode int) {
	t.Helper()
	command := exec.Command(filepath.Join(binaryDirectory, testnet.TestnetBinaryName), arguments...)
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory, "GOMAXPROCS=2")
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if _, isExit := errors.AsType[*exec.ExitError](err); err != nil && !isExit {
		t.Fatal(err)
	}
	t.Logf("%v: %v\n%s", arguments, command.ProcessState, &stderr)
	return string(output), command.ProcessState.ExitCode()
}

func TestTheDocumentedCommandsControlAMesh(t *testing.T) {
	directory := prepareTest(t)
	meshDirectory := filepath.Join(directory, "mesh")
	run := func(expectedCode int, name string, arguments ...string) {
		t.Helper()
		if _, actual := runTestnet(t, directory, append([]string{name, "--dir", meshDirectory}, arguments...)...); actual != expectedCode {
			t.Fatalf("%s %v: exit code %d, expected %d", name, arguments, actual, expectedCode)
		}
	}
	run(2, "up", "--operators", "4", "--servers", "3")
	run(0, "up", "--operators", "4", "--servers", "5", "--sybil-servers", "2", "--seed", "3")
	t.Cleanup(func() { run(0, "down") })
	run(1, "up", "--operators", "4")
	mesh := &testMesh{t: t, policy: membership.DefaultPolicy()}
	reopen := func() testnet.State {
		var err error
		mesh.Network, err = testnet.Open(meshDirectory)
		mesh.require(err)
		return mesh.State()
	}
	started := reopen().Servers
	file := mesh.publish("data", 1, dataset.FixedSize(50_000))[0]

	var document struct {
		Servers []map[string]any `json:"servers"`
	}
	data, err := os.ReadFile(filepath.Join(meshDirectory, "testnet.json"))
	mesh.require(errors.Join(err, json.Unmarshal(data, &document)))
	for _, field := range []string{"name", "id", "operator", "voter", "sybil", "public_url", "admin_url", "data_directory", "pid"} {
		if len(document.Servers) != 7 || document.Servers[1][field] == nil {
			t.Fatalf("testnet.json lists %v, expected 7 servers with the field %q", document.Servers, field)
		}
	}

	run(2, "fault", "kill")
	run(2, "fault", "byzantine", "server-001", "unknown-kind")
	run(1, "fault", "kill", "server-001", "unknown-server")
	run(0, "fault", "kill", "server-001")
	if actual := reopen().Servers[1]; actual.PID != 0 || started[1].IsRunning() {
		t.Errorf("after kill: %+v, expected no process", actual)
	}
	for _, arguments := range [][]string{
		{"start", "server-001"}, {"partition", "server-001", "server-002"}, {"pause", "server-002"}, {"heal"}, {"resume", "server-002"},
		{"byzantine", "server-003", "wrong-bytes"},
	} {
		run(0, "fault", arguments...)
	}
	if actual := reopen().Select(testnet.Server.IsRunning); len(actual) != len(started) {
		t.Errorf("%v are running, expected all %d", testnet.Names(actual), len(started))
	}

	trace := fmt.Sprintf("path\toffset_us\tbyte_range\n%[1]s\t2000\n%[1]s\t0\t100-199\n%[1]s\t0\t49000-\nblake3:%[2]s\t0\t-7\nabsent\t0\n", file.Path, file.ID)
	tracePath, historyPath := filepath.Join(mesh.writeTree(map[string][]byte{"trace": []byte(trace)}), "trace"), filepath.Join(directory, "history")
	run(2, "load", "--trace", tracePath, "--history", tracePath)
	run(0, "load", "--trace", tracePath, "--history", historyPath, "--digest")
	data, err = os.ReadFile(historyPath)
	mesh.require(err)
	records, err := load.ReadHistory(bytes.NewReader(data))
	if err != nil || len(records) != 5 || !strings.Contains(records[4].Error, "not found") {
		t.Fatalf("history = %+v, %v, expected 5 records, the last one not found", records, err)
	}
	for index, span := range [][2]int64{{0, 50_000}, {100, 100}, {49_000, 1000}, {49_993, 7}} {
		if actual := records[index]; actual.Index != index || actual.Error != "" || actual.ByteCount != span[1] || actual.SHA256 != file.ComputeSHA256(span[0], span[1]) {
			t.Errorf("record = %+v, expected %d bytes from offset %d", actual, span[1], span[0])
		}
	}

	running := reopen().Servers
	run(0, "down")
	if slices.ContainsFunc(running, testnet.Server.IsRunning) {
		t.Error("a server is running after down")
	}
}

// requireNoNetworkLeft checks that a command removed its temporary network.
func requireNoNetworkLeft(t *testing.T, directory string) {
	t.Helper()
	if actual, err := filepath.Glob(filepath.Join(directory, "*", "testnet.json")); err != nil || len(actual) > 0 {
		t.Errorf("Glob = %v, %v, expected no network to remain", actual, err)
	}
}

func TestTheDemoReportsEachEventAndCleansUp(t *testing.T) {
	directory := prepareTest(t)
	require.NoError(t, dataset.Write(directory, dataset.Plan(1, "source", 300, dataset.FixedSize(3000))))
	output, exitCode := runTestnet(t, directory, "demo", filepath.Join(directory, "source"), "--accelerate", strconv.Itoa(*acceleration))
	for _, expected := range []string{"Valid save certificate", "caught", "Valid evidence", "not excluded", "repaired", "0 failed, 0 wrong bytes", "every promise held"} {
		if exitCode != 0 || !strings.Contains(output, expected) {
			t.Fatalf("demo: exit code %d, expected 0 and %q in:\n%s", exitCode, expected, output)
		}
	}
	requireNoNetworkLeft(t, directory)
}

func TestTheBenchmarkRunsEveryCase(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the benchmark needs Linux")
	}
	directory := prepareTest(t)
	output, exitCode := runTestnet(t, directory, strings.Fields("benchmark --json --cases all --operators 8 --servers 12 --accelerate 5 --rate 20 --files 50 "+
		"--large-files 3 --huge-file-bytes 3000000 --processes 2 --clients 2 --warmup 1s --duration 2s --idle-duration 1s --downtime 5s")...)
	var report benchmark.Report
	if err := json.Unmarshal([]byte(output), &report); err != nil || exitCode != 0 {
		t.Fatalf("benchmark: exit code %d, %v, with the output:\n%s", exitCode, err, output)
	}
	if report.Idle == nil || report.Idle.Memory.MeanResidentBytes == 0 || report.Saves.Count == 0 || len(report.Reads) != len(benchmark.ListCases())-1 {
		t.Errorf("report = %s, expected every case", report)
	}
	for _, result := range report.Reads {
		if result.ByteCount == 0 || result.ServerCPUMicrosecondsPerRead == 0 || result.ClientCPUMicrosecondsPerRead == 0 {
			t.Errorf("%s, expected bytes and CPU time", result)
		}
	}
	requireNoNetworkLeft(t, directory)
}

func TestHostsThatRunOnePlanFormOneMesh(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	directory := prepareTest(t)
	// No lease covers 127.255.0.0/16. The PID separates concurrent runs of this test.
	hostPrefix := fmt.Sprintf("127.255.%d.", os.Getpid()%256)
	hosts := []string{hostPrefix + "1", hostPrefix + "2"}
	meshes := make([]*testMesh, len(hosts))
	var group errgroup.Group
	for index, host := range hosts {
		mesh := &testMesh{t: t, policy: membership.DefaultPolicy()}
		meshes[index] = mesh
		ctx := mesh.newContext()
		group.Go(func() (err error) {
			mesh.Network, err = testnet.Up(ctx, testnet.Options{
				Topology: testnet.Topology{Seed: 5, OperatorCount: 4, ServerCount: 6}, Hosts: hosts, Host: host,
				Directory: filepath.Join(directory, host), BinaryDirectory: binaryDirectory, Attached: true,
			})
			if err == nil {
				t.Cleanup(func() { mesh.require(mesh.Down()) })
			}
			return err
		})
	}
	meshes[0].require(group.Wait())
	meshes[1].files = meshes[0].publish("data", 10, dataset.MixedSizes)
	for _, mesh := range meshes {
		mesh.require(mesh.Kill("server-003"))
	}
	if first, second := meshes[0].selectResponsive(), meshes[1].selectResponsive(); len(first) != 3 || len(second) != 2 {
		t.Errorf("the hosts run %v and %v, expected 3 and 2 servers", testnet.Names(first), testnet.Names(second))
	}
	meshes[1].requireSavedFiles()
}
