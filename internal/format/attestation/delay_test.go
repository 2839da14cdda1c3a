package attestation

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestReportDelayFollowsActiveServerCount(t *testing.T) {
	for serverCount, expected := range map[int]time.Duration{4: 0, 46: 0, 60: time.Second, 150: 10 * time.Second, 256: 30 * time.Second, 600: 30 * time.Second} {
		genesis := membershiptest.New(4, serverCount).Genesis
		if actual := ComputeReportDelay(genesis.Members, &genesis.Policy); actual != expected {
			t.Errorf("ComputeReportDelay(serverCount=%d) = %v, expected %v", serverCount, actual, expected)
		}
	}
}
