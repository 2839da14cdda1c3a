//go:build !race

package auditor

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
)

func TestLargeMeshLosesAQuarterWithAtMostTwoAttestationsPerRound(t *testing.T) {
	const serverCount = 260
	runMeshOf(t, serverCount, serverCount, 90*time.Second, func(m *testMesh) {
		killed, survivors := m.listRunning()[:serverCount/4], m.listRunning()[serverCount/4:]
		getSequence := func(index int) uint64 {
			latest, _ := m.getServer(index).gossip.Latest(m.getServer(index).service.key)
			return latest.Statement().Sequence
		}
		sequences := map[int]uint64{}
		for _, index := range survivors {
			sequences[index] = getSequence(index)
		}
		m.killServers(killed...)
		m.keepState(56*time.Second, audit.Verified, survivors...)
		m.waitForState(time.Second, audit.Unverified, killed...)
		m.keepState(94*time.Second, audit.Verified, survivors...)
		for _, index := range survivors {
			if actual := getSequence(index) - sequences[index]; actual > 11 {
				m.t.Errorf("server=%d signed attestationCount=%d in 5 rounds, expected at most 11", index, actual)
			}
		}
		for _, index := range killed {
			m.startServer(index)
		}
		m.waitForState(90*time.Second, audit.Verified, m.listRunning()...)
	})
}
