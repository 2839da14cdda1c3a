package auditor

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
)

func TestWithdrawnFalseRepairFailsUntilItsFilesAreProven(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		holdings := m.servers[0].holdings
		files := slices.DeleteFunc(slices.Clone(testFiles()), func(file testFile) bool { return content.Shard(file.object.ID, testShardBits) != 3 })
		holdings.edit(func(h *fakeHoldings) { h.shards = attestation.NewShardSet(0, 1, 2) })
		time.Sleep(5 * time.Second)
		holdings.edit(func(h *fakeHoldings) {
			h.deleteFiles(files)
			h.repairs = []attestation.Repair{{Shard: 3, Cursor: 0xf << 60, Epoch: 1}}
		})
		m.waitForState(45*time.Second, audit.Unverified, 0)
		holdings.edit(func(h *fakeHoldings) { h.repairs = nil })
		for _, index := range []int{1, 2, 3} {
			m.keepState(45*time.Second, audit.Unverified, 0)
			m.restartServer(index)
		}
		m.keepState(45*time.Second, audit.Unverified, 0)
		m.requireCause(m.listRunning(), audit.CauseFalseProgress, 0)
		holdings.edit(func(h *fakeHoldings) {
			for _, file := range files {
				h.files[file.object.ID] = file
			}
		})
		m.waitForState(45*time.Second, audit.Verified, 0)
	})
}

func TestReferralCountsOnlyWhatTheAuditorFetchesAndIsRateLimited(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		accused, referrer := m.servers[0], m.servers[1].service
		for rank := range uint64(100) {
			referral := signing.Encode(reportReferral{accused.service.key, gossip.ReportID{Rank: rank}})
			for _, auditor := range m.servers[2:] {
				_, _ = auditor.service.handleReportReferral(m.t.Context(), referrer.key, referral) // Most are refused.
			}
		}
		if actual, expected := accused.gossip.reportCheckCount.Load(), int64(2*maxReferralCount); actual != expected {
			m.t.Errorf("reportCheckCount=%d, expected %d", actual, expected)
		}
		m.keepState(time.Minute, audit.Verified, 0)
		accused.gossip.servesInvalidReports.Store(true)
		for rank := range uint64(3) {
			referrer.inbox.ReferReport(accused.service.key, gossip.ReportID{Rank: rank})
		}
		m.waitForState(45*time.Second, audit.Unverified, 0)
		m.requireCause(m.listRunning(), audit.CauseProtocolViolation, 0)
	})
}

func TestVoterDrawsFromReceiptsOnlyForItsOwnOperator(t *testing.T) {
	runMeshOf(t, 4, 16, 25*time.Second, func(m *testMesh) {
		files := testFiles()[150:154]
		m.skipChangeSetsOnNonVoters()
		voters := slices.DeleteFunc(m.listRunning(), func(index int) bool { return m.servers[index].holdings.ledger.skipsChangeSets.Load() })
		cheat := slices.IndexFunc(m.servers, func(server *testServer) bool {
			return !slices.ContainsFunc(m.listAuditors(server.index), func(auditor int) bool { return slices.Contains(voters, auditor) })
		})
		if cheat < 0 {
			m.t.Fatal("every server has a voter among its auditors")
		}
		sample := signing.Encode(receiptSample{Server: m.servers[cheat].service.key, Epoch: 1, IDs: []content.ID{files[0].object.ID}})
		auditor, acceptedCount := m.servers[m.listAuditors(cheat)[0]].service, 0
		for _, sender := range m.servers {
			if _, err := auditor.handleReceiptSample(m.t.Context(), sender.service.key, sample); err == nil {
				acceptedCount++
			}
		}
		if acceptedCount != 1 {
			m.t.Errorf("acceptedCount=%d senders, expected 1", acceptedCount)
		}
		m.servers[cheat].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
		m.commitReceipts(files, nil, cheat)
		m.waitForState(110*time.Second, audit.Unverified, cheat)
		m.requireCause(m.listRunning(), audit.CauseFalseReceipt, cheat)
	})
}

func (m *testMesh) skipChangeSetsOnNonVoters() {
	members := m.archive.Genesis.Members
	for index, server := range members.Servers {
		m.servers[index].holdings.ledger.skipsChangeSets.Store(members.Operators[server.OperatorIndex].Voter != server.Key)
	}
}

func FuzzOneWayMessagesStayWithinLimits(f *testing.F) {
	s := newIdleServer(f).service
	f.Add(signing.Encode(receiptSample{Server: s.key, Epoch: 1, IDs: make([]content.ID, receiptSampleCount+1)}))
	f.Add(signing.Encode(reportReferral{Report: gossip.ReportID{Kind: 255, ServerIndex: 1 << 31}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		_, sampleErr := s.handleReceiptSample(t.Context(), s.key, message)
		for _, sample := range s.inbox.take().receiptSamples {
			if sampleErr != nil || len(sample.IDs) > receiptSampleCount {
				t.Errorf("queued fileCount=%d with err=%v", len(sample.IDs), sampleErr)
			}
		}
		if referral, err := signing.Decode[reportReferral](message); err == nil && s.Snapshot().Find(referral.Server) != nil {
			return // The idle server has no peer to fetch from.
		}
		if _, err := s.handleReportReferral(t.Context(), s.key, message); err == nil {
			t.Error("a malformed referral, or one for an unknown server, was accepted")
		}
	})
}

func TestRetirementCancelsReceiptOnlyBeforeItsFileIsDenied(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		holdings := m.servers[0].holdings
		signFalseReceipt := func(files []testFile) {
			holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
			m.commitReceipts(files, nil, 0)
		}
		retire := func(files []testFile) {
			m.commitEpoch(nil, files)
			holdings.edit(func(h *fakeHoldings) { h.isSilent, h.missing = true, nil })
		}
		early, late := testFiles()[150:151], testFiles()[151:152]
		signFalseReceipt(early)
		time.Sleep(30 * time.Second)
		retire(early)
		m.keepState(2*time.Minute, audit.Verified, 0)
		signFalseReceipt(late)
		time.Sleep(110 * time.Second)
		retire(late)
		m.restartServer(1)
		m.keepState(15*time.Minute, audit.Unverified, 0) // No server proves a retired file.
		m.waitForState(7*time.Minute, audit.Verified, 0)
	})
}

func TestFalseReceiptOutlastsRotationsAndRestartsUntilTheFileIsFetched(t *testing.T) {
	runMesh(t, 9, func(m *testMesh) {
		holdings, files := m.servers[0].holdings, testFiles()[150:154]
		holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
		m.commitReceipts(files, nil, 0)
		m.waitForState(2*time.Minute, audit.Unverified, 0)
		m.keepState(25*time.Minute, audit.Unverified, 0)
		all := m.listRunning()
		m.killServers(all...)
		time.Sleep(3 * time.Hour)
		for _, index := range all {
			m.startServer(index)
		}
		m.keepState(5*time.Minute, audit.Unverified, 0)
		holdings.edit(func(h *fakeHoldings) { h.fetches = true })
		m.waitForState(2*time.Minute, audit.Verified, 0)
	})
}
