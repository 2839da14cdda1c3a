package promises

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history/recorder"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

var (
	soakDuration  = flag.Duration("soak", 0, "duration of the load in TestSoak, which is skipped without it")
	soakReadRate  = flag.Float64("soak-read-rate", 20_000, "generated reads a second in TestSoak")
	soakUsesTmpfs = flag.Bool("soak-tmpfs", false, "mount a tmpfs for each server of TestSoak under -output, and leave it mounted; needs Linux and root")
	soakFileCount = flag.Int("soak-files", 30_000, "number of files that TestSoak's generators read; it saves half as many again")
)

const (
	recorderCount = 2
	// windowCount equal windows follow the scheduled faults. Writes end after writeWindowCount of them.
	windowCount      = 5
	writeWindowCount = 2
)

// TestSoak runs the phases of docs/development/checking.md, and checks the promises, the reads and the resources.
func TestSoak(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("needs -soak DURATION")
	}
	faultDuration := scaleSeconds(faultPhaseSeconds)
	windowDuration := (*soakDuration - faultDuration) / windowCount
	if windowDuration < sampleInterval {
		t.Fatalf("soak=%v must be at least %v", *soakDuration, faultDuration+windowCount*sampleInterval)
	}
	topology := testnet.Topology{
		Seed: *seed, OperatorCount: *operatorCount, ServerCount: *serverCount, SybilServerCount: *serverCount / 8, Acceleration: *acceleration,
	}
	if *soakUsesTmpfs {
		mountServerDirectories(t, topology)
	}
	network := startNetwork(t, topology, *outputDirectory)
	ctx, archives := t.Context(), planArchives()
	require.NoError(t, populateArchive(t, network, archives[0]))
	var recordings []recording
	for index := range uint64(recorderCount) {
		recordings = append(recordings, startRecording(t, network, fmt.Sprintf("record-%d.jsonl", index), recorder.Options{
			Seed: *seed + index, ReadsPerSecond: 60, WritesPerSecond: 1, FileCount: 256, ObserverCount: 12,
			WriteDuration: faultDuration + writeWindowCount*windowDuration,
		}))
	}

	startTime, faults := time.Now().Add(planningTime), planSoakSchedule(t, network)
	t.Logf("%d the load starts; measured servers: %v", startTime.UnixMilli(), testnet.Names(faults.measured))
	var group sync.WaitGroup
	var samples []resourceSample
	group.Go(func() { runGenerators(t, network, archives[0], startTime, faults.isOutage) })
	group.Go(func() { samples = sampleResources(t, network, faults.measured, startTime) })
	for index, seconds := range bulkPublishSeconds {
		group.Go(func() {
			_ = testnet.Sleep(ctx, time.Until(startTime.Add(scaleSeconds(seconds)))) // populateArchive reports an early end.
			if err := populateArchive(t, network, archives[1+index]); err != nil {
				t.Error(err)
			}
		})
	}
	faults.run(ctx, startTime)
	group.Wait()
	if err := testnet.WaitUntilReady(withTimeout(t, 3*time.Minute), network.State().Select(testnet.Server.IsResponsive)); err != nil {
		t.Error(err)
	}
	// The checker judges the final reads only if every honest server answered the last sweeps.
	require.NoError(t, testnet.Sleep(ctx, 20*time.Second))

	savedIDs := map[string]bool{}
	for _, recording := range recordings {
		group.Go(func() { _ = recording.stop() }) // stopAndCheck reports the error.
	}
	for _, archive := range archives {
		checkArchive(t, network, archive, savedIDs)
	}
	group.Wait()
	for _, recording := range recordings {
		for _, event := range recording.stopAndCheck(t).Events {
			if write := event.Write; write != nil && !write.IsRetirement && !write.IsDeletion {
				savedIDs[fmt.Sprintf("%x", blake3.Sum256(history.GenerateContent(write.Path, write.Version, write.Size)))] = true
			}
		}
	}
	checkStoredFiles(t, faults.measured, savedIDs)
	table, violations := judgeResources(samples, faultDuration, windowDuration)
	t.Logf("resources of %d servers:\n%s", len(faults.measured), table)
	for _, violation := range violations {
		t.Error(violation)
	}
	require.NoError(t, faults.checkProcesses())
}

// mountServerDirectories gives each server a file system of its own. Linux serializes the renames
// between directories of one file system, so the repairs of hundreds of servers would wait for each other.
func mountServerDirectories(t *testing.T, topology testnet.Topology) {
	if *outputDirectory == "" {
		t.Fatal("-soak-tmpfs needs -output")
	}
	for index := range topology.ServerCount + topology.SybilServerCount {
		name := fmt.Sprintf("server-%03d", index)
		if index >= topology.ServerCount {
			name = fmt.Sprintf("sybil-%03d", index)
		}
		directory := filepath.Join(*outputDirectory, "servers", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(directory), 0o755))
		require.NoError(t, os.Mkdir(directory, 0o755))
		if output, err := exec.Command("mount", "-t", "tmpfs", "soak", directory).CombinedOutput(); err != nil {
			t.Fatalf("mount %s: %v: %s", directory, err, output)
		}
	}
}
