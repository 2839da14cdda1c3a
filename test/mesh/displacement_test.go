package mesh

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// Six servers have no space but that of their surplus copies. All of them decide at once, and one is paused meanwhile.
func TestFullServersDisplaceSurplusCopiesAndTakeNoFileBelowTheThreshold(t *testing.T) {
	const fileSize = 16_000
	mesh := startMesh(t, testnet.Topology{OperatorCount: 12, ShardBits: 8})
	files, servers := mesh.publishAndWait("data", 300, dataset.FixedSize(fileSize)), mesh.State().Servers
	full, threshold := servers[:6], mesh.policy.RepairThreshold
	mesh.require(mesh.Kill(testnet.Names(servers[8:])...))
	mesh.waitForState(servers[8:], testnet.StateUnverified)
	mesh.require(testnet.WaitForHolders(mesh.newContextWithin(repairDeadline), full[:1], collectIDs(files), threshold+1))
	for _, server := range full {
		usedBytes := int64(countStoredFiles([]testnet.Server{server}, files)) * objectstore.Footprint(fileSize)
		mesh.editServerConfig(server, func(settings *config.Config) { settings.Storage.Quota = config.ByteSize(usedBytes) })
		process, err := os.FindProcess(server.PID)
		mesh.require(err)
		mesh.require(process.Signal(syscall.SIGHUP))
	}
	ctx := mesh.newContextWithin(repairDeadline)
	waitForMetric := func(series string, minimum int, check func()) {
		t.Helper()
		mesh.require(testnet.WaitUntil(ctx, func() error {
			check()
			sums, err := testnet.SumMetrics(ctx, full, series)
			if err == nil && sums[0] < float64(minimum) {
				err = fmt.Errorf("%s=%v, expected at least %d", series, sums[0], minimum)
			}
			return err
		}))
	}
	waitForMetric("mirrormesh_storage_full", len(full), func() {})
	mesh.require(mesh.Kill(testnet.Names(servers[6:8])...))

	// minCounts holds the number of copies that each file must keep: the most that it has had, up to the threshold.
	minCounts := make([]int, len(files))
	countScarceFiles := func() (fileCount int) {
		for index := range files {
			copyCount := countStoredFiles(full, files[index:index+1])
			if copyCount < minCounts[index] {
				t.Fatalf("%s fell from %d copies to %d", files[index].Path, minCounts[index], copyCount)
			}
			minCounts[index] = min(copyCount, threshold)
			if copyCount < threshold {
				fileCount++
			}
		}
		return fileCount
	}
	initialCount := countScarceFiles()
	waitForMetric("mirrormesh_storage_evicted_objects_total", 1, func() { countScarceFiles() })
	mesh.require(mesh.Pause(full[5].Name))
	for end := time.Now().Add(mesh.policy.PassLifetime); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		countScarceFiles()
	}
	mesh.require(mesh.Resume(full[5].Name))
	for end := time.Now().Add(mesh.policy.PassLifetime); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		countScarceFiles()
	}
	mesh.require(testnet.WaitUntil(mesh.newContextWithin(repairDeadline), func() error {
		if actual := countScarceFiles(); actual >= initialCount {
			return fmt.Errorf("%d files are below the threshold, expected fewer than the initial %d", actual, initialCount)
		}
		return nil
	}))
	t.Logf("files below the threshold: %d, and then %d", initialCount, countScarceFiles())
}
