package gossip

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

func TestRelayCheckFailsOnlyForPeerThatWithholds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(4, 4, 0))
		auditor, peer := m.nodes[3], m.nodes[1]
		if err := auditor.CheckRelay(t.Context(), peer.self); err != nil {
			t.Errorf("CheckRelay of a current peer = %v, expected nil", err)
		}
		// The peer gets no gossip but that of the check, as after a restart.
		m.SetFilter(func(from, to signing.PublicKey, _ string) bool { return from != auditor.self && to != auditor.self })
		sequence := m.attest(3, false)
		synctest.Wait()
		m.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return true })
		if err := auditor.CheckRelay(t.Context(), peer.self); err != nil || peer.getSequence(auditor.self) != sequence {
			t.Errorf("CheckRelay of an outdated peer = %v with sequence=%d, expected nil and %d", err, peer.getSequence(auditor.self), sequence)
		}
		own, _ := auditor.Latest(auditor.self)
		forged := newFullUpdate(3, own)
		forged.Data = []byte("another payload")
		outdated := newFullUpdate(3, m.sign(3, auditor.incarnation, 1, nil))
		for name, updates := range map[string][]Update{"nothing": nil, "a forged update": {forged}, "an outdated update": {outdated}} {
			peer.network.Handle(MethodExchange, transport.Options{}, func(context.Context, signing.PublicKey, []byte) ([]byte, error) {
				return signing.Encode(ExchangeResponse{Updates: updates}), nil
			})
			if err := auditor.CheckRelay(t.Context(), peer.self); !errors.Is(err, ErrWithheld) {
				t.Errorf("CheckRelay of a peer that serves %s = %v, expected ErrWithheld", name, err)
			}
		}
	})
}

func TestRelayCheckPassesWhileTheAuditorSignsFurtherAttestations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, newArchive(4, 4, 0))
		auditor, peer := m.nodes[3], m.nodes[1]
		m.SetFilter(func(from, to signing.PublicKey, _ string) bool { return from == auditor.self || to != peer.self })
		peer.network.Handle(MethodExchange, transport.Options{}, func(context.Context, signing.PublicKey, []byte) ([]byte, error) {
			m.attest(3, false)
			served, _ := auditor.Latest(auditor.self)
			m.attest(3, false)
			return signing.Encode(ExchangeResponse{Updates: []Update{newFullUpdate(3, served)}}), nil
		})
		if err := auditor.CheckRelay(t.Context(), peer.self); err != nil {
			t.Errorf("CheckRelay of a peer that serves a later attestation than it was sent = %v, expected nil", err)
		}
	})
}

func TestOnlyInvalidReportsOfKnownFormatAreViolations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, violationCount := newTestMesh(t, newArchive(4, 4, 0)), 0
		receiver := m.start(0, func(config *Config) {
			config.OnInvalidReport = func(signing.PublicKey, ReportID, []byte, error) { violationCount++ }
		})
		sender := m.Join(m.archive.ServerKeys[2].Public())
		editEvidence := func(edit func(*evidence.Evidence)) []byte {
			edited := m.newEvidence(3)
			edit(&edited)
			return signing.Encode(edited)
		}
		for _, test := range []struct {
			name          string
			encoded       []byte
			expectedCount int
		}{
			{"forged signature", editEvidence(func(e *evidence.Evidence) { e.Attestations[0].Signature[0] ^= 1 }), 1},
			{"statements that do not conflict", editEvidence(func(e *evidence.Evidence) { e.Attestations[0] = e.Attestations[1] }), 1},
			{"another archive", editEvidence(func(e *evidence.Evidence) { e.ArchiveID[0] ^= 1 }), 1},
			{"newer version", editEvidence(func(e *evidence.Evidence) { e.Version++ }), 0},
			{"newer kind", editEvidence(func(e *evidence.Evidence) { e.Kind = evidence.KindWrongRoot + 1 }), 0},
			{"newer field", signing.Encode(map[int]int{1: 1, 99: 1}), 0},
			{"valid evidence", signing.Encode(m.newEvidence(3)), 0},
		} {
			sender.Handle(MethodFetch, transport.Options{}, func(context.Context, signing.PublicKey, []byte) ([]byte, error) { return test.encoded, nil })
			id := ReportID{Kind: ReportEvidence, ServerIndex: 3}
			if _, violation := receiver.CheckReport(t.Context(), m.archive.ServerKeys[2].Public(), id); (violation != nil) != (test.expectedCount > 0) {
				t.Errorf("%s: CheckReport = %v, expected violationCount=%d", test.name, violation, test.expectedCount)
			}
			if _, violation := receiver.CheckReport(t.Context(), m.archive.ServerKeys[2].Public(), ReportID{Kind: reportKindCount}); violation != nil {
				t.Errorf("%s: CheckReport of an unknown kind = %v, expected nil", test.name, violation)
			}
			violationCount = 0
			receiver.fetchReports(t.Context(), m.archive.ServerKeys[2].Public(), []ReportID{id})
			if violationCount != test.expectedCount {
				t.Errorf("%s: violationCount=%d, expected %d", test.name, violationCount, test.expectedCount)
			}
		}
		if !hasExcluded(3)(receiver) {
			t.Error("the valid evidence was not accepted")
		}
	})
}
