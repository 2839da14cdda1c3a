package mesh

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// rankedFile is a generated file that is not yet published, with the ranking of its shard.
type rankedFile struct {
	dataset.File
	source string
	// ranked are the best-ranked Policy.RankedHolderCount servers, and substitutes the rest.
	ranked, substitutes []testnet.Server
}

func (m *testMesh) generateRankedFile(prefix string) rankedFile {
	m.t.Helper()
	files, sourceDirectory := dataset.Plan(1, prefix, 1, dataset.FixedSize(3000)), filepath.Join(m.Directory(), "source")
	m.require(dataset.Write(sourceDirectory, files))
	members, err := testnet.PlanMembers(m.State().Topology)
	m.require(err)
	var ranking []testnet.Server
	for _, index := range placement.New(members, m.policy.ShardBits).RankAll(content.Shard(files[0].ID, m.policy.ShardBits)) {
		ranking = append(ranking, m.State().Select(func(server testnet.Server) bool { return server.ID == members.Servers[index].Key })...)
	}
	return rankedFile{files[0], filepath.Join(sourceDirectory, files[0].Path), ranking[:m.policy.RankedHolderCount], ranking[m.policy.RankedHolderCount:]}
}

func countCopies(servers []testnet.Server, file dataset.File) int {
	return len(slices.DeleteFunc(slices.Clone(servers), func(server testnet.Server) bool { return !server.HasObject(file.ID) }))
}

// requireReadableEverywhere reads file once through each running server, without a retry.
func (m *testMesh) requireReadableEverywhere(file dataset.File) {
	m.t.Helper()
	ctx := m.newContext()
	for _, server := range m.selectResponsive() {
		actual, err := testnet.Fetch(ctx, server.PublicURL+"/files/"+file.Path)
		if err == nil {
			err = checkContent(file, actual)
		}
		if err != nil {
			m.t.Errorf("read through %s: %v", server.Name, err)
		}
	}
}

// After a power loss, only low-ranked servers are up when the publish starts. The others start
// either before the publisher accepts substitutes, or after those have stored the file.
func TestSaveDuringARestartReachesTheRankedHolders(t *testing.T) {
	for name, maxOutage := range map[string]time.Duration{"short outage": time.Second, "long outage": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			mesh := startMesh(t, testnet.Topology{OperatorCount: 20, Acceleration: 1})
			file, ctx := mesh.generateRankedFile("restart"), mesh.newContext()
			mesh.publish("earlier", 1, dataset.FixedSize(3000))
			mesh.requireOneRootPerEpoch()
			mesh.require(mesh.Kill(testnet.Names(mesh.State().Servers)...))
			mesh.require(mesh.Start(testnet.Names(file.substitutes)...))
			mesh.require(testnet.WaitUntilReady(ctx, mesh.selectResponsive()))

			result := make(chan error, 1)
			go func() {
				_, err := mesh.Publish(ctx, file.source, file.Path)
				result <- err
			}()
			err := testnet.WaitUntil(mesh.newContextWithin(maxOutage), func() error {
				if copyCount := countCopies(file.substitutes, file.File); copyCount < mesh.policy.ReceiptCount {
					return fmt.Errorf("substitutes have copyCount=%d", copyCount)
				}
				return nil
			})
			if maxOutage > time.Second {
				mesh.require(err)
			}
			mesh.require(mesh.Start(testnet.Names(file.ranked)...))
			mesh.require(<-result)

			if actual := countCopies(file.ranked, file.File); actual < mesh.policy.ReceiptCount {
				t.Errorf("the ranked holders have copyCount=%d when the save is acknowledged, expected at least %d", actual, mesh.policy.ReceiptCount)
			}
			mesh.require(mesh.WaitUntilWritable(ctx)) // A server knows the others' URLs only some time after its start.
			mesh.requireReadableEverywhere(file.File)
		})
	}
}

// A third of the operators are down for good, and all of them are among the file's best-ranked.
func TestSaveSucceedsWithAQuorumAndTooFewRankedHolders(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 43})
	file := mesh.generateRankedFile("outage")
	mesh.waitForState(mesh.selectResponsive(), testnet.StateVerified)
	mesh.require(mesh.Kill(testnet.Names(file.ranked)...))
	_, err := mesh.Publish(mesh.newContext(), file.source, file.Path)
	mesh.require(err)
	mesh.waitForState(file.ranked, testnet.StateUnverified)
	mesh.requireReadableEverywhere(file.File)
}
