package catchup

import (
	"context"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// emptiedSuffix names the file beside the anchor that stores isEmptied across restarts.
const emptiedSuffix = ".emptied"

// GetEmptiedMarkerPath returns the file that an operator deletes to give up [Service.ListAwaitedServers].
func (a *AnchorStore) GetEmptiedMarkerPath() string { return a.path + emptiedSuffix }

// IsEmptied reports whether the server has yet to catch up after a start with neither an anchor file nor a ledger.
func (a *AnchorStore) IsEmptied() bool { return a.isEmptied.Load() }

// detectEmptiedServer sets isEmptied. Call it before the ledger fetches an epoch.
func (a *AnchorStore) detectEmptiedServer(ledgerEpoch uint64) {
	if a.path == "" {
		return
	}
	if a.isLost && a.saveErr.Load() == nil && ledgerEpoch == 0 {
		a.isEmptied.Store(true)
		_ = durable.WriteFile(a.GetEmptiedMarkerPath(), nil, 0o644) // The anchor's own write reports the failure.
	} else if _, err := os.Stat(a.GetEmptiedMarkerPath()); err == nil {
		a.isEmptied.Store(true)
	}
}

// ListAwaitedServers returns the servers that may hold a later epoch of this sole voter, which has lost its
// ledger and its anchor. The service is not ready while there is one. The slice is shared.
func (s *Service) ListAwaitedServers() []signing.PublicKey {
	if servers := s.awaitedServers.Load(); servers != nil {
		return *servers
	}
	return nil
}

// waitForAllServers delays an emptied server whose fetched ledger names it as the sole voter. No quorum
// remembers what it certified, and any one server may hold its last epoch, so each must report an epoch that
// the ledger has. Servers that the ledger lacks get the whole restore delay to dial. It is false if ctx ended first.
func (s *Service) waitForAllServers(ctx context.Context, startedAt time.Time) bool {
	if !s.anchor.isEmptied.Load() {
		return true
	}
	defer s.awaitedServers.Store(nil)
	reportedEpochs := map[signing.PublicKey]uint64{s.self: 0}
	warning := rate.Sometimes{Interval: time.Minute}
	for {
		isImporting, state := s.IsImporting(), s.ledger.Current()
		var awaited []signing.PublicKey
		for _, server := range state.Members.Servers {
			if epoch, hasAnswered := reportedEpochs[server.Key]; server.State == membership.ServerActive && (!hasAnswered || epoch > state.Header.Epoch) {
				awaited = append(awaited, server.Key)
			}
		}
		isComplete := len(awaited) == 0 && !isImporting && time.Since(startedAt) >= s.computeRestoreDelay()
		if isComplete || !slices.Equal(state.Voters, membership.VoterSet{s.self}) {
			s.anchor.isEmptied.Store(false)
			_ = os.Remove(s.anchor.GetEmptiedMarkerPath()) // If the file stays, the next start repeats the wait.
			return true
		}
		s.awaitedServers.Store(&awaited)
		if len(awaited) > 0 && time.Since(startedAt) >= 2*isolatedStartDelay {
			warning.Do(func() {
				s.logger.Warn("the only voter has lost its data directory and its anchor, and waits for servers that may hold its last epoch; "+
					"start them, or delete marker_file and restart to give up the changes that only they hold",
					"server_count", len(awaited), "first_server", awaited[0], "marker_file", s.anchor.GetEmptiedMarkerPath())
			})
		}
		isEnough := func(answers []peerStatus) bool { return len(answers) == len(awaited) }
		for _, answer := range s.pollUntil(ctx, statusRequest{}, awaited, len(awaited), isEnough, nil) {
			reportedEpochs[answer.peer] = answer.Epoch
		}
		if wakeup.Sleep(ctx, currentPeerPollInterval) != nil {
			return false
		}
	}
}
