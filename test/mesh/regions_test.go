package mesh

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func (m *testMesh) fetchMembership() *membership.Membership {
	m.t.Helper()
	archive, err := client.Open(m.State().ArchiveFile, client.Options{})
	m.require(err)
	defer func() { m.require(archive.Close()) }()
	fetched, err := archive.FetchMembership(m.newContext())
	m.require(err)
	members, err := signing.Decode[*membership.Membership](fetched.Encode())
	m.require(err)
	return members
}

// waitForRankedHolders waits until the first holderCount servers of each file's ranking are its audited holders.
func (m *testMesh) waitForRankedHolders(members *membership.Membership, holderCount int) {
	m.t.Helper()
	ctx, servers, table := m.newContext(), m.State().Servers, placement.New(members, m.policy.ShardBits)
	for _, file := range m.files {
		m.require(testnet.WaitUntil(ctx, func() error {
			report, err := servers[0].FetchHolders(ctx, file.ID)
			for _, index := range table.RankFirst(content.Shard(file.ID, m.policy.ShardBits), holderCount) {
				if err == nil && !report.Includes(servers[index]) {
					err = fmt.Errorf("%s is not an audited holder of %s", servers[index].Name, file.Path)
				}
			}
			return err
		}))
	}
}

// readUntilDone reads files through servers in turn, and fails on a file with fewer than minHolderCount audited holders.
func readUntilDone(ctx context.Context, servers []testnet.Server, files []dataset.File, minHolderCount int) (readCount int, err error) {
	for ; testnet.Sleep(ctx, 5*time.Millisecond) == nil; readCount++ {
		server, file := servers[readCount%len(servers)], files[readCount%len(files)]
		actual, err := testnet.Fetch(context.WithoutCancel(ctx), server.PublicURL+"/files/"+file.Path)
		if err != nil {
			return readCount, err
		}
		if err := checkContent(file, actual); err != nil {
			return readCount, err
		}
		report, err := server.FetchHolders(context.WithoutCancel(ctx), file.ID)
		if err != nil {
			return readCount, err
		}
		if report.OperatorCount < minHolderCount {
			return readCount, fmt.Errorf("%s reports operatorCount=%d for %s, expected at least %d", server.Name, report.OperatorCount, file.Path, minHolderCount)
		}
	}
	return readCount, nil
}

// countRequiredCopies counts the ranked servers for which no old holder has the same region and link. Each old holder counts once.
func countRequiredCopies(members *membership.Membership, oldHolders []int, ranked []placement.ServerIndex) int {
	unmatched := slices.Clone(ranked)
	for _, oldIndex := range oldHolders {
		old := members.Servers[oldIndex]
		if position := slices.IndexFunc(unmatched, func(index placement.ServerIndex) bool {
			return members.Servers[index].Region == old.Region && members.Servers[index].LinkMbit == old.LinkMbit
		}); position >= 0 {
			unmatched = slices.Delete(unmatched, position, position+1)
		}
	}
	return len(unmatched)
}

func TestArchiveAdoptsRegionsUnderReadLoad(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 12, ServerCount: 24, ShardBits: 6})
	files, servers := mesh.publishAndWait("data", 101, dataset.FixedSize(20_000)), mesh.State().Servers
	regions, links := []string{"eu", "us", "asia", "oc"}, []int{2000, 50}
	var rows []byte
	fastServers := map[string][]testnet.Server{}
	for index, server := range servers {
		region := regions[index/2%len(regions)]
		rows = fmt.Appendf(rows, "%s,%s,%d\n", server.Name, region, links[index%2])
		if index%2 == 0 {
			fastServers[region] = append(fastServers[region], server)
		}
	}
	serversFile := filepath.Join(mesh.Directory(), "servers.csv")
	mesh.require(os.WriteFile(serversFile, rows, 0o600))
	countUncovered := func() (uncoveredCount int) {
		for _, region := range regions {
			isCovered := func(file dataset.File) bool { return countCopies(fastServers[region], file) > 0 }
			uncoveredCount += len(slices.DeleteFunc(slices.Clone(files), isCovered))
		}
		return uncoveredCount
	}
	countAllCopies := func() (copyCount int) {
		for _, file := range files {
			copyCount += countCopies(servers, file)
		}
		return copyCount
	}
	initialCount, initialHolders := countAllCopies(), make([][]int, len(files))
	for fileIndex, file := range files {
		for index, server := range servers {
			if server.HasObject(file.ID) {
				initialHolders[fileIndex] = append(initialHolders[fileIndex], index)
			}
		}
	}

	ctx, stopReading := context.WithCancel(t.Context())
	defer stopReading()
	var reader errgroup.Group
	var readCount int
	reader.Go(func() (err error) {
		readCount, err = readUntilDone(ctx, servers, files, mesh.policy.RepairThreshold)
		return err
	})
	mesh.run("admin", "regions", "eu,us,asia,oc", "--servers", serversFile, "--key", mesh.State().AdminKey)
	members := mesh.fetchMembership()
	mesh.waitForRankedHolders(members, mesh.policy.HolderCount)
	stopReading()
	mesh.require(reader.Wait())

	copiedCount, requiredCount := countAllCopies()-initialCount, 0
	for fileIndex, file := range files {
		ranked := placement.New(members, mesh.policy.ShardBits).RankFirst(content.Shard(file.ID, mesh.policy.ShardBits), mesh.policy.HolderCount)
		requiredCount += countRequiredCopies(members, initialHolders[fileIndex], ranked)
	}
	t.Logf("copiedCount=%d requiredCount=%d readCount=%d", copiedCount, requiredCount, readCount)
	if actual := countUncovered(); actual != 0 {
		t.Errorf("uncoveredCount=%d, expected a copy of each file on a fast server of each region", actual)
	}
	if copiedCount > requiredCount*5/4 {
		t.Errorf("copiedCount=%d exceeds requiredCount=%d by more than a quarter", copiedCount, requiredCount)
	}
	data, err := testnet.Fetch(mesh.newContext(), servers[0].PublicURL+protocol.ServersRoute)
	mesh.require(err)
	var report protocol.ServersReport
	mesh.require(json.Unmarshal(data, &report))
	if actual := report.Servers[2]; actual.Region != "us" || actual.LinkMbit != 2000 {
		t.Errorf("server = %+v, expected region=us and linkMbit=2000", actual)
	}
}

func TestRunningServersApplyAChangedPolicy(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 9, ShardBits: 4})
	mesh.publishAndWait("before", 5, dataset.FixedSize(3000))
	mesh.run("admin", "policy", "--holder-count", "9", "--receipt-count", "6", "--key", mesh.State().AdminKey)
	mesh.publish("during", 5, dataset.FixedSize(3000))
	mesh.waitForHolders(mesh.files, 9)
	mesh.publish("after", 5, dataset.FixedSize(3000))
	mesh.requireSavedFiles()
	mesh.requireOneRootPerEpoch()
}
