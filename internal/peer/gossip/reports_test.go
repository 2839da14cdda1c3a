package gossip

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestEvidenceOutrunsSybilsThatAnnounceAndWithholdIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const honestCount = 20
		m := startMesh(t, newArchive(honestCount, honestCount, 24))
		time.Sleep(30 * time.Second)
		announcement := signing.Encode([]ReportID{{Kind: ReportEvidence, ServerIndex: 3}})
		for _, sybil := range m.nodes[honestCount:] {
			for _, method := range []string{MethodFetch, MethodExchange, MethodAnnounce} {
				sybil.network.Handle(method, transport.Options{}, func(ctx context.Context, _ signing.PublicKey, _ []byte) ([]byte, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				})
			}
			for _, honest := range m.nodes[:honestCount] {
				sybil.network.Send(honest.self, MethodAnnounce, announcement)
			}
		}
		time.Sleep(50 * time.Millisecond)
		require.NoError(t, m.nodes[7].SubmitEvidence(m.newEvidence(3)))
		m.waitUntil("the evidence arrives", 2*time.Second, m.nodes[:honestCount], hasExcluded(3))
		sequence := m.attest(9, false)
		m.waitUntil("attestations still spread", 20*time.Second, m.nodes[:honestCount], func(node *testNode) bool { return node.getSequence(m.nodes[9].self) == sequence })
	})
}

func TestEvidenceCrossesAHealedPartitionInBothDirections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(8, 8, 0))
		isolated := m.nodes[7].self
		m.SetFilter(func(from, to signing.PublicKey, _ string) bool { return from != isolated && to != isolated })
		require.NoError(t, errors.Join(m.nodes[7].SubmitEvidence(m.newEvidence(2)), m.nodes[0].SubmitEvidence(m.newEvidence(3))))
		time.Sleep(5 * time.Minute)
		m.SetFilter(nil)
		m.waitUntil("both pieces arrive", 15*time.Second, m.nodes, func(node *testNode) bool { return hasExcluded(2)(node) && hasExcluded(3)(node) })
	})
}

func TestEvidenceSurvivesARestartAndDamageIsFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(4, 4, 0))
		accused, directory := m.nodes[3].self, m.nodes[2].config.DataDirectory
		require.NoError(t, m.nodes[0].SubmitEvidence(m.newEvidence(3)))
		time.Sleep(time.Second)
		m.nodes[2].stop()
		m.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return false })
		restarted := m.start(2, func(c *Config) { c.DataDirectory = directory })
		var replayed atomic.Value
		restarted.OnEvidence(func(_ evidence.Evidence, finding evidence.Finding) { replayed.Store(finding.Server) })
		if replayed.Load() != accused {
			t.Fatalf("replayed finding on %v, expected %s", replayed.Load(), accused)
		}
		require.NoError(t, os.WriteFile(restarted.getReportPath(ReportEvidence, accused), []byte("damaged"), 0o644))
		if _, found := restarted.Evidence(accused); found {
			t.Fatal("Evidence returned a damaged file")
		}
		m.SetFilter(nil)
		m.waitUntil("the evidence is back", 10*time.Second, []*testNode{restarted}, func(node *testNode) bool {
			_, found := node.Evidence(accused)
			return found
		})
	})
}

func TestEvidenceTakesEffectWhenTheDiskFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMesh(t, newArchive(2, 2, 0))
		node := m.start(0, func(c *Config) { c.DataDirectory += "/unmounted" })
		submitted := m.newEvidence(1)
		err := node.SubmitEvidence(submitted)
		if _, found := node.Evidence(submitted.Server()); err != nil || !found {
			t.Errorf("SubmitEvidence = %v, found = %v", err, found)
		}
	})
}

func TestInvalidEvidenceExcludesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMesh(t, newArchive(3, 3, 0))
		node := m.start(0, func(c *Config) { c.Ledger = newFakeLedger(newArchive(2, 2, 0).Genesis.Members) })
		forged, crossArchive := m.newEvidence(1), m.newEvidence(1)
		forged.Attestations[1].Signature[0] ^= 1
		crossArchive.ArchiveID[0] ^= 1
		for name, invalid := range map[string]evidence.Evidence{"forged": forged, "cross-archive": crossArchive, "not a member": m.newEvidence(2), "empty": {}} {
			if err := node.SubmitEvidence(invalid); !errors.Is(err, evidence.ErrInvalid) {
				t.Errorf("%s: SubmitEvidence = %v, expected ErrInvalid", name, err)
			}
		}
		if ids, _ := node.reports.summarize(); len(ids) > 0 {
			t.Errorf("reports = %v, expected none", ids)
		}
	})
}

func TestExchangesExposeDifferentAttestationsForDifferentPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(8, 8, 0))
		m.nodes[7].stop()
		for index, node := range m.nodes[:7] {
			lie := m.sign(7, signing.Incarnation{7}, 2, func(s *attestation.Statement) { s.Verdicts, s.Full = nil, index == 0 })
			node.acceptUpdates(m.nodes[7].self, []Update{newFullUpdate(7, lie)})
		}
		m.waitUntil("the equivocation is found", 10*time.Second, m.nodes[:7], hasExcluded(7))
	})
}

func TestLateAttestationIsComparedWithASupersededOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMesh(t, newArchive(2, 2, 0))
		node := m.start(0)
		for _, sequence := range []uint64{1, 2, 1} {
			time.Sleep(time.Second)
			node.acceptUpdates(node.self, []Update{newFullUpdate(1, m.sign(1, signing.Incarnation{1}, sequence, nil))})
		}
		if !node.reports.isExcluded(1) {
			t.Error("two attestations with sequence=1 produced no evidence")
		}
	})
}

func TestAttestationWithAWrongRootIsEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMesh(t, newArchive(3, 3, 0))
		node := m.start(0)
		for index, root := range map[int]signing.Hash{1: {}, 2: {1}} {
			signed := m.sign(index, signing.Incarnation{}, 1, func(s *attestation.Statement) {
				s.Epoch, s.Inventory.Epoch, s.HeaderHash, s.ManifestRoot = 0, 0, certificate.Header{}.Hash(), root
			})
			node.acceptUpdates(node.self, []Update{newFullUpdate(index, signed)})
		}
		if node.reports.isExcluded(1) || !node.reports.isExcluded(2) {
			t.Errorf("isExcluded = %v and %v, expected false and true", node.reports.isExcluded(1), node.reports.isExcluded(2))
		}
	})
}

func TestConflictsAndTheLatestLossSpreadWithoutExcluding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(4, 4, 0))
		var conflictCount, lossCount atomic.Int64
		m.nodes[1].OnConflict(func(evidence.VoteConflict) { conflictCount.Add(1) })
		m.nodes[1].OnLoss(func(challenge.Loss) { lossCount.Add(1) })
		signVote := func(value byte) evidence.SignedVote {
			vote := certificate.Vote{Type: certificate.Prepare, Incarnation: signing.Incarnation{value}, Epoch: 1, HeaderHash: signing.Hash{value}}
			return signing.Sign(m.archive.ServerKeys[3], m.archive.ID, vote)
		}
		submitLoss := func(lead time.Duration) error {
			response := challenge.Response{UnixMilli: time.Now().Add(lead).UnixMilli(), Answers: []challenge.Answer{{Status: challenge.StatusRetracted}}}
			defer time.Sleep(time.Second)
			return m.nodes[0].SubmitLoss(challenge.Loss{Response: signing.Sign(m.archive.ServerKeys[3], m.archive.ID, response)})
		}
		err := m.nodes[0].SubmitConflict(evidence.VoteConflict{First: signVote(1), Second: signVote(2)})
		err = errors.Join(err, submitLoss(0), submitLoss(-time.Hour), submitLoss(0))
		require.NoError(t, err)
		if submitLoss(time.Hour) == nil {
			t.Error("SubmitLoss accepted a postdated loss, which would hide later ones")
		}
		if conflictCount.Load() != 1 || lossCount.Load() != 2 || hasExcluded(3)(m.nodes[1]) {
			t.Errorf("conflictCount=%d lossCount=%d, expected 1, 2 and no exclusion", conflictCount.Load(), lossCount.Load())
		}
	})
}
