package catchup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// emptiedSuffix names the file beside the anchor that stores [AnchorStore.IsEmptied] across restarts. If that cannot
// be written, emptiedFallbackName in the data directory does.
const (
	emptiedSuffix       = ".emptied"
	emptiedFallbackName = "emptied"
)

// GetEmptiedMarkerPath returns the file that an operator deletes to let an emptied server certify alone.
// It is the empty string unless [AnchorStore.IsEmptied].
func (a *AnchorStore) GetEmptiedMarkerPath() string {
	if path := a.emptiedMarkerPath.Load(); path != nil {
		return *path
	}
	return ""
}

// IsEmptied reports whether the server has started with neither an anchor file nor a ledger, and no
// other voters have confirmed its ledger since. It must then certify no epoch alone.
func (a *AnchorStore) IsEmptied() bool { return a.emptiedMarkerPath.Load() != nil }

// detectEmptiedServer sets emptiedMarkerPath. The ledger must fetch no epoch before it has succeeded,
// since the next start would take that ledger for a restored backup.
func (a *AnchorStore) detectEmptiedServer(ledgerEpoch uint64, dataDirectory string) error {
	if a.path == "" {
		return nil
	}
	paths := []string{a.path + emptiedSuffix}
	if dataDirectory != "" {
		paths = append(paths, filepath.Join(dataDirectory, emptiedFallbackName))
	}
	for _, path := range paths {
		if _, err := os.Stat(path); err == nil {
			a.emptiedMarkerPath.Store(&path)
			return nil
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			return err
		}
	}
	if !a.isLost || a.saveErr.Load() != nil || ledgerEpoch > 0 {
		return nil
	}
	var err error
	for _, path := range paths {
		if err = durable.WriteFile(path, nil, 0o644); err == nil {
			a.emptiedMarkerPath.Store(&path)
			break
		}
	}
	return err
}

// CheckSoleVote returns an error while the ledger names this server as the sole voter and [AnchorStore.IsEmptied].
// Its last epoch may then exist only on a server that the fetched membership lacks, which no wait rules out.
func (s *Service) CheckSoleVote() error {
	path := s.anchor.GetEmptiedMarkerPath()
	if path == "" || !slices.Equal(s.ledger.Current().Voters, membership.VoterSet{s.self}) {
		return nil
	}
	return fmt.Errorf("the only voter has lost its data directory and its anchor, and cannot tell whether epoch=%d was its last; "+
		"start every other server, then delete the voter's file %q and restart it", s.getEpoch(), filepath.Base(path))
}

// ConfirmLedger returns nil once [AnchorStore.IsEmptied] is false, and until then asks the voters to confirm the ledger.
func (s *Service) ConfirmLedger(ctx context.Context) error {
	for failureCount := 0; s.anchor.IsEmptied(); failureCount++ {
		state := s.ledger.Current()
		if s.CheckSoleVote() == nil {
			epoch, isConfirmed, _ := s.ConfirmEpochWithoutLease(ctx) // An error confirms nothing.
			if isConfirmed && s.waitForEpoch(ctx, epoch, claimTimeout) {
				if path := s.anchor.emptiedMarkerPath.Swap(nil); path != nil && os.Remove(*path) == nil {
					_ = durable.SyncDirectory(filepath.Dir(*path)) // If the file stays, the next start asks again.
				}
				return nil
			}
		}
		// A voter may become the sole one at any epoch, and any other server only by its own claim.
		maxDelay := s.ledger.Genesis().Policy.EpochInterval
		if slices.Contains(state.Voters, s.self) {
			maxDelay = time.Duration(len(state.Voters)) * contactIntervalPerVoter
		}
		s.waitForEpoch(ctx, state.Header.Epoch+1, backoff.ComputeDelay(startRetryInterval, maxDelay, failureCount))
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("the voters have not confirmed epoch=%d: %w", state.Header.Epoch, err)
		}
	}
	return nil
}

// confirmEmptiedLedger runs ConfirmLedger once the service is ready.
func (s *Service) confirmEmptiedLedger(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-s.ready:
		if err := s.CheckSoleVote(); err != nil {
			s.logger.Error("refusing changes", "error", err, "marker_file", s.anchor.GetEmptiedMarkerPath())
		}
		_ = s.ConfirmLedger(ctx) // It fails only when ctx has ended.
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
	if !s.anchor.IsEmptied() {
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
		for _, answer := range s.pollUntil(ctx, headerRequest, awaited, len(awaited), isEnough, nil) {
			if !s.isOnOtherHistory(answer.status) {
				reportedEpochs[answer.peer] = answer.Epoch
			}
		}
		if wakeup.Sleep(ctx, currentPeerPollInterval) != nil {
			return false
		}
	}
}
