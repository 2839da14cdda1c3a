// Package promises records a mesh of real processes under a seeded schedule of faults, and checks
// the record against every promise. Its flags turn the short default run into a full one or a soak.
package promises

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/history/recorder"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testnet"
)

var (
	acceleration    = flag.Int("accelerate", 10, "divide the policy's intervals and the schedule by this factor")
	seed            = flag.Uint64("seed", 1, "seed of the keys, the workload and the faults")
	operatorCount   = flag.Int("operators", 10, "number of operators")
	serverCount     = flag.Int("servers", 18, "number of servers")
	cycleCount      = flag.Int("cycles", 1, "number of cycles of the fault schedule")
	sparedCount     = flag.Int("spared", 0, "number of servers that never restart, whose resources are sampled into resources.tsv")
	readRate        = flag.Float64("read-rate", 30, "reads a second")
	writeRate       = flag.Float64("write-rate", 2, "writes a second")
	outputDirectory = flag.String("output", "", "directory for the mesh and its record, which is kept (default: a temporary one)")
	binaryDirectory = flag.String("binaries", "", "directory of mirrormesh and mirrormesh-testnet (default: build them)")
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	network := startNetwork(t, testnet.Topology{Seed: *seed, OperatorCount: *operatorCount, ServerCount: *serverCount, Acceleration: *acceleration}, *outputDirectory)
	recordPath := filepath.Join(network.Directory(), "record.jsonl")
	file, err := os.Create(recordPath)
	requireSuccess(t, err)
	defer func() { requireSuccess(t, file.Close()) }()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ready, recordErr := make(chan struct{}), make(chan error, 1)
	go func() {
		recordErr <- recorder.Run(ctx, network, recorder.Options{
			Seed: *seed, ReadsPerSecond: *readRate, WritesPerSecond: *writeRate, FileCount: 256, ObserverCount: 8, OnReady: func() { close(ready) },
		}, file)
	}()
	select {
	case <-ready:
	case err := <-recordErr:
		t.Fatalf("the recorder ended before its first files were saved: %v", err)
	case <-time.After(3 * time.Minute):
		t.Fatal("the first files were not saved within 3 minutes")
	}
	faults := &schedule{t: t, network: network, random: rand.New(rand.NewPCG(*seed, 0))}
	var sampler sync.WaitGroup
	defer func() { cancel(); sampler.Wait() }()
	if *sparedCount > 0 {
		sampler.Go(func() { sampleResources(ctx, t, network) })
	}
	for range *cycleCount {
		faults.runCycle(ctx)
	}
	cancel()
	requireSuccess(t, errors.Join(<-recordErr, faults.checkProcesses()))

	_, err = file.Seek(0, 0)
	requireSuccess(t, err)
	record, err := history.Parse(file)
	requireSuccess(t, err)
	report, err := history.Check([]history.Record{record}, nil)
	requireSuccess(t, err)
	t.Logf("%s\n%s", recordPath, report)
	if violated := report.ListViolated(); len(violated) > 0 {
		t.Errorf("violated promises: %q", violated)
	}
	if unexercised := report.ListUnexercised(); len(unexercised) > 0 {
		t.Errorf("the schedule did not exercise %q", unexercised)
	}
}

// startNetwork starts a mesh whose directory stays if t fails or if directory names it.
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
		if directory, err = os.MkdirTemp(cmp.Or(os.Getenv("TMPDIR"), "/dev/shm"), "mirrormesh-promises-"); err != nil {
			directory, err = os.MkdirTemp("", "mirrormesh-promises-")
		}
		requireSuccess(t, err)
		t.Cleanup(func() {
			if !t.Failed() {
				requireSuccess(t, testnet.RemoveDirectory(directory))
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	network, err := testnet.Up(ctx, testnet.Options{
		Topology: topology, Directory: directory, BinaryDirectory: binaries, Attached: true, Environment: []string{"GOMAXPROCS=2"},
	})
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, network.Down()) })
	return network
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
