package mesh

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// Both servers lose every second file in the order of IDs, so each other file needs its own range.
func TestFilesCountAfterMoreScatteredLossesThanAnAttestationHolds(t *testing.T) {
	const lostCount = 12*attestation.MaxIDRangeCount + 500
	mesh := startMesh(t, testnet.Topology{OperatorCount: 2})
	tree, paths := map[string][]byte{}, map[content.ID]string{}
	var ids []content.ID
	for index := range 2 * lostCount {
		name := fmt.Sprint(index)
		tree[name] = []byte(name)
		ids = append(ids, content.DescribeBytes(tree[name]).ID)
		paths[ids[index]] = "tree/" + name
	}
	ids = attestation.SortIDs(ids)
	mesh.run("publish", mesh.writeTree(tree), "--as", "tree", "--key", mesh.State().PublisherKey)
	waitForHolders := func(expected ...int64) {
		t.Helper()
		for ctx := mesh.newContext(); ; {
			var status report.Status
			data, err := testnet.Fetch(ctx, mesh.State().Servers[0].PublicURL+protocol.StatusRoute)
			if err == nil && json.Unmarshal(data, &status) == nil && fmt.Sprint(status.Repair.FilesByHolderCount) == fmt.Sprint(expected) {
				return
			}
			if wakeup.Sleep(ctx, 200*time.Millisecond) != nil {
				t.Fatalf("filesByHolderCount=%v, expected %v", status.Repair.FilesByHolderCount, expected)
			}
		}
	}
	waitForHolders(0, 0, 2*lostCount)

	names := mesh.selectNames(0, 1)
	mesh.require(mesh.Kill(names...))
	for _, server := range mesh.State().Servers {
		for index := range lostCount {
			mesh.require(os.Remove(server.ObjectPath(ids[2*index])))
		}
	}
	mesh.require(mesh.Start(names...))
	waitForHolders(lostCount, 0, lostCount)
	for ctx := mesh.newContext(); ; mesh.require(wakeup.Sleep(ctx, 200*time.Millisecond)) {
		var holders report.Holders
		mesh.require(json.Unmarshal(mesh.run("holders", paths[ids[len(ids)-1]], "--json"), &holders))
		if holders.OperatorCount == 2 {
			break
		}
	}
}
