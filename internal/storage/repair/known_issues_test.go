package repair

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueFalseStartDelaysALargeRepair(t *testing.T) {
	s := newIdleRepairScenario(testShard)
	s.advance(2 * time.Minute)
	emergencies := s.plans[s.ranked[11].Index].Emergencies
	knownissue.ExpectFailure(t, len(emergencies) > 0, "the only honest candidate has emergencies=%v", emergencies)
}
