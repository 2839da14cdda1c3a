package mesh

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// requireAdoption checks that each of adopters has linked file, whether or not it has replaced the link since.
func (m *testMesh) requireAdoption(adopters []testnet.Server, file dataset.File) {
	m.t.Helper()
	copyLine := regexp.MustCompile(fmt.Sprintf(`copying adopted files.*shard"?[=:]%d\b`, content.Shard(file.ID, m.policy.ShardBits)))
	for _, server := range adopters {
		_, linkErr := os.Readlink(server.ObjectPath(file.ID))
		log, err := os.ReadFile(server.LogFile)
		m.require(err)
		if linkErr != nil && !copyLine.Match(log) {
			m.t.Fatalf("%s has not adopted %s: %v", server.Name, file.Path, linkErr)
		}
	}
}

// checkOwnCopies returns an error unless copyCount of servers have each of files as a regular file.
func checkOwnCopies(servers []testnet.Server, files []dataset.File, copyCount int) error {
	for _, file := range files {
		owners := slices.DeleteFunc(slices.Clone(servers), func(server testnet.Server) bool {
			info, err := os.Lstat(server.ObjectPath(file.ID))
			return err != nil || !info.Mode().IsRegular()
		})
		if len(owners) < copyCount {
			return fmt.Errorf("%s has ownCopyCount=%d, expected %d", file.Path, len(owners), copyCount)
		}
	}
	return nil
}

func (m *testMesh) waitForOwnCopies(servers []testnet.Server, files []dataset.File, copyCount int) {
	m.t.Helper()
	m.require(testnet.WaitUntil(m.newContextWithin(repairDeadline), func() error { return checkOwnCopies(servers, files, copyCount) }))
}

func TestAdoptedFilesSurviveALostDiskAndAnUpstreamDeletion(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7, ShardBits: 3})
	files := mesh.publishAndWait("data", 20, dataset.FixedSize(2000))
	adopters, owner := mesh.State().Servers[:6], mesh.State().Servers[6]
	tree := filepath.Join(mesh.Directory(), "source")
	mesh.restartWithStorage(adopters, func(server testnet.Server, storage *config.Storage) {
		storage.AdoptDirectories = []string{tree}
		mesh.require(os.RemoveAll(filepath.Join(server.DataDirectory, "objects")))
	})
	mesh.waitForOwnCopies(mesh.State().Servers, files, 4)
	mesh.waitForCopies(adopters, files)
	mesh.requireAdoption(adopters, files[0])
	mesh.require(mesh.Kill(owner.Name))
	mesh.waitForOwnCopies(adopters, files, 4)
	mesh.require(os.RemoveAll(tree))
	mesh.requireSavedFiles()
}

func TestHoldersThatRefuseAFileAreNotReliedOn(t *testing.T) {
	for name, refuse := range map[string]func(*config.Public, dataset.File){
		"block":       func(public *config.Public, file dataset.File) { public.Blocked = []string{file.Path} },
		"monthly cap": func(public *config.Public, file dataset.File) { public.BytesPerMonth = config.ByteSize(file.Size / 2) },
	} {
		t.Run(name, func(t *testing.T) {
			mesh := startMesh(t, testnet.Topology{OperatorCount: 9, ShardBits: 3})
			files := mesh.publishAndWait("data", 1, dataset.FixedSize(4_000_000))
			refusing := testnet.Names(mesh.selectHolders(files[0])[:5])
			for _, server := range mesh.State().Select(func(server testnet.Server) bool { return slices.Contains(refusing, server.Name) }) {
				mesh.require(mesh.Stop(server.Name))
				mesh.editServerConfig(server, func(settings *config.Config) { refuse(&settings.Public, files[0]) })
				mesh.require(mesh.Start(server.Name))
			}
			serving := mesh.State().Select(func(server testnet.Server) bool { return !slices.Contains(refusing, server.Name) })
			mesh.waitForCopies(serving, files)

			mesh.waitForState(mesh.State().Servers, testnet.StateVerified)
			mesh.require(mesh.Kill(serving[0].Name))
			ctx := mesh.newContextWithin(repairDeadline)
			mesh.waitForState(serving[:1], testnet.StateUnverified)
			mesh.require(testnet.WaitUntil(ctx, func() error {
				var status protocol.StatusReport
				body, err := testnet.Fetch(ctx, serving[1].PublicURL+"/v1/status")
				if err == nil {
					err = json.Unmarshal(body, &status)
				}
				if err == nil && status.Repair.AtRiskFileCount != 1 {
					err = fmt.Errorf("atRiskFileCount=%d with 3 serving holders, expected 1", status.Repair.AtRiskFileCount)
				}
				return err
			}))
		})
	}
}

func TestDrainFailsWhileTheQuorumNeedsTheVote(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 3, ShardBits: 3})
	mesh.publishAndWait("data", 3, dataset.FixedSize(2000))
	mesh.requireExitCode(1, "no quorum without its vote", "drain", "--config", mesh.State().Servers[2].ConfigFile)
}

func TestSimultaneousDrainsAreNotAllSafe(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ShardBits: 3})
	mesh.publishAndWait("data", 3, dataset.FixedSize(2000))
	servers := mesh.State().Servers
	ctx := mesh.newContextWithin(3 * mesh.policy.PassLifetime)
	errs := make([]error, len(servers))
	var drains sync.WaitGroup
	for index, server := range servers {
		drains.Go(func() { _, errs[index] = mesh.RunProduct(ctx, "drain", "--config", server.ConfigFile) })
	}
	drains.Wait()
	if safeCount := len(slices.DeleteFunc(errs, func(err error) bool { return err != nil })); safeCount > 1 {
		t.Errorf("safeCount=%d of 4 voters, expected at most 1", safeCount)
	}
	for _, server := range servers[1:] {
		mesh.run("drain", "--cancel", "--config", server.ConfigFile)
	}
	mesh.run("drain", "--config", servers[0].ConfigFile)
}

func TestDrainFailsWhileEverySaveNeedsTheReceipt(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 2, ShardBits: 3})
	mesh.publishAndWait("data", 3, dataset.FixedSize(2000))
	mesh.run("operator", "voting", "operator-001", "off", "--yes", "--key", filepath.Join(mesh.Directory(), "operators", "operator-001.key"))
	mesh.requireExitCode(1, "no file can be saved without its receipt", "drain", "--config", mesh.State().Servers[1].ConfigFile)
}
