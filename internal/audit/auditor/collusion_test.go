package auditor

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func TestColludersOfOnePrefixCannotOffsetFalseVerdictsByPassingEachOther(t *testing.T) {
	const honestCount, serverCount = 8, 20
	archive := newCustomArchive(serverCount, serverCount, func(founding *membership.Founding) {
		for operator := honestCount; operator < serverCount; operator++ {
			founding.Operators[operator].Prefix = "203.0.113.0/24"
		}
	})
	runArchive(t, archive, 45*time.Second, func(m *testMesh) {
		for _, colluder := range m.servers[honestCount:] {
			colluder.rewriteAttestation.Store(new(func(statement *attestation.Statement) {
				statement.Verdicts = nil
				for server := range uint32(serverCount) {
					verdict := attestation.Verdict{Server: server, Outcome: attestation.OutcomePass}
					if server < honestCount {
						verdict.Outcome = attestation.OutcomePublicRead
					}
					statement.Verdicts = append(statement.Verdicts, verdict)
				}
			}))
		}
		honest, colluders := m.listRunning()[:honestCount], m.listRunning()[honestCount:]
		m.waitForState(5*time.Minute, audit.Unverified, colluders...)
		m.requireCause(honest, audit.CauseFalseVerdicts, colluders...)
		m.keepState(time.Minute, audit.Verified, honest...)
	})
}
