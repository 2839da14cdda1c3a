//go:build !race

package auditor

import (
	"maps"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueClonedProcessSignsEvidence(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		resumed := m.servers[0]
		time.Sleep(time.Minute)
		own, isSigned := resumed.gossip.Latest(resumed.service.key)
		if !isSigned {
			m.t.Fatal("the server has signed no attestation")
		}
		// A copy of the process has the same incarnation and sequence, and signs a second later.
		cloned := *own.Statement()
		cloned.UnixMilli += time.Second.Milliseconds()
		_, err := evidence.NewDoubleAttestation(m.archive.ID, own.Signed(), resumed.signAttestation(cloned).Signed()).Verify(m.archive.ID)
		knownissue.ExpectFailure(m.t, err != nil, "the attestations of two copies are evidence with error=%v", err)
	})
}

func TestKnownIssueOversizedFileKeepsAnUpgradedServerUnverified(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		// No fetch succeeds, as for files that exceed the free space. 420af68 reports a cursor above such files.
		disk := m.servers[0].holdings
		disk.edit(func(h *fakeHoldings) { h.shards = attestation.NewShardSet(0, 1, 2) })
		time.Sleep(5 * time.Second)
		disk.edit(func(h *fakeHoldings) {
			maps.DeleteFunc(h.files, func(id content.ID, _ testFile) bool { return content.Shard(id, testShardBits) == 3 })
			h.repairs = []attestation.Repair{{Shard: 3, Cursor: 0xf << 60, Epoch: 1}}
		})
		m.waitForState(time.Minute, audit.Unverified, 0)
		disk.edit(func(h *fakeHoldings) { h.repairs = nil })
		m.restartServer(0)
		time.Sleep(30 * time.Minute)
		status := m.getStatus(1, 0)
		knownissue.ExpectFailure(m.t, status.State == audit.Verified, "the upgraded server has cause=%s", status.Cause)
	})
}

// Every signer is restored from a backup between its receipt and the certificate, so no server can fetch the files.
func TestKnownIssueReceiptsOfALostHistoryUnverifyEveryHolder(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		files, all := testFiles()[150:154], m.listRunning()
		for _, index := range all {
			m.servers[index].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
			m.restartServer(index)
		}
		time.Sleep(time.Minute)
		m.waitForState(time.Minute, audit.Verified, all...)
		m.commitReceipts(files, nil, all...)
		time.Sleep(30 * time.Minute)
		status := m.getStatus(1, 0)
		knownissue.ExpectFailure(m.t, status.State == audit.Verified, "the restored server has cause=%s", status.Cause)
		m.requireCause(all, audit.CauseFalseReceipt, all...)
	})
}
