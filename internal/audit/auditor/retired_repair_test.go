package auditor

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// A repairer does not fetch retired files, and its auditors may learn of the retirement later.
func TestRepairerAheadOfItsAuditorsNeedNotProveRetiredFiles(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		holdings := m.servers[0].holdings
		retired := slices.DeleteFunc(slices.Clone(testFiles()[:150]), func(file testFile) bool { return content.Shard(file.object.ID, testShardBits) != 3 })
		holdings.edit(func(h *fakeHoldings) { h.shards = attestation.NewShardSet(0, 1, 2) })
		time.Sleep(5 * time.Second)
		m.commitEpoch(nil, retired, 1, 2, 3)
		holdings.edit(func(h *fakeHoldings) {
			h.deleteFiles(retired)
			h.repairs = []attestation.Repair{{Shard: 3, Cursor: 0xf << 60, Epoch: 2}}
		})
		time.Sleep(45 * time.Second)
		m.commitEpoch(nil, nil)
		m.waitForState(time.Minute, audit.Verified, 0)
	})
}

func TestDenialToAuditorsBehindInEpochsOutlastsLaterRetirement(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		holdings, files := m.servers[0].holdings, testFiles()[150:151]
		holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
		m.commitReceipts(files, nil, 0)
		time.Sleep(5 * time.Second)
		m.commitEpoch(nil, nil, 1, 2, 3)
		time.Sleep(105 * time.Second)
		m.commitEpoch(nil, files)
		m.keepState(2*time.Minute, audit.Unverified, 0)
	})
}
