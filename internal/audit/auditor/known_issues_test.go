//go:build !race

package auditor

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueClonedProcessSignsEvidence(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		resumed := m.servers[0]
		time.Sleep(time.Minute)
		own, isSigned := resumed.gossip.Latest(resumed.service.key)
		if !isSigned {
			m.t.Fatal("the server has signed no attestation")
		}
		// A copy of the process has the same incarnation and sequence, and signs a second later.
		cloned := *own.Statement()
		cloned.UnixMilli += time.Second.Milliseconds()
		_, err := evidence.NewDoubleAttestation(m.archive.ID, own.Signed(), resumed.signAttestation(cloned).Signed()).Verify(m.archive.ID)
		knownissue.ExpectFailure(m.t, err != nil, "the attestations of two copies are evidence with error=%v", err)
	})
}
