package compatibility

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

var (
	releaseRevision = flag.String("release", "", "Git `revision` to upgrade from (default: skip the upgrade)")
	releaseFormat   = flag.Int("format", 1, "`format` of the archive before the upgrade; the release must support it")
	acceleration    = flag.Int("accelerate", 5, "divide the policy's intervals by this factor")
	seed            = flag.Uint64("seed", 1, "seed of the keys and the workload")
)

// maxInterruptedWriteAge separates a write that was in progress from one that had stalled.
const maxInterruptedWriteAge = 10 * time.Second

var cancellationPattern = regexp.MustCompile(`context canceled|terminated signal received`)

// upgradedMesh starts each server from the programs that a symbolic link names at that moment.
type upgradedMesh struct {
	*testnet.Network
	t *testing.T
	// releaseDirectory and currentDirectory hold the two builds. linkPath is the network's binary directory.
	releaseDirectory, currentDirectory, linkPath string
}

func runShell(t *testing.T, script string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "bash", append([]string{"-euo", "pipefail", "-c", script, "bash"}, arguments...)...)
	command.Dir, command.Env = "../..", append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// startReleasedMesh builds both versions, and starts every server from the release.
func startReleasedMesh(t *testing.T, operatorCount, serverCount int) *upgradedMesh {
	if *releaseRevision == "" {
		t.Skip("needs -release REVISION and the Git history, and takes minutes")
	}
	t.Parallel()
	directory, err := os.MkdirTemp("", "mirrormesh-upgrade-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs and records are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	m := &upgradedMesh{t: t, releaseDirectory: filepath.Join(directory, "release"), currentDirectory: filepath.Join(directory, "current"), linkPath: filepath.Join(directory, "bin")}
	runShell(t, `go build -trimpath -o "$1/" ./cmd/...`, m.currentDirectory)
	runShell(t, `git archive "$1" | tar -x -C "$2"; go build -C "$2" -trimpath -buildvcs=false -o "$3/" ./cmd/...`, *releaseRevision, t.TempDir(), m.releaseDirectory)
	require.NoError(t, os.Symlink(m.releaseDirectory, m.linkPath))
	m.Network, err = testnet.Up(m.newContext(), testnet.Options{
		Topology:  testnet.Topology{Seed: *seed, OperatorCount: operatorCount, ServerCount: serverCount, Acceleration: *acceleration, Format: *releaseFormat},
		Directory: filepath.Join(directory, "mesh"), BinaryDirectory: m.linkPath, Attached: true, Environment: []string{"GOMAXPROCS=2"},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, m.Down()) })
	return m
}

func (m *upgradedMesh) newContext() context.Context {
	ctx, cancel := context.WithTimeout(m.t.Context(), waitTimeout+10*time.Minute/time.Duration(*acceleration))
	m.t.Cleanup(cancel)
	return ctx
}

// requireAllStayVerified waits until every honest server reports every other as verified, and
// requires that this lasts for two pass lifetimes.
func (m *upgradedMesh) requireAllStayVerified(phase string) {
	m.t.Helper()
	honest, ctx := m.State().Select(testnet.Server.IsResponsive), m.newContext()
	require.NoError(m.t, testnet.WaitForState(ctx, honest, honest, testnet.StateVerified))
	for deadline := time.Now().Add(2 * m.State().Topology.Policy().PassLifetime); time.Now().Before(deadline); time.Sleep(time.Second) {
		for _, observer := range honest {
			reports, err := observer.FetchServers(ctx)
			require.NoError(m.t, err)
			for _, server := range honest {
				if report := reports[server.ID]; report.State != testnet.StateVerified {
					m.t.Fatalf("%s: %s reports %s as %+v, expected verified", phase, observer.Name, server.Name, report)
				}
			}
		}
	}
	m.t.Logf("%s: %d servers stayed verified", phase, len(honest))
}

// startRecorder runs the client library of one version. stop ends the record and returns its path.
func (m *upgradedMesh) startRecorder(binaryDirectory string, recorderSeed uint64) (stop func() string) {
	path := binaryDirectory + ".jsonl"
	command := exec.CommandContext(m.t.Context(), filepath.Join(binaryDirectory, testnet.TestnetBinaryName), "record", "--dir", m.Directory(),
		"--duration", "24h", "--output", path, "--seed", strconv.FormatUint(recorderSeed, 10), "--read-rate", "20", "--files", "64")
	messages, err := command.StderrPipe()
	require.NoError(m.t, errors.Join(err, command.Start()))
	reader := bufio.NewReader(messages)
	firstLine, err := reader.ReadString('\n') // It is printed once the first files are saved.
	require.NoError(m.t, err)
	return func() string {
		require.NoError(m.t, command.Process.Signal(syscall.SIGTERM))
		otherLines, err := io.ReadAll(reader)
		err = errors.Join(err, command.Wait())
		if err != nil {
			m.t.Fatalf("record: %v\n%s%s", err, firstLine, otherLines)
		}
		return path
	}
}

// checkRecord judges one record alone. The checker would extend the last observations of one over the time until the next.
func (m *upgradedMesh) checkRecord(path string) {
	program := filepath.Join(m.currentDirectory, testnet.TestnetBinaryName)
	output, err := exec.CommandContext(m.t.Context(), program, "check", path).CombinedOutput()
	m.t.Logf("%s", output)
	if err != nil {
		m.t.Errorf("check: %v", err)
	}
}

// recordWorkload runs the client library of one version while every server stays verified, and allows it no failure.
func (m *upgradedMesh) recordWorkload(phase, binaryDirectory string, recorderSeed uint64) {
	stopRecorder := m.startRecorder(binaryDirectory, recorderSeed)
	m.requireAllStayVerified(phase)
	stopTime := time.Now()
	recordPath := stopRecorder()
	requireNoFailure(m.t, recordPath, stopTime)
	m.checkRecord(recordPath)
}

// replacePrograms stops every server, and starts each from the current build.
func (m *upgradedMesh) replacePrograms() {
	names := testnet.Names(m.State().Servers)
	require.NoError(m.t, errors.Join(m.Stop(names...), os.Remove(m.linkPath), os.Symlink(m.currentDirectory, m.linkPath), m.Start(names...)))
	require.NoError(m.t, testnet.WaitUntilReady(m.newContext(), m.State().Servers))
}

// runProduct returns the standard output of a command that must succeed.
func (m *upgradedMesh) runProduct(arguments ...string) string {
	m.t.Helper()
	output, err := m.RunProduct(m.newContext(), arguments...)
	require.NoError(m.t, err)
	return string(output)
}

// downloadArchive returns a new directory with every live file.
func (m *upgradedMesh) downloadArchive() string {
	directory := filepath.Join(m.t.TempDir(), "copy")
	m.runProduct("get", "-r", "/", "-o", directory)
	return directory
}

// The manual's procedure: stop every server, replace the programs, start the servers, and upgrade the format.
func TestUpgradeKeepsEveryFileAndPromise(t *testing.T) {
	m := startReleasedMesh(t, 10, 14)
	m.recordWorkload("released", m.releaseDirectory, *seed)
	// A save follows every change that the stopped recorder left pending.
	sourcePath, certificatePath := filepath.Join(t.TempDir(), "source"), filepath.Join(t.TempDir(), "certificate.json")
	require.NoError(t, os.WriteFile(sourcePath, []byte("saved"), 0o600))
	_, err := m.Publish(m.newContext(), sourcePath, "before-upgrade", "--certificate", certificatePath)
	require.NoError(t, err)
	releasedCopy := m.downloadArchive()
	checkStoredData := func(phase string) {
		m.requireAllStayVerified(phase)
		runShell(t, `diff -r "$1" "$2"`, releasedCopy, m.downloadArchive())
		m.runProduct("certificate", "verify", certificatePath)
	}

	m.replacePrograms()
	// An empty disk is refilled and a cheat is excluded in the old format.
	mirrors := m.State().Select(func(server testnet.Server) bool { return !server.Voter })
	require.NoError(t, errors.Join(m.Wipe(mirrors[0].Name), m.SetByzantine("equivocate-inventory", mirrors[1].Name)))
	require.NoError(t, testnet.WaitForState(m.newContext(), m.State().Select(testnet.Server.IsResponsive), mirrors[1:2], testnet.StateExcluded))
	require.NoError(t, m.Kill(mirrors[1].Name))
	checkStoredData("new programs")
	if *releaseFormat < membership.LatestFormat {
		_, err = m.Publish(m.newContext(), sourcePath, "refused")
		requireUpgradeRefusal(t, err)
		m.runProduct("admin", "upgrade", "--key", m.State().AdminKey, "--yes")
		checkStoredData("new format")
	}
	m.recordWorkload("new workload", m.currentDirectory, *seed+1)
}

// isInterruptedWrite reports whether the only error of a recent write is that its recorder was stopped at stopTime.
// A write that had failed before keeps that earlier error.
func isInterruptedWrite(event history.Event, stopTime time.Time) bool {
	stop := history.Millis(stopTime.UnixMilli())
	return event.Write.Epoch == 0 && event.End >= stop && event.Start >= stop-history.Millis(maxInterruptedWriteAge.Milliseconds()) &&
		cancellationPattern.MatchString(event.Write.Error)
}

// requireNoFailure is stricter than the checker, which allows retries. A plain HTTP read fails
// while its own server restarts, so the checker alone judges those.
func requireNoFailure(t *testing.T, recordPath string, stopTime time.Time) {
	data, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	record, err := history.Parse(bytes.NewReader(data))
	require.NoError(t, err)
	readCount, writeCount := 0, 0
	for _, event := range record.Events {
		if read := event.Read; read != nil && read.Client != "" {
			readCount++
			if read.Outcome == history.OutcomeError {
				t.Errorf("%s: read at time=%d: %+v", recordPath, event.Start, *read)
			}
		}
		if write := event.Write; write != nil {
			writeCount++
			if write.Error != "" && !isInterruptedWrite(event, stopTime) {
				t.Errorf("%s: write at time=%d: %+v", recordPath, event.Start, *write)
			}
		}
	}
	t.Logf("%s: readCount=%d writeCount=%d", recordPath, readCount, writeCount)
	if readCount == 0 || writeCount == 0 {
		t.Errorf("%s has no reads or no writes", recordPath)
	}
}
