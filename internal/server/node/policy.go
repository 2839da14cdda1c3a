package node

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// maxRestartIntervalCount bounds the time in which every server applies a changed policy, in attestation intervals.
const maxRestartIntervalCount = 20

// watchPolicy returns errReconfigured once the services must restart under a policy that the admins
// changed. Servers restart in the order of their indexes, so that the mesh stays available.
func (n *node) watchPolicy(ctx context.Context, s *Services) error {
	for {
		changed := s.Ledger.Changed()
		members := s.Ledger.Current().Members
		if members.ResolvePolicy(n.archive.Genesis.Policy) != s.policy {
			return n.waitForRestart(ctx, members, s.policy.AttestationInterval)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) waitForRestart(ctx context.Context, members *membership.Membership, interval time.Duration) error {
	index, _ := members.FindServer(n.key.Public())
	delay := time.Duration(index+1) * min(interval, interval*maxRestartIntervalCount/time.Duration(len(members.Servers)))
	n.logger.Info("the archive's policy changed; the services restart after a delay", "delay", delay)
	select {
	case <-time.After(delay):
		return errReconfigured
	case <-ctx.Done():
		return nil
	}
}
