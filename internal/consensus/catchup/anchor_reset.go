package catchup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// updateResetTime returns the time of the last start without the anchor file at anchorPath, which is
// now if isAbsent. It has its own file, because release 420af68 ignores an anchor with an unknown field.
func updateResetTime(anchorPath string, isAbsent bool) time.Time {
	path := anchorPath + ".reset"
	if !isAbsent {
		text, _ := os.ReadFile(path) // Without a valid file, no reset is known.
		resetAt, _ := time.Parse(time.RFC3339Nano, string(text))
		return resetAt
	}
	now := time.Now()
	if durable.MakeDirectory(filepath.Dir(path)) == nil {
		_ = durable.WriteFile(path, now.UTC().AppendFormat(nil, time.RFC3339Nano), 0o644) // The anchor's own write reports the failure.
	}
	return now
}

// checkEndedHistory returns an error if proven, which peer has sent, may end a history that a recovery has given up:
// it has other voters, and is older than both the ledger's newest epoch and the anchor's reset. Its voters may
// be lost for good, so only one of them can move the server there.
func (s *Service) checkEndedHistory(proven certificate.Checkpoint, members *membership.Membership, peer signing.PublicKey) error {
	state, endedAt := s.ledger.Current(), proven.Header.Time()
	if !endedAt.Before(s.anchor.resetAt) || !endedAt.Before(state.Header.Time()) || slices.Equal(proven.Voters, state.Voters) || slices.Contains(proven.Voters, peer) {
		if recorded := s.anchor.conflictingPeer.Load(); recorded != nil && *recorded == peer {
			s.anchor.clearConflict()
		}
		return nil
	}
	if index, ok := members.FindServer(peer); ok && members.Servers[index].State == membership.ServerActive {
		s.anchor.recordConflict(peer)
	}
	return fmt.Errorf("%w: epoch=%d has other voters, predates the recovery of this server, and is not from one of them", errNoProof, proven.Header.Epoch)
}
