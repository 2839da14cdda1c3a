package auditor

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
)

func TestExclusionAndStatesDoNotWaitForTheLedger(t *testing.T) {
	runMesh(t, 5, func(m *testMesh) {
		release := make(chan struct{})
		defer close(release)
		m.servers[0].holdings.ledger.stalledUntil.Store(&release)
		m.commitEpoch(nil, nil)
		time.Sleep(5 * time.Second)
		m.killServers(2)
		m.servers[0].gossip.onEvidence(evidence.Evidence{}, evidence.Finding{Server: m.servers[1].service.key})
		m.waitUntil(0, func() error { return m.checkState([]int{0}, audit.Excluded, []int{1}) })
		m.waitUntil(time.Minute, func() error { return m.checkState([]int{0}, audit.Unverified, []int{2}) })
	})
}

func TestServerThatIsTooBusyForAnonymousReadsStaysVerified(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		m.servers[0].isOverloaded.Store(true)
		m.keepState(5*time.Minute, audit.Verified, 0)
	})
}
