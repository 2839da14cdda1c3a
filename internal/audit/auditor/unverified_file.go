package auditor

import (
	"context"
	"maps"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// unverifiedFileName holds a map from a server's key to the milliseconds for which it has been unverified.
// It stores no time of day, so neither a wrong clock nor this server's own downtime counts.
const unverifiedFileName = "unverified-v1.cbor"

// unverifiedStore keeps a restart from resetting Policy.UnavailableDelay.
type unverifiedStore struct {
	stored map[signing.PublicKey]uint32
	writer stateWriter
}

// load gives tracker the durations in directory.
func (u *unverifiedStore) load(directory string, tracker *audit.Tracker) (err error) {
	u.stored, err = readStateFile(directory, unverifiedFileName, signing.Decode[map[signing.PublicKey]uint32])
	for key, millis := range u.stored {
		tracker.RestoreUnverified(key, time.Duration(millis)*time.Millisecond)
	}
	return err
}

// update returns the new content of the file, or nil if no write is due. A duration stops growing at the
// delay, so an idle mesh writes nothing. One below a pass lifetime is omitted: every server has it at a start.
func (u *unverifiedStore) update(snapshot *audit.Snapshot, policy *membership.Policy, now time.Time) []byte {
	if !u.writer.isDue(true, false, now, policy.AuditInterval) {
		return nil
	}
	durations := map[signing.PublicKey]uint32{}
	for _, server := range snapshot.Servers {
		if duration := server.MeasureUnverified(snapshot.Time, policy); duration >= policy.PassLifetime {
			durations[server.Key] = uint32(min(duration, policy.UnavailableDelay, 1<<31*time.Millisecond).Milliseconds())
		}
	}
	if maps.Equal(durations, u.stored) && !u.writer.hasFailed.Load() {
		u.writer.writtenAt = now
		return nil
	}
	u.stored = durations
	return signing.Encode(durations)
}

// writeUnverified stores the durations while this server is verified. Otherwise it may be the one that is cut off.
func (s *Service) writeUnverified(ctx context.Context, own *audit.ServerStatus, now time.Time) {
	if own.State != audit.Verified {
		return
	}
	if encoded := s.unverified.update(s.Snapshot(), &s.config.Policy, now); encoded != nil {
		s.writeStateFile(ctx, &s.unverified.writer, unverifiedFileName, encoded, now)
	}
}
