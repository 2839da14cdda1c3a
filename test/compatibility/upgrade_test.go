package compatibility

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

var (
	releaseRevision = flag.String("release", "", "Git `revision` to upgrade from (default: skip the rolling upgrade)")
	releaseFormat   = flag.Int("format", 1, "`format` of the archive before the upgrade; the release must support it")
	acceleration    = flag.Int("accelerate", 5, "divide the policy's intervals by this factor")
	seed            = flag.Uint64("seed", 1, "seed of the keys and the workload")
)

// maxInterruptedWriteAge separates a write that was in progress from one that had stalled.
const maxInterruptedWriteAge = 10 * time.Second

var cancellationPattern = regexp.MustCompile(`context canceled|terminated signal received`)

// mixedMesh starts each server from the programs that a symbolic link names at that moment.
type mixedMesh struct {
	*testnet.Network
	t *testing.T
	// releaseDirectory and currentDirectory hold the two builds. linkPath is the network's binary directory.
	releaseDirectory, currentDirectory, linkPath string
	// startedNames lists the servers that were started since all were last verified.
	startedNames []string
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
func startReleasedMesh(t *testing.T) *mixedMesh {
	if *releaseRevision == "" {
		t.Skip("needs -release REVISION and the Git history, and takes minutes")
	}
	t.Parallel()
	directory, err := os.MkdirTemp("", "mirrormesh-upgrade-")
	requireSuccess(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs and records are in %s", directory)
		} else {
			requireSuccess(t, os.RemoveAll(directory))
		}
	})
	m := &mixedMesh{t: t, releaseDirectory: filepath.Join(directory, "release"), currentDirectory: filepath.Join(directory, "current"), linkPath: filepath.Join(directory, "bin")}
	runShell(t, `go build -trimpath -o "$1/" ./cmd/...`, m.currentDirectory)
	runShell(t, `git archive "$1" | tar -x -C "$2"; go build -C "$2" -trimpath -buildvcs=false -o "$3/" ./cmd/...`, *releaseRevision, t.TempDir(), m.releaseDirectory)
	requireSuccess(t, os.Symlink(m.releaseDirectory, m.linkPath))
	m.Network, err = testnet.Up(m.newContext(), testnet.Options{
		Topology:  testnet.Topology{Seed: *seed, OperatorCount: 10, ServerCount: 14, Acceleration: *acceleration, Format: *releaseFormat},
		Directory: filepath.Join(directory, "mesh"), BinaryDirectory: m.linkPath, Attached: true, Environment: []string{"GOMAXPROCS=2"},
	})
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, m.Down()) })
	return m
}

func (m *mixedMesh) newContext() context.Context {
	ctx, cancel := context.WithTimeout(m.t.Context(), waitTimeout+10*time.Minute/time.Duration(*acceleration))
	m.t.Cleanup(cancel)
	return ctx
}

// applyWith applies a fault that starts servers, with the programs of binaryDirectory.
func (m *mixedMesh) applyWith(binaryDirectory string, apply func(...string) error, names ...string) {
	m.t.Helper()
	requireSuccess(m.t, errors.Join(os.Remove(m.linkPath), os.Symlink(binaryDirectory, m.linkPath), apply(names...)))
	m.startedNames = append(m.startedNames, names...)
	requireSuccess(m.t, testnet.WaitUntilReady(m.newContext(), m.State().Select(testnet.Server.IsRunning)))
}

// restartWith restarts servers one at a time, each on the data that its previous version wrote.
func (m *mixedMesh) restartWith(binaryDirectory string, servers []testnet.Server) {
	m.t.Helper()
	for _, name := range testnet.Names(servers) {
		requireSuccess(m.t, m.Stop(name))
		m.applyWith(binaryDirectory, m.Start, name)
	}
	// A server that has attested answers challenges. Every auditor's next attestation then has the
	// audits that failed during the restarts, and no later one can add such a failure.
	m.waitForNewAttestations()
	m.waitForNewAttestations()
}

// waitForNewAttestations waits until every honest server has an attestation of every other that was signed after
// the call. Meanwhile a server may be unverified only for the audits that it missed while it was stopped.
func (m *mixedMesh) waitForNewAttestations() {
	m.t.Helper()
	missedAuditCauses := []audit.Cause{audit.CauseOpenChallenge, audit.CausePublicRead, audit.CauseAwaitingAudit}
	honest, ctx, startTime := m.State().Select(testnet.Server.IsResponsive), m.newContext(), time.Now()
	requireSuccess(m.t, testnet.WaitForEach(ctx, honest, func(observer testnet.Server) error {
		reports, err := observer.FetchServers(ctx)
		if err != nil {
			return testnet.Fatal(err)
		}
		for _, server := range honest {
			report := reports[server.ID]
			isExcused := slices.Contains(m.startedNames, server.Name) && slices.Contains(missedAuditCauses, audit.Cause(report.Cause))
			if !report.AttestedAt.After(startTime) {
				err = fmt.Errorf("%s has attested_at=%s, expected a time after %s", server.Name, report.AttestedAt, startTime)
			} else if report.State != testnet.StateVerified && !isExcused {
				return testnet.Fatal(fmt.Errorf("%s is %+v after the start of %v, expected verified", server.Name, report, m.startedNames))
			}
		}
		return err
	}))
}

// requireAllStayVerified waits until every honest server reports every other as verified, and
// requires that this lasts for two pass lifetimes.
func (m *mixedMesh) requireAllStayVerified(phase string) {
	m.t.Helper()
	honest, ctx := m.State().Select(testnet.Server.IsResponsive), m.newContext()
	requireSuccess(m.t, testnet.WaitForState(ctx, honest, honest, testnet.StateVerified))
	for deadline := time.Now().Add(2 * m.State().Topology.Policy().PassLifetime); time.Now().Before(deadline); time.Sleep(time.Second) {
		for _, observer := range honest {
			reports, err := observer.FetchServers(ctx)
			requireSuccess(m.t, err)
			for _, server := range honest {
				if report := reports[server.ID]; report.State != testnet.StateVerified {
					m.t.Fatalf("%s: %s reports %s as %+v, expected verified", phase, observer.Name, server.Name, report)
				}
			}
		}
	}
	m.startedNames = nil
	m.t.Logf("%s: %d servers stayed verified", phase, len(honest))
}

// startRecorder runs the client library of one version. stop ends the record and returns its path.
func (m *mixedMesh) startRecorder(binaryDirectory string, recorderSeed uint64) (stop func() string) {
	path := binaryDirectory + ".jsonl"
	command := exec.CommandContext(m.t.Context(), filepath.Join(binaryDirectory, testnet.TestnetBinaryName), "record", "--dir", m.Directory(),
		"--duration", "24h", "--output", path, "--seed", strconv.FormatUint(recorderSeed, 10), "--read-rate", "20", "--files", "64")
	messages, err := command.StderrPipe()
	requireSuccess(m.t, errors.Join(err, command.Start()))
	reader := bufio.NewReader(messages)
	firstLine, err := reader.ReadString('\n') // It is printed once the first files are saved.
	requireSuccess(m.t, err)
	return func() string {
		requireSuccess(m.t, command.Process.Signal(syscall.SIGTERM))
		otherLines, err := io.ReadAll(reader)
		err = errors.Join(err, command.Wait())
		if err != nil {
			m.t.Fatalf("record: %v\n%s%s", err, firstLine, otherLines)
		}
		return path
	}
}

func TestRollingUpgradeKeepsEveryPromise(t *testing.T) {
	m := startReleasedMesh(t)
	stopReleaseRecorder, stopCurrentRecorder := m.startRecorder(m.releaseDirectory, *seed), m.startRecorder(m.currentDirectory, *seed+1)
	// Each half has 5 voters and 2 other servers, so every quorum needs both versions.
	var halves [2][]testnet.Server
	voters := m.State().Select(func(server testnet.Server) bool { return server.Voter })
	for index, server := range append(voters, m.State().Select(func(server testnet.Server) bool { return !server.Voter })...) {
		halves[index%2] = append(halves[index%2], server)
	}
	m.restartWith(m.currentDirectory, halves[0])
	m.requireAllStayVerified("half upgraded")

	// Each version refills an empty disk from the mixed mesh, and excludes a cheat of the other.
	for index, binaryDirectory := range []string{m.currentDirectory, m.releaseDirectory} {
		wiped, cheat := halves[index][5], halves[index][6]
		m.applyWith(binaryDirectory, m.Wipe, wiped.Name)
		m.applyWith(binaryDirectory, func(names ...string) error { return m.SetByzantine("equivocate-inventory", names...) }, cheat.Name)
		requireSuccess(t, testnet.WaitForState(m.newContext(), m.State().Select(testnet.Server.IsResponsive), []testnet.Server{cheat}, testnet.StateExcluded))
		requireSuccess(t, m.Kill(cheat.Name))
	}
	// Three operators fail until the others have started to repair.
	failed := []testnet.Server{halves[0][3], halves[0][4], halves[1][4]}
	requireSuccess(t, m.Kill(testnet.Names(failed)...))
	m.requireAllStayVerified("half upgraded, three voters down")
	m.applyWith(m.currentDirectory, m.Start, testnet.Names(failed)...)

	m.restartWith(m.currentDirectory, halves[1][:6])
	m.requireAllStayVerified("upgraded")
	m.restartWith(m.releaseDirectory, halves[0][:2])
	m.requireAllStayVerified("two rolled back")

	m.checkRecords(stopReleaseRecorder(), stopCurrentRecorder())
}

func (m *mixedMesh) checkRecords(paths ...string) {
	program := filepath.Join(m.currentDirectory, testnet.TestnetBinaryName)
	output, err := exec.CommandContext(m.t.Context(), program, append([]string{"check"}, paths...)...).CombinedOutput()
	m.t.Logf("%s", output)
	if err != nil {
		m.t.Errorf("check: %v", err)
	}
}

func TestUpgradeOfServersAndFormatFailsNoReadOrSave(t *testing.T) {
	m := startReleasedMesh(t)
	stopReleaseRecorder, stopCurrentRecorder := m.startRecorder(m.releaseDirectory, *seed), m.startRecorder(m.currentDirectory, *seed+1)
	m.requireAllStayVerified("released")
	m.restartWith(m.currentDirectory, m.State().Servers)
	m.requireAllStayVerified("upgraded")
	releaseStopTime := time.Now()
	releaseRecord := stopReleaseRecorder() // The release's publisher does not support the new format.
	_, err := m.RunProduct(m.newContext(), "admin", "upgrade", "--key", m.State().AdminKey, "--yes")
	requireSuccess(t, err)
	m.requireAllStayVerified("new format")
	currentStopTime := time.Now()
	currentRecord := stopCurrentRecorder()
	m.checkRecords(releaseRecord, currentRecord)
	requireNoFailure(t, releaseRecord, releaseStopTime)
	requireNoFailure(t, currentRecord, currentStopTime)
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
	requireSuccess(t, err)
	record, err := history.Parse(bytes.NewReader(data))
	requireSuccess(t, err)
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
