//go:build !race

package auditor

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
)

func TestServerThatStaysBehindIsUnverifiedUntilItCatchesUp(t *testing.T) {
	runMesh(t, 5, func(m *testMesh) {
		m.commitEpoch(nil, nil, 0)
		m.keepState(time.Minute, audit.Verified, m.listRunning()...)
		m.waitForState(2*time.Minute, audit.Unverified, 0)
		m.keepState(time.Minute, audit.Unverified, 0)
		if actual := m.getStatus(1, 0).Cause; actual != "behind" {
			m.t.Errorf("cause=%s, expected behind", actual)
		}
		// A client derives the states from the latest attestations alone.
		genesis, observer := m.archive.Genesis, m.servers[1].gossip
		for index, status := range audit.Evaluate(genesis.Members, genesis.Policy, observer.Attestations(), nil, observer.Now()).Servers {
			if isVerified := status.State == audit.Verified; isVerified != (index != 0) {
				m.t.Errorf("a client finds server=%d in state=%s", index, status.State)
			}
		}
		m.commitEpoch(nil, nil)
		m.waitForState(70*time.Second, audit.Verified, m.listRunning()...)
	})
}

func TestServerThatLagsByOneEpochStaysVerified(t *testing.T) {
	runMesh(t, 5, func(m *testMesh) {
		for range 20 {
			previous := m.epoch
			m.commitEpoch(nil, nil, 0)
			m.servers[0].holdings.ledger.Store(previous)
			m.keepState(20*time.Second, audit.Verified, m.listRunning()...)
		}
	})
}
