package voter

import (
	"context"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// resendAnchorCertificate gives the other voters and the witnesses a certificate that this server may have assembled and
// never delivered before it lost its ledger. They hold its change set with their locks. This server
// votes only once one of them supplies that epoch, and they may be too few to certify it again.
func resendAnchorCertificate(ctx context.Context, config Config) {
	saved := config.Anchor.Get()
	header := saved.Checkpoint.Header
	message := signing.Encode(epoch.Message{Kind: epoch.KindDecision, Epoch: header.Epoch, Header: &header, Quorum: &saved.Commits})
	isBehind := func() bool {
		return certificate.CountSigners(saved.Commits) > 0 && config.Ledger.Current().Header.Epoch < header.Epoch
	}
	for delay := config.Policy.RoundTimeout; wakeup.Sleep(ctx, delay) == nil && isBehind(); delay = min(2*delay, config.Policy.EpochInterval/4) {
		for peer := range saved.PeerAddresses {
			config.Network.Send(peer, MethodMessage, message)
		}
	}
}

// isAlone reports whether self certifies the epoch after state without any other server.
func isAlone(state *ledger.State, self signing.PublicKey) bool {
	return slices.Equal(state.Voters, membership.VoterSet{self}) && len(state.Members.Witnesses) == 0
}

// waitUntilClosed is false if ctx has ended.
func waitUntilClosed(ctx context.Context, channel <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-channel:
	}
	return ctx.Err() == nil
}

// waitForOtherVoters waits for [Config.Ready] and the restore delay, and returns the error of ctx. A voter that is alone cannot tell a snapshot of
// its machine from a restart, and learns of later voters only when they dial it. The archive can have gained those only
// since it is last known to have run, so it waits for as long, up to half an epoch interval, or until it has a later epoch.
func waitForOtherVoters(ctx context.Context, config Config, startedAt time.Time) error {
	if !waitUntilClosed(ctx, config.Ready) {
		return ctx.Err()
	}
	state := config.Ledger.Current()
	if !isAlone(state, config.Key.Public()) || state.Header.Epoch%membership.EpochsPerGeneration == 0 {
		return nil
	}
	downtime := min(startedAt.Sub(state.Header.Time()).Abs(), startedAt.Sub(config.Anchor.Get().StoppedAt).Abs())
	delay := min(downtime, config.Policy.EpochInterval/2) - time.Since(startedAt)
	if delay <= 0 {
		return nil
	}
	config.Logger.Info("the only voter waits for servers that may know later epochs", "delay", delay)
	select {
	case <-ctx.Done():
	case <-state.Superseded():
	case <-time.After(delay):
	}
	return ctx.Err()
}
