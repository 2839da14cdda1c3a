//go:build !race

package auditor

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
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

func TestAuditorThatStaysBehindARetirementPassesOnlyHonestServers(t *testing.T) {
	runMesh(t, 3, func(m *testMesh) {
		current := m.servers[1].holdings.ledger
		m.killServers(0)
		m.startServer(0, func(s *testServer) {
			// Each remaining file has been replaced at its path, and some reads of it report that.
			s.service.config.FindNewerEntry = func(_ context.Context, record ledger.ObjectRecord) (manifest.Entry, bool) {
				return manifest.Entry{AddedEpoch: 1, SupersededEpoch: 2, RetiredEpoch: current.Load().records[record.Object.ID].RetiredEpoch}, true
			}
			s.service.config.ReadPublic = func(ctx context.Context, mirror download.Mirror, query download.ObjectQuery, isPlain bool) error {
				if isPlain && current.Current().Header.Epoch > 1 {
					return download.ErrStale
				}
				return s.readPublic(ctx, mirror, query, isPlain)
			}
		})
		time.Sleep(2 * time.Minute)
		m.commitEpoch(nil, testFiles()[:75], 0)
		m.keepState(15*time.Minute, audit.Verified, 1, 2)

		// Server 2 denies live files too, as if they were retired.
		m.servers[2].holdings.ledger.Store(m.epoch.advance(nil, testFiles()[75:150]))
		time.Sleep(4 * time.Minute)
		if passCount := m.getStatus(1, 2).PassCount; passCount != 0 {
			m.t.Errorf("server 2 has passCount=%d, expected 0", passCount)
		}
	})
}

func TestDenialInAnEpochThatNeverArrivesIsChallengedAgain(t *testing.T) {
	runMesh(t, 2, func(m *testMesh) {
		auditor, file := m.servers[0].service, testFiles()[2]
		denied := deferredSample{sample: challenge.Sample{ID: file.object.ID}, drawEpoch: 1, denialEpoch: 1 << 40, deferredAt: time.Now()}
		run := &auditRun{service: auditor, epoch: 1, progress: progress{deferred: []deferredSample{denied}}}
		for index, expectedCount := range []int{0, 1, 0} { // Before its deadline, at it, and after the repetition.
			run.open, run.startedAt = nil, denied.deferredAt.Add(time.Duration(index)*auditor.config.Policy.PassLifetime)
			if !run.checkDeferredSamples() || len(run.open) != expectedCount {
				m.t.Errorf("after %d pass lifetimes: open=%v, expected %d samples", index, run.open, expectedCount)
			}
		}
	})
}

func (m *testMesh) attestOtherHeader(indexes ...int) {
	for _, index := range indexes {
		m.servers[index].rewriteAttestation.Store(new(func(statement *attestation.Statement) { statement.HeaderHash[0]++ }))
	}
}

func TestServerThatAttestsAnUncertifiedHeaderIsUnverified(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		m.attestOtherHeader(0)
		time.Sleep(3 * time.Minute)
		m.checkThroughout(10*time.Minute, func() error {
			return errors.Join(m.checkState(m.listRunning(0), audit.Unverified, []int{0}), m.checkState(m.listRunning(0), audit.Verified, m.listRunning(0)))
		})
		m.servers[0].rewriteAttestation.Store(nil)
		m.waitForState(2*time.Minute, audit.Verified, 0)
	})
}

func TestBothHalvesOfAForkStayVerified(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		m.attestOtherHeader(0, 1)
		m.keepState(10*time.Minute, audit.Verified, m.listRunning()...)
	})
}

func TestServersOfOneOperatorShareTheLimitOnForwardedSamples(t *testing.T) {
	runMeshOf(t, 2, 8, time.Minute, func(m *testMesh) {
		assignment := &auditAssignment{forwarded: map[int]forwardedChallenge{}}
		for _, auditor := range m.archive.Genesis.Members.ActiveServers(1) {
			m.servers[0].service.forwardChallenge(0, assignment, auditor, []challenge.Sample{{ID: testFiles()[auditor].object.ID}}, time.Now())
		}
		if len(assignment.open) != 1 {
			m.t.Errorf("openCount=%d, expected 1", len(assignment.open))
		}
	})
}

func TestServerAheadOfItsAuditorsMustProveItsEpoch(t *testing.T) {
	const attestedEpoch = membership.EpochsPerGeneration - 1
	for provenEpoch, expected := range map[uint64]audit.State{1: audit.Unverified, attestedEpoch: audit.Verified} {
		t.Run(fmt.Sprint(provenEpoch), func(t *testing.T) {
			runMesh(t, 4, func(m *testMesh) {
				for _, index := range m.listRunning(0) {
					m.killServers(index)
					m.startServer(index, func(s *testServer) {
						s.service.config.FetchProvenEpoch = func(context.Context, signing.PublicKey) uint64 { return provenEpoch }
					})
				}
				time.Sleep(2 * time.Minute)
				m.servers[0].rewriteAttestation.Store(new(func(statement *attestation.Statement) { statement.Epoch = attestedEpoch }))
				time.Sleep(3 * time.Minute)
				m.checkThroughout(5*time.Minute, func() error {
					return errors.Join(m.checkState(m.listRunning(0), expected, []int{0}), m.checkState(m.listRunning(0), audit.Verified, m.listRunning(0)))
				})
				m.servers[0].rewriteAttestation.Store(nil)
				m.waitForState(2*time.Minute, audit.Verified, 0)
			})
		})
	}
}

func TestOneOfThreeOperatorsCannotWaiveTheHeaderCheck(t *testing.T) {
	runMesh(t, 3, func(m *testMesh) {
		m.attestOtherHeader(0)
		time.Sleep(3 * time.Minute)
		m.checkThroughout(5*time.Minute, func() error {
			return errors.Join(m.checkState(m.listRunning(0), audit.Unverified, []int{0}), m.checkState(m.listRunning(0), audit.Verified, m.listRunning(0)))
		})
	})
}
