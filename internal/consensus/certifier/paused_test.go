package certifier

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The bubble has one clock, so the test moves the end of each held certificate by the time that a paused guest's clocks miss.
func TestKnownIssuePausedMachineKeepsItsCertificate(t *testing.T) {
	runMesh(t, 4, 1, func(m *testMesh) {
		const pause = 20 * time.Second
		mirror := m.servers[4]
		m.readFor(5*time.Second, 100*time.Millisecond, []*testServer{mirror})
		held := *mirror.held.Load()
		mirror.stop()
		mirror.stopFollowing()
		mirror.isSilent.Store(true)
		m.source.Publish(map[string][]byte{"file": []byte("new")})
		time.Sleep(pause)
		require.Equal(m.t, "hasProof after a pause of the process", mirror.hasProof(), false)
		for _, proof := range held {
			proof.validUntil = proof.validUntil.Add(pause)
		}
		mirror.held.Store(&held)
		hasProof := mirror.hasProof()
		knownissue.ExpectFailure(m.t, !hasProof, "hasProof=%t for an epoch that ended %v ago", hasProof, pause)
	})
}
