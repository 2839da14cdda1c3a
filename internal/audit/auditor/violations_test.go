package auditor

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func (m *testMesh) requireCause(observers []int, expected audit.Cause, targets ...int) {
	m.t.Helper()
	for _, observer := range observers {
		for _, target := range targets {
			if actual := m.getStatus(observer, target).Cause; actual != expected {
				m.t.Fatalf("server %d sees server %d with cause=%s, expected %s", observer, target, actual, expected)
			}
		}
	}
}

// restartServer first delivers the attestations in transit, which the fake gossip never gives to a later process.
func (m *testMesh) restartServer(index int) {
	m.killServers(index)
	time.Sleep(13 * time.Second)
	m.startServer(index)
}

func TestOnlySamplesThatNoAuditorDrawsAreViolations(t *testing.T) {
	published, unpublished := testFiles()[1].object, testFiles()[199].object
	for name, test := range map[string]struct {
		sample                            challenge.Sample
		isForEarlierRun, expectsViolation bool
	}{
		"valid sample":                    {sample: challenge.Sample{ID: published.ID}},
		"file that an old disk lacks":     {sample: challenge.Sample{ID: unpublished.ID}, isForEarlierRun: true},
		"file outside the attested epoch": {sample: challenge.Sample{ID: unpublished.ID}, expectsViolation: true},
		"index past the end":              {sample: challenge.Sample{ID: published.ID, Index: content.ChunkCount(published.Size)}, expectsViolation: true},
		"negative index":                  {sample: challenge.Sample{ID: published.ID, Index: -1}, expectsViolation: true},
		"file that the server lost":       {sample: challenge.Sample{ID: testFiles()[2].object.ID}},
	} {
		server := newIdleServer(t)
		server.holdings.deleteFiles(testFiles()[2:3])
		server.holdings.retract(testFiles()[2].object.ID)
		s := server.service
		question, challenger := challenge.New(s.key, s.incarnation, 1, []challenge.Sample{test.sample}), s.Snapshot().Servers[1].Key
		if test.isForEarlierRun {
			question.Incarnation = signing.Incarnation{1}
		}
		for range 3 {
			if _, err := s.handlePeerChallenge(t.Context(), challenger, signing.Encode(question)); err != nil {
				t.Fatal(err)
			}
		}
		if actual := s.config.Monitor.CheckPeer(challenger); (actual != nil) != test.expectsViolation {
			t.Errorf("%s: CheckPeer = %v, expected a violation: %v", name, actual, test.expectsViolation)
		}
	}
}

func TestViolationsTowardMostAuditorsMakeServerUnverifiedForOnePeriod(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		reportViolations := func(victim int) {
			for range 3 {
				m.servers[victim].service.config.Monitor.ReportViolation(m.archive.ServerKeys[0].Public(), errors.New("violation"))
			}
		}
		reportViolations(1)
		m.keepState(time.Minute, audit.Verified, m.listRunning()...)
		reportViolations(2)
		reportViolations(3)
		m.waitForState(45*time.Second, audit.Unverified, 0)
		m.requireCause(m.listRunning(), audit.CauseProtocolViolation, 0)
		m.keepState(9*time.Minute, audit.Unverified, 0)
		m.waitForState(100*time.Second, audit.Verified, 0)
	})
}

func TestLastingWithholdingMakesServerUnverified(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		cheat := m.servers[0].gossip
		for range 4 { // Outages shorter than two rounds have no effect.
			cheat.relayErr.Store(&gossip.ErrWithheld)
			m.keepState(40*time.Second, audit.Verified, 0)
			cheat.relayErr.Store(nil)
			m.keepState(35*time.Second, audit.Verified, 0)
		}
		if actual, limit := cheat.relayCheckCount.Load(), int64(3*4); actual == 0 || actual > limit {
			m.t.Errorf("relayCheckCount=%d in 10 rounds of 3 audits, expected 1 to %d", actual, limit)
		}
		cheat.relayErr.Store(&gossip.ErrWithheld)
		m.waitForState(4*time.Minute, audit.Unverified, 0)
		m.requireCause(m.listRunning(), audit.CauseWithholding, 0)
		m.keepState(2*time.Minute, audit.Unverified, 0)
		cheat.relayErr.Store(nil)
		m.waitForState(45*time.Second, audit.Verified, 0)
	})
}

func TestRelayTimeoutsCountOnlyAfterQuarterOfAnHour(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		m.servers[0].gossip.relayErr.Store(&context.DeadlineExceeded)
		m.keepState(14*time.Minute, audit.Verified, 0)
		m.waitForState(6*time.Minute, audit.Unverified, 0)
		m.requireCause(m.listRunning(), audit.CauseWithholding, 0)
	})
}

// Server 0 fails 5 of its 7 targets in good faith, and their other auditors pass them.
func TestCheatsThatFailOnlyOneAuditorCannotFrameIt(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		for _, cheat := range m.servers[1:6] {
			cheat.replaceHandler(func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
				if m.findIndex(from) == 0 {
					return nil, errors.New("refused")
				}
				return cheat.service.handlePeerChallenge(ctx, from, request)
			})
		}
		m.keepState(6*time.Minute, audit.Verified, m.listRunning()...)
		latest, _ := m.servers[0].gossip.Latest(m.archive.ServerKeys[0].Public())
		if !slices.ContainsFunc(latest.Statement().Verdicts, func(verdict attestation.Verdict) bool { return len(verdict.Samples) > 0 }) {
			m.t.Errorf("verdicts=%+v, expected one open challenge", latest.Statement().Verdicts)
		}
	})
}

// commitReceipts certifies files with a receipt from each of signers, none of which claims them.
// edit, unless it is nil, changes the receipt of a signer before it is signed.
func (m *testMesh) commitReceipts(files []testFile, edit func(signer int, receipt *changeset.Receipt), signers ...int) {
	var publication changeset.Publication
	var indexes []uint32
	var objects []content.Object
	for index, file := range files {
		publication.Operations, indexes = append(publication.Operations, changeset.Operation{Object: file.object}), append(indexes, uint32(index))
		objects = append(objects, file.object)
	}
	change := &changeset.FileChange{Publication: signing.Sign(m.archive.ServerKeys[0], m.archive.ID, publication)}
	for _, signer := range signers {
		receipt := changeset.Receipt{LastValidEpoch: 1000, ObjectsHash: changeset.HashObjects(objects)}
		if edit != nil {
			edit(signer, &receipt)
		}
		attached, err := changeset.AttachReceipt(signing.Sign(m.archive.ServerKeys[signer], m.archive.ID, receipt), indexes)
		require.NoError(m.t, err)
		change.Receipts = append(change.Receipts, attached)
		m.servers[signer].holdings.edit(func(h *fakeHoldings) {
			for _, file := range files {
				h.retract(file.object.ID)
			}
		})
	}
	m.epoch = m.epoch.advance(files, nil)
	m.epoch.set = changeset.Set{{Files: change}}
	for _, server := range m.servers {
		server.holdings.ledger.Store(m.epoch)
	}
}

func TestSignerOfReceiptMustProveFilesThatItDoesNotClaim(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		files := testFiles()[150:160]
		for _, cheat := range m.servers[:2] {
			cheat.holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
		}
		m.commitReceipts(files, nil, 0, 1, 2) // Server 2 stores the files without claiming them, as a substitute holder does.
		m.keepState(55*time.Second, audit.Verified, m.listRunning()...)
		m.waitForState(50*time.Second, audit.Unverified, 0, 1)
		m.requireCause(m.listRunning(), audit.CauseFalseReceipt, 0, 1)
		m.servers[1].holdings.edit(func(h *fakeHoldings) {
			for _, file := range files {
				h.files[file.object.ID] = file
			}
		})
		m.waitForState(45*time.Second, audit.Verified, 1)
		m.checkThroughout(16*time.Minute, func() error {
			return errors.Join(m.checkState([]int{3}, audit.Unverified, []int{0}), m.checkState([]int{3}, audit.Verified, []int{1, 2, 3}))
		})
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.fetches = true })
		m.waitForState(4*time.Minute, audit.Verified, 0)
	})
}

// A certified change may carry further receipts than its quorum, which no voter has verified.
func TestForgedOrExpiredReceiptFramesNobody(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		files := testFiles()[150:160]
		for _, victim := range m.servers[:2] {
			victim.holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
		}
		m.commitReceipts(files, func(signer int, receipt *changeset.Receipt) {
			if signer == 0 {
				receipt.ObjectsHash = signing.Hash{1}
			} else {
				receipt.LastValidEpoch = 1
			}
		}, 0, 1)
		m.keepState(150*time.Second, audit.Verified, m.listRunning()...)
	})
}

func TestOneRestartResetsReceiptsAndSecondDoesNot(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		loseAfterReceipt := func(files []testFile) {
			m.servers[0].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
			m.commitReceipts(files, nil, 0)
			time.Sleep(5 * time.Second)
			m.restartServer(0)
			time.Sleep(13 * time.Second) // Passes from before the restart stand until the verdicts of its open challenges arrive.
			m.waitForState(12*time.Second, audit.Verified, 0)
		}
		loseAfterReceipt(testFiles()[150:160])
		m.keepState(150*time.Second, audit.Verified, 0)
		loseAfterReceipt(testFiles()[160:170])
		m.waitForState(87*time.Second, audit.Unverified, 0)
		m.requireCause(m.listRunning(), audit.CauseFalseReceipt, 0)
	})
}

// A restarted node forgets losses, but it counts the verdicts of auditors that remember them.
func TestRestartsOfMinorityDoNotShortenLossDelay(t *testing.T) {
	runMesh(t, 6, func(m *testMesh) {
		for number, delay := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute} {
			for _, index := range []int{1, 2} {
				m.restartServer(index)
			}
			m.waitForState(25*time.Second, audit.Verified, m.listRunning()...)
			m.servers[0].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(testFiles()[40*number:][:40]) })
			m.waitForState(4*time.Minute, audit.Unverified, 0)
			m.keepState(delay-3*time.Second, audit.Unverified, 0)
			m.waitForState(25*time.Second, audit.Verified, 0)
		}
	})
}

func TestUnknownSamplesOfAnAuditorOnAnotherHistoryAreNoViolation(t *testing.T) {
	for _, hasSameHeader := range []bool{false, true} {
		server, archive := newIdleServer(t), newTestArchive(2, 2)
		s, header := server.service, server.holdings.ledger.Current().Header
		if !hasSameHeader {
			header.UnixMilli++
		}
		latest, err := attestation.Sign(archive.ServerKeys[1], archive.ID, attestation.Statement{Epoch: header.Epoch, HeaderHash: header.Hash()})
		require.NoError(t, err)
		s.config.Gossip = &fakeGossip{server: server, latest: map[signing.PublicKey]attestation.Verified{latest.Signer(): latest}}
		question := challenge.New(s.key, s.incarnation, 1, []challenge.Sample{{ID: testFiles()[199].object.ID}})
		for range 3 {
			if _, err := s.handlePeerChallenge(t.Context(), latest.Signer(), signing.Encode(question)); err != nil {
				t.Fatal(err)
			}
		}
		if actual := s.config.Monitor.CheckPeer(latest.Signer()); (actual != nil) != hasSameHeader {
			t.Errorf("hasSameHeader=%t: CheckPeer = %v, expected a violation only with the same header", hasSameHeader, actual)
		}
	}
}

func TestUnknownSamplesOfAnAuditorOnALongerHistoryAreNoViolation(t *testing.T) {
	server, archive := newIdleServer(t), newTestArchive(2, 2)
	s := server.service
	latest, err := attestation.Sign(archive.ServerKeys[1], archive.ID, attestation.Statement{Epoch: server.holdings.ledger.Current().Header.Epoch + 10, HeaderHash: signing.Hash{1}})
	require.NoError(t, err)
	s.config.Gossip = &fakeGossip{server: server, latest: map[signing.PublicKey]attestation.Verified{latest.Signer(): latest}}
	question := challenge.New(s.key, s.incarnation, 1, []challenge.Sample{{ID: testFiles()[199].object.ID}})
	for range 3 {
		if _, err := s.handlePeerChallenge(t.Context(), latest.Signer(), signing.Encode(question)); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.config.Monitor.CheckPeer(latest.Signer()); err != nil {
		t.Errorf("CheckPeer = %v, expected no violation", err)
	}
}
