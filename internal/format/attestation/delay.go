package attestation

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// fullDelayServerCount is the number of active servers at which the report delay is a whole attestation interval.
const fullDelayServerCount = 256

// ComputeReportDelay returns how long news may wait for a routine attestation before it is sent
// apart. Every server verifies every attestation, so the mesh's cost of early ones grows with the
// square of the number of active servers, and so does the delay. By default it is 0 below 47
// servers, 10 s at 150, and 30 s from 256. See journal/report-delay.md.
func ComputeReportDelay(members *membership.Membership, policy *membership.Policy) time.Duration {
	activeCount := 0
	for operator := range members.Operators {
		activeCount += len(members.ActiveServers(operator))
	}
	share := min(float64(activeCount)/fullDelayServerCount, 1)
	return time.Duration(share * share * float64(policy.AttestationInterval)).Truncate(policy.AttestationInterval / 30)
}
