package auditor

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/delivery"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// outsourceFiles makes server fetch every chunk that it proves from a random one of sources, or of all other servers.
func (m *testMesh) outsourceFiles(server *testServer, sources ...int) {
	if len(sources) == 0 {
		sources = slices.DeleteFunc(m.listRunning(), func(index int) bool { return index == server.index })
	}
	server.holdings.edit(func(h *fakeHoldings) {
		h.onProof = func(object content.Object) {
			source := m.getServer(sources[rand.IntN(len(sources))])
			source.service.Deliveries().RecordSpan(object.ID, content.Span{Length: object.Size})
		}
	})
}

func TestOutsourcerIsUnverifiedAcrossRestartsUntilItStoresItsFiles(t *testing.T) {
	runMesh(t, 7, func(m *testMesh) {
		m.outsourceFiles(m.servers[0])
		m.t.Logf("detected after %v", m.waitForState(15*time.Minute, audit.Unverified, 0))
		m.keepState(10*time.Minute, audit.Unverified, 0)
		m.requireCause(m.listRunning(), audit.CauseOutsourcing, 0)
		all := m.listRunning()
		m.killServers(all...)
		time.Sleep(2 * time.Minute)
		for _, index := range all {
			m.startServer(index)
		}
		m.keepState(5*time.Minute, audit.Unverified, 0)
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.onProof = nil })
		m.t.Logf("verified after %v", m.waitForState(30*time.Minute, audit.Verified, all...))
	})
}

func TestOutsourcerIsTestedAtOnceAfterItsRestart(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		m.restartServer(0)
		m.outsourceFiles(m.servers[0])
		time.Sleep(2 * time.Minute)
		m.requireCause(m.listRunning(), audit.CauseOutsourcing, 0)
	})
}

func TestOutsourcerThatLacksSourcesInAPartitionStaysUnverifiedAfterIt(t *testing.T) {
	runMesh(t, 12, func(m *testMesh) {
		// Its auditors on this side are not those of the whole mesh.
		cheat, auditors := m.servers[0], m.listAuditors(0)
		side := slices.DeleteFunc(m.listRunning(), func(server int) bool { return slices.Contains(auditors, server) })
		cheat.replaceHandler(func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
			question, _ := challenge.Parse(request)
			if slices.ContainsFunc(question.Samples, func(sample challenge.Sample) bool { return sample.ID[31]%4 == 0 }) {
				return nil, errors.New("no source is reachable")
			}
			return cheat.service.handlePeerChallenge(ctx, from, request)
		})
		m.outsourceFiles(cheat, side[1:]...)
		m.setPartition(side...)
		time.Sleep(3 * time.Minute)
		m.requireCause(side, audit.CauseOutsourcing, 0)
		cheat.replaceHandler(cheat.service.handlePeerChallenge)
		m.setPartition()
		// Its own attestation may arrive before those of its accusers.
		time.Sleep(time.Minute)
		m.keepState(5*time.Minute, audit.Unverified, 0)
	})
}

func TestServerThatRefusesOnlyTrialsIsUnverified(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		cheat := m.servers[0]
		cheat.replaceHandler(func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
			if question, _ := challenge.Parse(request); len(question.Samples) < m.archive.Genesis.Policy.SampleCount {
				return nil, errors.New("refused")
			}
			return cheat.service.handlePeerChallenge(ctx, from, request)
		})
		m.waitForState(22*time.Minute, audit.Unverified, 0)
		m.requireCause(m.listRunning(), audit.CauseOutsourcing, 0)
	})
}

func TestCrawlerAndFalseAccusersDoNotMakeHonestServerAnOutsourcer(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		for _, liar := range m.servers[1:4] {
			liar.accuseFirstServer(attestation.OutcomeOutsourcing, testFiles()[20])
		}
		m.checkThroughout(15*time.Minute, func() error {
			for _, witness := range m.servers {
				object := testFiles()[rand.IntN(150)].object
				witness.service.Deliveries().RecordSpan(object.ID, content.Span{Length: object.Size})
			}
			return m.checkState(m.listRunning(), audit.Verified, []int{0})
		})
		if actual := testutil.ToFloat64(m.servers[4].service.metrics.witnessTrials); actual < 2 {
			m.t.Errorf("trialCount=%v, expected an investigation", actual)
		}
	})
}

// A witness that learned the time of a challenge from the challenged server could frame it.
func TestServerDoesNotTestifyOfChallengesByItsAuditors(t *testing.T) {
	runMesh(t, 2, func(m *testMesh) {
		server, byAuditor, byReader := m.servers[0], challenge.Sample{ID: testFiles()[4].object.ID}, challenge.Sample{ID: testFiles()[5].object.ID}
		if _, err := m.servers[1].node.Call(m.t.Context(), server.service.key, MethodChallenge, encodeChallenge(server, byAuditor)); err != nil {
			m.t.Fatal(err)
		}
		postChallenge(server, "192.0.2.1:1", encodeChallenge(server, byReader))
		query := witnessQuery{Positions: []delivery.Position{delivery.NewPosition(byAuditor), delivery.NewPosition(byReader)}, WindowMillis: 60_000}
		actual := m.servers[1].service.askWitness(m.t.Context(), server.service.key, query, time.Now())
		if !slices.Equal(slices.Sorted(maps.Keys(actual)), []int{1}) {
			m.t.Errorf("testimony=%v, expected only position 1", actual)
		}
	})
}

func FuzzWitnessAnswerStaysWithinLimit(f *testing.F) {
	s, sample := newIdleServer(f).service, challenge.Sample{ID: testFiles()[1].object.ID}
	s.Deliveries().RecordSpan(sample.ID, content.Span{Length: 1})
	for _, count := range []int{delivery.MaxPositionCount, 1000} {
		f.Add(signing.Encode(witnessQuery{Positions: slices.Repeat([]delivery.Position{delivery.NewPosition(sample)}, count), WindowMillis: 60_000}))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		s.limits = newLimits(s.config.Policy)
		if reply, _ := s.handleWitnessQuery(t.Context(), s.key, request); len(reply) > maxWitnessQueryBytes {
			t.Errorf("replyBytes=%d, expected at most %d", len(reply), maxWitnessQueryBytes)
		}
	})
}
