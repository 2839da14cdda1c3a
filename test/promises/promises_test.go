// Package promises records a mesh of real processes under a seeded schedule of faults, and checks
// the record against every promise. Its flags turn the short default run into a full one, and -soak
// selects a run of over an hour that also checks the servers' resources.
package promises

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history/recorder"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

var (
	acceleration    = flag.Int("accelerate", 10, "divide the policy's intervals and the schedule by this factor")
	seed            = flag.Uint64("seed", 1, "seed of the keys, the workload and the faults")
	operatorCount   = flag.Int("operators", 10, "number of operators")
	serverCount     = flag.Int("servers", 18, "number of servers")
	cycleCount      = flag.Int("cycles", 1, "number of cycles of the fault schedule")
	readRate        = flag.Float64("read-rate", 30, "reads a second")
	writeRate       = flag.Float64("write-rate", 2, "writes a second")
	outputDirectory = flag.String("output", "", "directory for the mesh and its record, which is kept (default: a temporary one)")
	binaryDirectory = flag.String("binaries", "", "directory of mirrormesh and mirrormesh-testnet (default: build them)")
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	network := startNetwork(t, testnet.Topology{Seed: *seed, OperatorCount: *operatorCount, ServerCount: *serverCount, Acceleration: *acceleration}, *outputDirectory)
	recording := startRecording(t, network, "record.jsonl", recorder.Options{
		Seed: *seed, ReadsPerSecond: *readRate, WritesPerSecond: *writeRate, FileCount: 256, ObserverCount: 8,
	})
	faults := newSchedule(t, network)
	for range *cycleCount {
		faults.runCycle(t.Context())
	}
	require.NoError(t, faults.checkProcesses())
	recording.stopAndCheck(t)
}

// recording is a running recorder.
type recording struct {
	path string
	// stop ends the record with its final reads, and returns the recorder's error.
	stop func() error
}

// startRecording returns when the recorder's first files are saved.
func startRecording(t *testing.T, network *testnet.Network, fileName string, options recorder.Options) recording {
	file, err := os.Create(filepath.Join(network.Directory(), fileName))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	ready, done := make(chan struct{}), make(chan struct{})
	// Shared paths add several epochs a second, which would leave a slow disk too far behind to answer a miss probe.
	options.RecordsRedirects, options.SharesPaths = true, options.OnMissProbe == nil
	options.OnReady = func() { close(ready) }
	var recordErr error
	go func() {
		defer close(done)
		recordErr = errors.Join(recorder.Run(ctx, network, options, file), file.Close())
	}()
	stop := func() error {
		cancel()
		<-done
		return recordErr
	}
	t.Cleanup(func() { _ = stop() }) // stopAndCheck reports the error.
	select {
	case <-ready:
	case <-done:
		t.Fatalf("the recorder ended before its first files were saved: %v", recordErr)
	case <-time.After(3 * time.Minute):
		t.Fatal("the first files were not saved within 3 minutes")
	}
	return recording{path: file.Name(), stop: stop}
}

// stopAndRequireNoViolation ends the record, and returns it with its report.
func (r recording) stopAndRequireNoViolation(t *testing.T) (history.Record, *history.Report) {
	require.NoError(t, r.stop())
	data, err := os.ReadFile(r.path)
	require.NoError(t, err)
	record, err := history.Parse(bytes.NewReader(data))
	require.NoError(t, err)
	report, err := history.Check([]history.Record{record}, nil)
	require.NoError(t, err)
	t.Logf("%s\n%s", r.path, report)
	if err := report.Err(); err != nil {
		t.Error(err)
	}
	return record, report
}

// stopAndCheck ends the record, requires that it exercises and keeps every promise, and returns it.
func (r recording) stopAndCheck(t *testing.T) history.Record {
	record, report := r.stopAndRequireNoViolation(t)
	// Loopback has no link to overload. `wide-area run --event burst --record` exercises that promise.
	unexercised := slices.DeleteFunc(report.ListUnexercised(), func(name string) bool { return name == history.PromiseOverload })
	if len(unexercised) > 0 {
		t.Errorf("the schedule did not exercise %q", unexercised)
	}
	return record
}

// startNetwork grows a mesh from `mirrormesh init`. Its directory stays if t fails or if directory names it.
func startNetwork(t *testing.T, topology testnet.Topology, directory string) *testnet.Network {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	t.Parallel()
	binaries := *binaryDirectory
	if binaries == "" {
		binaries = t.TempDir()
		command := exec.Command("go", "build", "-trimpath", "-o", binaries, "../../cmd/...")
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("go build: %v\n%s", err, output)
		}
	}
	if directory == "" {
		// Servers that sync to one disk stall each other for longer than the accelerated timeouts.
		var err error
		directory, err = os.MkdirTemp(cmp.Or(os.Getenv("TMPDIR"), "/dev/shm"), "mirrormesh-promises-")
		if err != nil {
			directory, err = os.MkdirTemp("", "mirrormesh-promises-")
		}
		require.NoError(t, err)
		t.Cleanup(func() {
			if !t.Failed() {
				require.NoError(t, testnet.RemoveDirectory(directory))
			}
		})
	}
	topology.FromInit = true
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	network, err := testnet.Up(ctx, testnet.Options{
		Topology: topology, Directory: directory, BinaryDirectory: binaries, Attached: true, Environment: []string{"GOMAXPROCS=2"},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Down()) })
	return network
}
