package auditor

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestKilledServerIsUnverifiedAndReturnsAfterRestart(t *testing.T) {
	runMesh(t, 9, func(m *testMesh) {
		m.killServers(0)
		m.t.Log("unverified after", m.waitForState(40*time.Second, audit.Unverified, 0))
		m.keepState(2*time.Minute, audit.Unverified, 0)
		m.startServer(0)
		m.t.Log("verified after", m.waitForState(10*time.Second, audit.Verified, 0))
		if !m.isHolder(1, 0, testFiles()[1]) || m.lossCount.Load() != 0 {
			m.t.Errorf("isHolder=%v lossCount=%d, expected true and 0", m.isHolder(1, 0, testFiles()[1]), m.lossCount.Load())
		}
	})
}

func TestDeletedFilesCauseOneLossThenScrubAndRecovery(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		lost, holdings := testFiles()[20:60], m.servers[0].holdings
		holdings.edit(func(h *fakeHoldings) { h.deleteFiles(lost) })
		m.waitForState(time.Minute, audit.Unverified, 0)
		var proofCountBefore int
		holdings.edit(func(h *fakeHoldings) { proofCountBefore = h.proofCount })
		m.keepState(55*time.Second, audit.Unverified, 0)
		if actual := m.getStatus(1, 0).Cause; actual != audit.CauseLoss {
			m.t.Errorf("cause=%s, expected %s", actual, audit.CauseLoss)
		}
		m.waitForState(25*time.Second, audit.Verified, 0)
		holdings.edit(func(h *fakeHoldings) {
			if actual := h.proofCount - proofCountBefore; h.scrubCount != 1 || actual < 4*300 {
				m.t.Errorf("scrubCount=%d proofCount=%d, expected 1 and at least 1200", h.scrubCount, actual)
			}
		})
		if m.isHolder(1, 0, lost[0]) || !m.isHolder(1, 0, testFiles()[1]) {
			m.t.Error("expected credit for the remaining files only")
		}
	})
}

func TestOlderOfTwoLiveProcessesStopsSigning(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		older := m.servers[0]
		newer := m.startServer(0)
		m.waitUntil(30*time.Second, func() error {
			if !wakeup.IsClosed(older.service.Superseded()) {
				return fmt.Errorf("the older process still signs")
			}
			return nil
		})
		time.Sleep(2 * time.Minute)
		m.keepState(time.Minute, audit.Verified, 0)
		if wakeup.IsClosed(newer.service.Superseded()) || older.service.canSign.Load() || m.lossCount.Load() != 0 {
			m.t.Error("expected only the newer process to sign, and no loss")
		}
	})
}

// answerAbsentFiles makes server answer for each absent file with edit, and sign the result unchecked.
func answerAbsentFiles(server *testServer, edit func(*challenge.Answer)) {
	s := server.service
	server.replaceHandler(func(_ context.Context, _ signing.PublicKey, request []byte) ([]byte, error) {
		question, err := challenge.Parse(request)
		response := challenge.Response{ChallengeHash: question.Hash(), Incarnation: s.incarnation, Epoch: 1, UnixMilli: time.Now().UnixMilli()}
		for _, sample := range question.Samples {
			record, _, _ := s.config.Ledger.LookupID(sample.ID)
			proof, proofErr := server.holdings.ProveChunk(record.Object, sample.Index)
			answer := challenge.Answer{ID: sample.ID, Index: sample.Index, Status: challenge.StatusProven, Size: record.Object.Size, Proof: &proof}
			if proofErr != nil {
				edit(&answer)
			}
			response.Answers = append(response.Answers, answer)
		}
		return signing.Encode(signing.Sign(s.config.Key, s.config.ArchiveID, response)), err
	})
}

func TestWrongBytesLeadToChallengeAndEvidence(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		cheat, file := m.servers[0], testFiles()[1]
		cheat.holdings.edit(func(h *fakeHoldings) { h.isSilent = true; h.deleteFiles([]testFile{file}) })
		answerAbsentFiles(cheat, func(answer *challenge.Answer) { answer.Proof = nil })
		m.servers[1].service.inbox.ReportWrongBytes(cheat.service.key, file.object, 2*content.GroupSize)
		m.waitForState(2*time.Second, audit.Excluded, 0)
	})
}
