//go:build !race

package auditor

import (
	"fmt"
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

func TestAuditorsPublishTheirPassesAtOnceWhenServerHasCaughtUp(t *testing.T) {
	runMesh(t, 5, func(m *testMesh) {
		m.commitEpoch(nil, nil, 0)
		time.Sleep(6 * time.Minute)
		m.requireCause(m.listRunning(), audit.CauseBehind, 0)
		m.commitEpoch(nil, nil)
		for _, observer := range m.listRunning() {
			m.waitUntil(time.Minute, func() error {
				if m.getStatus(observer, 0).Cause == audit.CauseBehind {
					return fmt.Errorf("server %d sees server 0 with cause=behind", observer)
				}
				return nil
			})
		}
		m.waitForState(3*time.Second, audit.Verified, 0)
	})
}
