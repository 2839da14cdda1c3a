package repairer

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// incidentTracker records the periods with files at risk. A server that is cut off sees every file
// at risk, so it records nothing until the passes that it missed have been renewed.
type incidentTracker struct {
	incident      protocol.Incident
	isIsolated    bool
	reconnectedAt time.Time
}

func (t *incidentTracker) observeHealth(snapshot *audit.Snapshot, policy *membership.Policy, atRiskFileCount int64) {
	if t.isIsolated {
		t.reconnectedAt = snapshot.Time
	}
	t.isIsolated = IsIsolated(snapshot, policy)
	isUnreliable := t.isIsolated || snapshot.Time.Sub(t.reconnectedAt) < policy.PassLifetime
	switch {
	case !isUnreliable:
		t.incident.Observe(snapshot.Time.UTC(), atRiskFileCount)
	case t.incident.FinishedAt.IsZero() || atRiskFileCount > 0:
		t.incident = protocol.Incident{}
	}
}

// IsIsolated reports whether the attestations of more than half of the operators are overdue. That
// shows a partition before it has made any server unverified.
func IsIsolated(snapshot *audit.Snapshot, policy *membership.Policy) bool {
	isHeard := map[int]bool{}
	for _, server := range snapshot.Servers {
		if snapshot.Time.Sub(server.AttestedAt) < policy.AttestationInterval*4/3 {
			isHeard[server.OperatorIndex] = true
		}
	}
	return 2*len(isHeard) < snapshot.Members.StoringOperatorCount()
}
