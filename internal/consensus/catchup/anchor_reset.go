package catchup

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// resetSuffix names the file beside the anchor that stores resetUnixMilli. It is separate because
// release 420af68 ignores an anchor with an unknown field.
const resetSuffix = ".reset"

func (a *AnchorStore) loadReset() error {
	text, readErr := a.readSideFile(resetSuffix) // Without a valid file, no reset is known.
	if resetAt, err := time.Parse(time.RFC3339Nano, string(text)); err == nil {
		a.resetUnixMilli.Store(resetAt.UnixMilli())
	}
	return readErr
}

// recordReset affects a history with other voters only once the directory can be written: until then the anchor
// is absent without a recovery too, and former voters must leave their fork.
func (a *AnchorStore) recordReset(resetAt time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pendingResetUnixMilli.Store(resetAt.UnixMilli())
	a.storePendingReset()
}

// storePendingReset requires a.mutex. Call it before each write of the anchor file, after which no start records a reset.
func (a *AnchorStore) storePendingReset() {
	unixMilli := a.pendingResetUnixMilli.Load()
	if unixMilli == 0 {
		return
	}
	text := time.UnixMilli(unixMilli).UTC().AppendFormat(nil, time.RFC3339Nano)
	if a.path == "" || (durable.MakeDirectory(filepath.Dir(a.path)) == nil && durable.WriteFile(a.path+resetSuffix, text, 0o644) == nil) {
		a.resetUnixMilli.Store(unixMilli)
		a.pendingResetUnixMilli.Store(0)
	}
}

// predatesRecovery reports whether header is older than both state and the anchor's reset.
func (s *Service) predatesRecovery(state *ledger.State, header certificate.Header) bool {
	return header.UnixMilli < min(s.anchor.resetUnixMilli.Load(), state.Header.UnixMilli)
}

// checkAnchorDescent returns an error if header, a later epoch of the anchor's voters, is dated before both the anchor and a recovery.
// It then ends a history that this recovery has lost, and does not extend the anchor.
func (a *AnchorStore) checkAnchorDescent(header certificate.Header) error {
	anchor, resetUnixMilli := a.getCheckpoint().Header, max(a.pendingResetUnixMilli.Load(), a.resetUnixMilli.Load())
	// The archive file's checkpoint need not follow any recovery, and a wrong clock may have dated it after its descendants.
	isAnchorKnown := !a.isLost || !a.IsFromArchiveFile()
	if isAnchorKnown && header.UnixMilli < resetUnixMilli && anchor.Time().Sub(header.Time()) > maxProposerClockSkew && header.ParentHash != anchor.Hash() {
		return fmt.Errorf("%w: epoch=%d predates the recovery of this server, and its anchor's epoch=%d", errNoProof, header.Epoch, anchor.Epoch)
	}
	return nil
}

// contradictsVoters reports whether header, which is older than state, names other voters after those of state were appointed.
// An earlier header may be an ancestor of state, and cannot replace the ledger.
func contradictsVoters(state *ledger.State, header certificate.Header) bool {
	return header.NextVoterSetHash != state.Header.NextVoterSetHash && header.Epoch > findLastVoterEpoch(state)
}

// checkEndedHistory returns an error if snapshot, which peer has sent and which is verified, may end a history that a
// recovery has given up. If it has other voters, they may be lost for good, so only one of them can move the server there.
func (s *Service) checkEndedHistory(snapshot snapshotResponse, peer signing.PublicKey) error {
	state, header, voters := s.ledger.Current(), snapshot.Chain.Latest.Header, snapshot.Members.VoterSet()
	if s.predatesRecovery(state, header) && contradictsVoters(state, header) && !slices.Contains(voters, peer) {
		s.reportConflict(conflictReport{peer, snapshot.Chain, snapshot.Members})
		return fmt.Errorf("%w: epoch=%d has other voters, predates the recovery of this server, and is not from one of them", errNoProof, header.Epoch)
	}
	s.anchor.clearConflicts(peer)
	if s.isChainSuperseded(snapshot.Chain) {
		return newSupersededError(header.Epoch)
	}
	return nil
}
