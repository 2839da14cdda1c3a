package mesh

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func (m *testMesh) editServerConfig(server testnet.Server, edit func(*config.Config)) {
	m.t.Helper()
	settings, err := config.Load(server.ConfigFile)
	m.require(err)
	edit(&settings)
	m.require(os.WriteFile(server.ConfigFile, settings.Encode(), 0o600))
}

// restartWithStorage restarts servers with a changed storage section.
func (m *testMesh) restartWithStorage(servers []testnet.Server, edit func(testnet.Server, *config.Storage)) {
	m.t.Helper()
	m.require(m.Stop(testnet.Names(servers)...))
	for _, server := range servers {
		m.editServerConfig(server, func(settings *config.Config) { edit(server, &settings.Storage) })
	}
	m.require(m.Start(testnet.Names(servers)...))
	m.require(m.WaitUntilWritable(m.newContext()))
}

func countStoredFiles(servers []testnet.Server, files []dataset.File) (copyCount int) {
	for _, server := range servers {
		for _, file := range files {
			if server.HasObject(file.ID) {
				copyCount++
			}
		}
	}
	return copyCount
}

func (m *testMesh) waitForCopies(servers []testnet.Server, files []dataset.File) {
	m.t.Helper()
	m.require(testnet.WaitUntil(m.newContextWithin(repairDeadline), func() error {
		if actual, expected := countStoredFiles(servers, files), len(servers)*len(files); actual != expected {
			return fmt.Errorf("copyCount=%d, expected %d", actual, expected)
		}
		return nil
	}))
}

func TestAFileThatDoesNotFitBlocksNoOther(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 13, ShardBits: 3})
	files := mesh.publishAndWait("small", 100, dataset.FixedSize(2000))
	large := mesh.selectHolders(files[0])[:4]
	small := mesh.State().Select(func(server testnet.Server) bool { return !slices.Contains(testnet.Names(large), server.Name) })
	mesh.restartWithStorage(small, func(_ testnet.Server, storage *config.Storage) { storage.Quota = 5_000_000 })
	mesh.waitForHolders(mesh.publish("large", 1, dataset.FixedSize(6_000_000)), len(large))

	mesh.require(mesh.Kill(testnet.Names(large[1:])...))
	mesh.waitForState(large[1:], testnet.StateUnverified)
	mesh.require(testnet.WaitForHolders(mesh.newContextWithin(repairDeadline), large[:1], collectIDs(files), mesh.policy.RepairThreshold+1))
	mesh.requireSavedFiles()
}

func TestAFileWithADifferentDamagedBlockOnEachHolderIsRepaired(t *testing.T) {
	checkRepairOfDamagedBlocks(t, 5)
}

func TestDamagedCopiesAreRepairedWithOneIntactTree(t *testing.T) {
	checkRepairOfDamagedBlocks(t, 1)
}

// checkRepairOfDamagedBlocks damages another block on each of 5 holders, of which treeCount keep their trees.
func checkRepairOfDamagedBlocks(t *testing.T, treeCount int) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 5, ShardBits: 3})
	for _, size := range []int64{3_000_000, 100_000, 6000} { // With a stored tree, without one, and one group.
		mesh.publish(fmt.Sprint(size), 1, dataset.FixedSize(size))
	}
	mesh.waitForHolders(mesh.files, 5)
	servers := mesh.State().Servers
	mesh.require(mesh.Stop(testnet.Names(servers)...))
	for index, server := range servers {
		for _, file := range mesh.files {
			data, err := os.ReadFile(server.ObjectPath(file.ID))
			mesh.require(err)
			data[len(data)*index/len(servers)] ^= 1
			mesh.require(os.WriteFile(server.ObjectPath(file.ID), data, 0o644))
		}
		// This is the state after every holder has scrubbed.
		mesh.require(os.Rename(filepath.Join(server.DataDirectory, "objects"), filepath.Join(server.DataDirectory, "quarantine")))
		if index >= treeCount {
			mesh.require(os.RemoveAll(filepath.Join(server.DataDirectory, "trees")))
		}
	}
	mesh.require(mesh.Start(testnet.Names(servers)...))
	mesh.waitForCopies(servers, mesh.files)
	mesh.requireSavedFiles()
}

func TestADrainDoesNotRelyOnAdoptedLinks(t *testing.T) {
	const fileSize = 100_000
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ShardBits: 3})
	files := mesh.publishAndWait("data", 20, dataset.FixedSize(fileSize))
	adopters, leaving := mesh.State().Servers[:3], mesh.State().Servers[3]
	tree := filepath.Join(mesh.Directory(), "source")
	mesh.restartWithStorage(adopters, func(server testnet.Server, storage *config.Storage) {
		storage.AdoptDirectories, storage.Quota = []string{tree}, fileSize // No copy fits.
		mesh.require(os.RemoveAll(filepath.Join(server.DataDirectory, "objects")))
	})
	// The first attestation that covers this file also describes the links.
	mesh.publish("later", 1, dataset.FixedSize(2000))
	mesh.waitForCopies(adopters, files)
	mesh.waitForState(mesh.State().Servers, testnet.StateVerified)
	if _, err := mesh.RunProduct(mesh.newContextWithin(3*mesh.policy.PassLifetime), "drain", "--config", leaving.ConfigFile); err == nil {
		t.Fatal("the drain finished while the other holders have only links")
	}
	for _, server := range adopters {
		_, err := os.Readlink(server.ObjectPath(files[0].ID))
		mesh.require(err)
	}

	mesh.restartWithStorage(adopters, func(_ testnet.Server, storage *config.Storage) { storage.Quota = 100 * fileSize })
	mesh.run("drain", "--config", leaving.ConfigFile)
	mesh.require(checkOwnCopies(adopters, files, len(adopters)))
	mesh.require(mesh.Stop(leaving.Name))
	mesh.require(os.RemoveAll(tree))
	mesh.requireSavedFiles()
}

// partitionKeepingConfig separates the servers whose index has a bit of mask from the others, and
// returns both sides. A mask of 0 heals the mesh.
func (m *testMesh) partitionKeepingConfig(mask int) (sides [2][]testnet.Server) {
	for index, server := range m.State().Servers {
		side := min(index&mask, 1)
		sides[side] = append(sides[side], server)
	}
	for side, servers := range sides {
		for _, server := range servers {
			m.editServerConfig(server, func(settings *config.Config) {
				settings.Peer.BlockedServers = nil
				for _, other := range sides[1-side] {
					settings.Peer.BlockedServers = append(settings.Peer.BlockedServers, other.ID)
				}
			})
			process, err := os.FindProcess(server.PID)
			m.require(err)
			m.require(process.Signal(syscall.SIGHUP))
		}
	}
	return sides
}

func TestPartitionsLeaveNoExtraHoldersAndBlockNoSave(t *testing.T) {
	// The last batch, of 80 files, is relayed above 2 MiB.
	for name, fileSize := range map[string]int64{"pushed": 16_000, "relayed": 32_000} {
		t.Run(name, func(t *testing.T) { testSaveAfterPartitions(t, fileSize) })
	}
}

func testSaveAfterPartitions(t *testing.T, fileSize int64) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 12, ShardBits: 6})
	files, servers := mesh.publishAndWait("data", 400, dataset.FixedSize(fileSize)), mesh.State().Servers
	mesh.restartWithStorage(servers, func(server testnet.Server, storage *config.Storage) {
		usedBytes := int64(countStoredFiles([]testnet.Server{server}, files)) * objectstore.Footprint(fileSize)
		storage.Quota = config.ByteSize(usedBytes * 10 / 7)
	})
	servers = mesh.State().Servers
	mesh.waitForState(servers, testnet.StateVerified)
	for _, mask := range []int{1, 2} {
		previousCount := countStoredFiles(servers, files)
		sides := mesh.partitionKeepingConfig(mask)
		for side, reachable := range sides {
			mesh.require(testnet.WaitForState(mesh.newContext(), reachable, sides[1-side], testnet.StateUnverified))
		}
		mesh.require(testnet.WaitUntil(mesh.newContextWithin(repairDeadline), func() error {
			if countStoredFiles(servers, files) <= previousCount {
				return errors.New("no repair has made a copy")
			}
			return nil
		}))
		if mask == 1 { // In the second partition, the surplus of the first is not evictable yet.
			observers := []testnet.Server{sides[0][0], sides[1][0]}
			mesh.require(testnet.WaitForHolders(mesh.newContextWithin(repairDeadline), observers, collectIDs(files), mesh.policy.RepairThreshold))
		}
		mesh.partitionKeepingConfig(0)
		mesh.waitForState(servers, testnet.StateVerified)
		t.Logf("mask=%d: %.2f stored copies for each file", mask, float64(countStoredFiles(servers, files))/float64(len(files)))
	}
	ctx, healTime := mesh.newContextWithin(repairDeadline), time.Now()
	mesh.publish("first", 1, dataset.FixedSize(fileSize))
	mesh.require(testnet.WaitUntil(ctx, func() error {
		for _, file := range files {
			if report, err := servers[0].FetchHolders(ctx, file.ID); err != nil || report.OperatorCount != mesh.policy.HolderCount {
				return errors.Join(err, fmt.Errorf("%s has operatorCount=%d", file.Path, report.OperatorCount))
			}
		}
		return nil
	}))
	t.Logf("every file has 7 holders %v after the heal", time.Since(healTime))
	var bulk []dataset.File
	mesh.require(testnet.WaitUntil(ctx, func() (err error) {
		// Seven copies of these need space that only eviction can provide.
		bulk, err = mesh.tryPublish(ctx, "bulk", 80, dataset.FixedSize(fileSize))
		return err
	}))
	t.Logf("a fifth more files are saved %v after the heal", time.Since(healTime))
	mesh.require(testnet.WaitForHolders(ctx, servers[:1], collectIDs(bulk), mesh.policy.HolderCount))
	mesh.requireSavedFiles()
}

func TestARefillKeepsToTheReceiveCap(t *testing.T) {
	const bytesPerSecond, fileSize = 1_000_000, 3_000_000
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ShardBits: 3})
	files, capped := mesh.publishAndWait("data", 3, dataset.FixedSize(fileSize)), mesh.State().Servers[3:]
	var startTime time.Time
	mesh.restartWithStorage(capped, func(server testnet.Server, storage *config.Storage) {
		storage.ReceiveBytesPerSecond = bytesPerSecond
		mesh.require(os.RemoveAll(filepath.Join(server.DataDirectory, "objects")))
		startTime = time.Now()
	})
	mesh.waitForCopies(capped, files)
	actual := float64(len(files)*fileSize-bytesPerSecond/2) / time.Since(startTime).Seconds()
	t.Logf("bytesPerSecond=%.0f", actual)
	if actual > bytesPerSecond {
		t.Errorf("bytesPerSecond=%.0f, expected at most %d", actual, bytesPerSecond)
	}
}
