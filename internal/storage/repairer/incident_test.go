package repairer

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestIsolationIsNotRecordedAsAnIncident(t *testing.T) {
	genesis := membershiptest.New(12, 12).Genesis
	var tracker incidentTracker
	now := time.Now()
	observeHealth := func(heardCount int, atRiskFileCount int64) {
		now = now.Add(genesis.Policy.PassLifetime / 2)
		servers := make([]*audit.ServerStatus, len(genesis.Members.Servers))
		for index := range servers {
			servers[index] = &audit.ServerStatus{Index: index, OperatorIndex: index, AttestedAt: now}
			if index >= heardCount {
				servers[index].AttestedAt = now.Add(-2 * genesis.Policy.AttestationInterval)
			}
		}
		tracker.observeHealth(audit.NewSnapshot(now, genesis.Members, genesis.Policy.ShardBits, servers), &genesis.Policy, atRiskFileCount)
	}
	observeHealth(8, 100)
	observeHealth(1, 2960)
	observeHealth(12, 2000) // Attestations arrive before the passes are renewed.
	observeHealth(12, 0)
	observeHealth(12, 0)
	if tracker.incident.PeakFileCount != 0 {
		t.Errorf("incident = %+v after a partition, expected none", tracker.incident)
	}
	observeHealth(8, 137)
	observeHealth(8, 0)
	if tracker.incident.PeakFileCount != 137 || tracker.incident.FinishedAt.IsZero() {
		t.Errorf("incident = %+v after 4 operators failed, expected a finished one of 137 files", tracker.incident)
	}
}
