package repairer

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
)

// stepStart is what this server knew when it began to give up copies. It relies only on later attestations.
type stepStart struct {
	at       time.Time
	snapshot *audit.Snapshot // It may be nil.
}

func (s *Service) markStepStart() *stepStart { return &stepStart{s.config.Now(), s.config.Snapshot()} }

// precedes reports whether the latest attestation of server was signed after s, by clocks that differ by at most
// tolerance. A clock that is further ahead does not make an attestation count that was already known.
func (s *stepStart) precedes(server *audit.ServerStatus, tolerance time.Duration) bool {
	if s.snapshot != nil && server.Index < len(s.snapshot.Servers) && s.snapshot.Servers[server.Index].AttestedAt.Equal(server.AttestedAt) {
		return false
	}
	return server.AttestedAt.After(s.at.Add(tolerance))
}
