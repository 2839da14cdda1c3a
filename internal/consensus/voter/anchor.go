package voter

import (
	"context"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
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
		return len(saved.Commits.Signatures) > 0 && config.Ledger.Current().Header.Epoch < header.Epoch
	}
	for delay := config.Policy.RoundTimeout; wakeup.Sleep(ctx, delay) == nil && isBehind(); delay = min(2*delay, config.Policy.EpochInterval/4) {
		for peer := range saved.PeerAddresses {
			config.Network.Send(peer, MethodMessage, message)
		}
	}
}

// computeRestoreDelay returns how long self waits at its start before it votes on state, whose header is age old.
// A sole voter without a witness cannot tell a snapshot of its machine from a restart, and learns of later voters only
// when they dial it. While it runs, its epoch is never much older than epochInterval.
func computeRestoreDelay(state *ledger.State, self signing.PublicKey, age, epochInterval time.Duration) time.Duration {
	isAlone := slices.Equal(state.Voters, membership.VoterSet{self}) && len(state.Members.Witnesses) == 0
	if !isAlone || state.Header.Epoch%membership.EpochsPerGeneration == 0 {
		return 0
	}
	return min(max(age.Abs()-epochInterval, 0), epochInterval/2)
}

// waitForOtherVoters returns after the restore delay, or once a peer has supplied a later epoch. Its error is that of ctx.
func waitForOtherVoters(ctx context.Context, config Config) error {
	state := config.Ledger.Current()
	delay := computeRestoreDelay(state, config.Key.Public(), config.Now().Sub(state.Header.Time()), config.Policy.EpochInterval)
	if delay > 0 {
		config.Logger.Info("the only voter has been stopped for long, and waits for servers that may know later epochs", "delay", delay)
	}
	select {
	case <-ctx.Done():
	case <-state.Superseded():
	case <-time.After(delay):
	}
	return ctx.Err()
}
