// Package mesh tests the promises of the design on meshes of real processes, through the command
// line and the public HTTP routes only.
package mesh

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// The deadlines of promises P1 and P4 hold in real time under every policy.
const (
	exclusionDeadline = 60 * time.Second
	repairDeadline    = 120 * time.Second
)

var (
	acceleration      = flag.Int("accelerate", 10, "divide the policy's intervals, and the 10-minute pause, by this factor")
	runningSybilCount = flag.Int("sybil-processes", 20, "number of the 700 admitted Sybil servers that run as processes")
)

var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	binaryDirectory, err = os.MkdirTemp("", "mirrormesh-binaries-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	if signal.Ignored(os.Interrupt) { // The programs would inherit that, and tests interrupt them.
		signal.Notify(make(chan os.Signal, 1), os.Interrupt)
	}
	exitCode := m.Run()
	if err := os.RemoveAll(binaryDirectory); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode)
}

var buildBinaries = sync.OnceValue(func() error {
	// Listing the source directories makes their files inputs of the test cache.
	for _, root := range []string{"../../client", "../../cmd", "../../internal"} {
		if err := filepath.WalkDir(root, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	command := exec.Command("go", "build", "-trimpath", "-o", binaryDirectory, "../../cmd/...")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
})

// selectParentDirectory prefers memory unless TMPDIR is set: hundreds of servers that sync to one
// disk stall each other for longer than the accelerated timeouts.
func selectParentDirectory() string {
	const memoryDirectory, minAvailableBytes = "/dev/shm", 8 << 30
	if availableBytes, _, err := backend.OS.DiskSpace(memoryDirectory); err == nil && availableBytes >= minAvailableBytes && os.Getenv("TMPDIR") == "" {
		return memoryDirectory
	}
	return os.TempDir()
}

// testMesh is a running network whose methods fail the test on an error.
type testMesh struct {
	*testnet.Network
	t      *testing.T
	policy membership.Policy
	// files are the generated files that have been saved.
	files []dataset.File
	// hasFormerCheats is set once a cheat has been restarted as an honest server.
	hasFormerCheats bool
}

// prepareTest marks t as parallel, builds the programs, and returns a new directory that stays if t fails.
func prepareTest(t *testing.T) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts server processes")
	}
	t.Parallel()
	directory, err := os.MkdirTemp(selectParentDirectory(), "mirrormesh-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	err = errors.Join(err, buildBinaries())
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs are in %s", directory)
		} else if err := testnet.RemoveDirectory(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

// startMesh calls [createMesh] and starts the servers.
func startMesh(t *testing.T, topology testnet.Topology) *testMesh {
	t.Helper()
	mesh := createMesh(t, topology)
	mesh.require(mesh.Grow(mesh.newContext()))
	mesh.startServers()
	return mesh
}

// createMesh calls [prepareTest] and creates a mesh that begins with `mirrormesh init`. When t ends,
// it checks that no server has crashed and that no honest one has been excluded.
func createMesh(t *testing.T, topology testnet.Topology) *testMesh {
	t.Helper()
	directory := prepareTest(t)
	topology.FromInit = topology.Format == 0 // init creates only the latest format.
	topology.ServerCount = cmp.Or(topology.ServerCount, topology.OperatorCount)
	topology.Acceleration = cmp.Or(topology.Acceleration, *acceleration)
	mesh := &testMesh{t: t, policy: topology.Policy()}
	var err error
	mesh.Network, err = testnet.Create(testnet.Options{
		Topology: topology, Directory: directory, BinaryDirectory: binaryDirectory, Attached: true, Environment: []string{"GOMAXPROCS=2"},
	})
	mesh.require(err)
	t.Cleanup(func() {
		if err := errors.Join(mesh.checkHonestServers(), mesh.Down()); err != nil {
			t.Error(err)
		}
	})
	return mesh
}

func (m *testMesh) startServers() {
	m.t.Helper()
	names := testnet.Names(m.State().Servers)
	m.require(m.Start(names[:min(len(names), m.State().Topology.ServerCount+*runningSybilCount)]...))
	m.require(m.WaitUntilWritable(m.newContext()))
}

func (m *testMesh) require(err error) {
	m.t.Helper()
	require.NoError(m.t, err)
}

// newContext bounds one step that has no promised deadline: 2 minutes of real time, plus 60 audit
// intervals (3 minutes when accelerated, 30 under the default policy).
func (m *testMesh) newContext() context.Context {
	return m.newContextWithin(2*time.Minute + 60*m.policy.AuditInterval)
}

func (m *testMesh) newContextWithin(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	m.t.Cleanup(cancel)
	return ctx
}

// violationVerdict matches the log line of a verdict that no accident explains. A false receipt is not
// among them, since an accident can destroy a file just after its receipt.
var violationVerdict = regexp.MustCompile(`msg="audit failed" .* outcome=(misconduct|withholding|false_verdicts|public_read .* the plain route differs) .*`)

func (m *testMesh) checkHonestServers() error {
	ctx, state := context.Background(), m.State()
	hadCheats := m.hasFormerCheats || slices.ContainsFunc(state.Servers, func(server testnet.Server) bool { return server.Byzantine != "" })
	var errs []error
	for _, server := range state.Servers {
		if server.PID != 0 && !server.IsRunning() {
			errs = append(errs, fmt.Errorf("%s exited by itself:\n%s", server.Name, server.ReadLogTail()))
		}
		if log, err := os.ReadFile(server.LogFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err) // A server that never started has no log.
		} else if bytes.Contains(log, []byte("goroutine ")) {
			errs = append(errs, fmt.Errorf("%s holds a stack trace", server.LogFile))
		} else if line := violationVerdict.Find(log); line != nil && !hadCheats {
			errs = append(errs, fmt.Errorf("%s failed an honest server for a protocol violation: %s", server.Name, line))
		}
	}
	errs = append(errs, testnet.WaitForEach(m.newContext(), m.selectObservers(), func(observer testnet.Server) error {
		reports, err := observer.FetchServers(ctx)
		for _, server := range state.Servers {
			if report := reports[server.ID]; server.Byzantine == "" && report.State == testnet.StateExcluded {
				return testnet.Fatal(fmt.Errorf("the honest server %s is excluded: %s", server.Name, report.Reason))
			}
		}
		return err
	}))
	return errors.Join(errs...)
}

func (m *testMesh) selectResponsive() []testnet.Server {
	return m.State().Select(func(server testnet.Server) bool { return server.IsResponsive() && server.Impairment == "" })
}

// selectServers returns the servers with the given indexes, in their current state.
func (m *testMesh) selectServers(indexes ...int) []testnet.Server {
	servers := make([]testnet.Server, len(indexes))
	for position, index := range indexes {
		servers[position] = m.State().Servers[index]
	}
	return servers
}

func (m *testMesh) selectNames(indexes ...int) []string {
	return testnet.Names(m.selectServers(indexes...))
}

// selectHolders returns the servers that store file.
func (m *testMesh) selectHolders(file dataset.File) []testnet.Server {
	return m.State().Select(func(server testnet.Server) bool {
		return server.HasObject(file.ID)
	})
}

// run runs the product's command line, and returns its standard output.
func (m *testMesh) run(arguments ...string) []byte {
	m.t.Helper()
	output, err := m.RunProduct(m.newContext(), arguments...)
	m.require(err)
	return output
}

// requireExitCode runs the product's command line, and checks its exit code and its message.
func (m *testMesh) requireExitCode(expectedCode int, expectedMessage string, arguments ...string) {
	m.t.Helper()
	_, err := m.RunProduct(m.newContext(), arguments...)
	exitErr, _ := errors.AsType[*exec.ExitError](err)
	if exitErr == nil || exitErr.ExitCode() != expectedCode {
		m.t.Errorf("%v: error = %v, expected exit code %d", arguments, err, expectedCode)
	} else if _, message, _ := strings.Cut(err.Error(), exitErr.Error()); !strings.Contains(message, expectedMessage) {
		m.t.Errorf("%v: message = %q, expected it to contain %q", arguments, message, expectedMessage)
	}
}
