//go:build !race

package auditor

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

func (m *testMesh) countOutcomes(auditor int, outcome attestation.Outcome) float64 {
	return testutil.ToFloat64(m.servers[auditor].service.metrics.audits.WithLabelValues(outcome.String()))
}

// requireOutcomeCount checks how many audits of each auditor of server 0 have had outcome.
func (m *testMesh) requireOutcomeCount(outcome attestation.Outcome, expectedCount float64) {
	m.t.Helper()
	for _, index := range m.listRunning(0) {
		if count := m.countOutcomes(index, outcome); count != expectedCount {
			m.t.Errorf("server %d has count=%v audits with outcome=%s, expected %v", index, count, outcome, expectedCount)
		}
	}
}

func TestSlowServerPassesTheTrialsThatFollowFailedAudits(t *testing.T) {
	for _, proofDelay := range []time.Duration{1500 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(proofDelay.String(), func(t *testing.T) {
			runMesh(t, 8, func(m *testMesh) {
				disk := m.servers[0].holdings
				defer disk.proofDelay.Store(0)
				// A server that attests while it fails three audits is investigated by each auditor.
				disk.proofDelay.Store(int64(proofDelay))
				disk.edit(func(h *fakeHoldings) { h.isPrivate = true })
				time.Sleep(100 * time.Second)
				disk.edit(func(h *fakeHoldings) { h.isPrivate = false })
				time.Sleep(3 * time.Minute)
				m.keepState(6*time.Minute, audit.Verified, 0)
				m.requireOutcomeCount(attestation.OutcomeOutsourcing, 0)
			})
		})
	}
}

func TestServerThatBecomesSlowIsMeasuredByTheFirstRetry(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		disk := m.servers[0].holdings
		defer disk.proofDelay.Store(0)
		time.Sleep(time.Minute)
		disk.proofDelay.Store(int64(900 * time.Millisecond))
		// The new files make the first challenge one of 20 samples, which the retry's 10 s do not allow.
		m.commitEpoch(testFiles()[150:], nil)
		time.Sleep(3 * time.Minute)
		// An auditor that gets another's failed challenge before the new claim asks a short part of it, which passes.
		var counts []float64
		for _, index := range m.listRunning(0) {
			counts = append(counts, m.countOutcomes(index, attestation.OutcomeOpen))
		}
		if slices.Sort(counts); counts[len(counts)/2] != 1 || slices.Max(counts) != 1 {
			m.t.Errorf("counts=%v of audits with outcome=open, expected 1 for most auditors and at most 1 for each", counts)
		}
		m.keepState(time.Minute, audit.Verified, 0)
	})
}
