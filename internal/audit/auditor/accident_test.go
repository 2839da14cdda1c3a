//go:build !race

// The race detector makes these scenarios ten times slower. lifecycle_test.go runs under it.

package auditor

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestSmallMeshesAreVerified(t *testing.T) {
	for operatorCount, expected := range map[int]audit.Cause{1: audit.CauseSelfAudited, 2: audit.CausePassing, 4: audit.CausePassing} {
		t.Run(fmt.Sprint(operatorCount), func(t *testing.T) {
			runMesh(t, operatorCount, func(m *testMesh) {
				m.keepState(2*time.Minute, audit.Verified, m.listRunning()...)
				if actual := m.getStatus(0, 0).Cause; actual != expected || !m.isHolder(0, 0, testFiles()[1]) {
					m.t.Errorf("cause=%s isHolder=%v, expected %s and true", actual, m.isHolder(0, 0, testFiles()[1]), expected)
				}
			})
		})
	}
}

func TestHealthyServersStayVerifiedThroughRotationWithOneAttestationPerRound(t *testing.T) {
	runMesh(t, 10, func(m *testMesh) {
		m.keepState(9*time.Minute, audit.Verified, m.listRunning()...)
		before, _ := m.servers[0].gossip.Latest(m.servers[0].service.key)
		m.keepState(3*time.Minute, audit.Verified, m.listRunning()...)
		after, _ := m.servers[0].gossip.Latest(m.servers[0].service.key)
		if actual := after.Statement().Sequence - before.Statement().Sequence; actual < 5 || actual > 7 {
			m.t.Errorf("attestationCount=%d in 3 minutes, expected 5 to 7", actual)
		}
	})
}

func TestServerStaysVerifiedWhenAllItsAuditorsLeaveAndReturn(t *testing.T) {
	runMesh(t, 16, func(m *testMesh) {
		time.Sleep(45 * time.Second)
		auditors := m.listAuditors(0)
		m.killServers(auditors...)
		survivors := m.listRunning()
		isHealthy := func() error { return m.checkState(survivors, audit.Verified, survivors) }
		m.checkThroughout(57*time.Second, isHealthy)
		m.keepState(time.Second, audit.Unverified, auditors...)
		m.checkThroughout(time.Minute, isHealthy)
		for _, index := range auditors {
			m.startServer(index)
		}
		m.checkThroughout(time.Minute, isHealthy)
		m.keepState(time.Second, audit.Verified, auditors...)
	})
}

func TestBothSidesOfPartitionKeepTheirOwnServersVerified(t *testing.T) {
	for _, left := range [][]int{{0, 1}, {0, 1, 2, 3, 4}} {
		t.Run(fmt.Sprint(len(left)), func(t *testing.T) {
			runMesh(t, 11, func(m *testMesh) {
				time.Sleep(45 * time.Second)
				right := m.listRunning(left...)
				isHealthy := func() error {
					if err := m.checkState(left, audit.Verified, left); err != nil {
						return err
					}
					return m.checkState(right, audit.Verified, right)
				}
				m.setPartition(left...)
				m.checkThroughout(2*time.Minute, isHealthy)
				if err := m.checkState(left, audit.Unverified, right); err != nil {
					m.t.Error(err)
				}
				m.setPartition()
				m.checkThroughout(30*time.Second, isHealthy)
				m.keepState(30*time.Second, audit.Verified, m.listRunning()...)
			})
		})
	}
}

func TestAuditorsBehindInEpochsCauseNoLossOrFailure(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		behind, added, purged := []int{1, 2, 3, 4}, testFiles()[150:], testFiles()[10:12]
		m.commitEpoch(added, testFiles()[10:30], behind...)
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.isSilent = true; h.deleteFiles(purged) })
		m.checkThroughout(time.Minute, func() error {
			if status := m.getStatus(5, 0); status.Cause == audit.CauseLoss || m.isHolder(5, 0, added[0]) {
				return fmt.Errorf("cause=%s isHolder=%v, expected no loss and no credit for a file that most auditors lack", status.Cause, m.isHolder(5, 0, added[0]))
			}
			return m.checkState(m.listRunning(), audit.Verified, m.listRunning(0))
		})
		m.commitEpoch(nil, nil)
		m.waitUntil(time.Minute, func() error {
			if !m.isHolder(5, 0, added[0]) {
				return fmt.Errorf("server 0 (%s) does not hold the new file", m.getStatus(5, 0).Cause)
			}
			return nil
		})
	})
}

func TestNewFileCountsOnlyAfterPassesThatSampledIt(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		file := testFiles()[150]
		m.commitEpoch([]testFile{file}, nil)
		elapsed := m.waitUntil(time.Minute, func() error {
			if !m.isHolder(1, 0, file) {
				return fmt.Errorf("server 0 is not a holder")
			}
			return nil
		})
		m.t.Log("audited after", elapsed)
		m.servers[0].holdings.edit(func(h *fakeHoldings) {
			if actual, expected := h.proofCounts[file.object.ID], 4*10; actual < expected {
				m.t.Errorf("proofCount=%d of the new file, expected at least %d", actual, expected)
			}
		})
	})
}

func TestRestartWithEmptyDiskCausesNoLoss(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		m.killServers(0)
		m.waitForState(time.Minute, audit.Unverified, 0)
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(testFiles()); h.shards = attestation.ShardSet{} })
		m.startServer(0)
		m.waitForState(15*time.Second, audit.Verified, 0)
		if m.isHolder(1, 0, testFiles()[1]) || m.lossCount.Load() != 0 {
			m.t.Errorf("isHolder=%v lossCount=%d, expected false and 0", m.isHolder(1, 0, testFiles()[1]), m.lossCount.Load())
		}
	})
}

func TestSelfDeclaredLossKeepsServerVerified(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		file := testFiles()[20]
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.missing = []content.ID{file.object.ID} })
		m.keepState(3*time.Second, audit.Verified, 0)
		if m.isHolder(1, 0, file) {
			m.t.Error("the retracted file still counts after 3 s")
		}
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.deleteFiles([]testFile{file}) })
		m.keepState(time.Minute, audit.Verified, 0)
	})
}

func TestRestartWithSlowClockIsNoDuplicate(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		m.setPartition(0)
		m.killServers(0)
		server := m.startServer(0, func(server *testServer) { server.gossip.clockOffset.Store(int64(-5 * time.Hour)) })
		time.Sleep(10 * time.Second)
		m.setPartition()
		time.Sleep(time.Second)
		server.gossip.clockOffset.Store(0)
		m.checkThroughout(2*time.Minute, func() error {
			if m.getStatus(0, 0).Cause == audit.CauseDuplicate {
				return errors.New("server 0 reports a duplicate of itself")
			}
			return nil
		})
		m.waitForState(time.Minute, audit.Verified, 0)
	})
}

func TestServerReturnsAfterItsClockIsCorrected(t *testing.T) {
	for _, offset := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runMesh(t, 8, func(m *testMesh) {
				others := m.listRunning(0)
				m.servers[0].gossip.clockOffset.Store(int64(offset))
				m.checkThroughout(time.Minute, func() error { return m.checkState(others, audit.Verified, others) })
				m.servers[0].gossip.clockOffset.Store(0)
				m.waitForState(15*time.Second, audit.Verified, m.listRunning()...)
			})
		})
	}
}

func TestProcessContinuesAfterAnotherCopyOfItsKeyHasStopped(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		original := m.servers[0]
		latest, _ := original.gossip.Latest(original.service.key)
		copied := *latest.Statement()
		copied.Incarnation[0]++
		copied.Sequence += 5
		// This acknowledges an attestation from before the original saw the copy, so it proves no liveness.
		copied.Duplicate = &attestation.Duplicate{Incarnation: original.service.incarnation, Sequence: latest.Statement().Sequence, FirstSequence: copied.Sequence}
		verified := original.signAttestation(copied)
		m.broadcast(original, true, func(peer *fakeGossip) { peer.receive(verified) })
		time.Sleep(3 * time.Minute)
		m.keepState(30*time.Second, audit.Verified, 0)
		if wakeup.IsClosed(original.service.Superseded()) {
			m.t.Error("the only live process stopped signing")
		}
	})
}
