package catchup

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// restoredSuffix names the file beside the anchor that stores restoredEpoch and restoreID.
const restoredSuffix = ".restored"

// maxSearchedEpochCount bounds the certificates in which hasSavedSinceRestore searches for a vote.
const maxSearchedEpochCount = 32

// loadRestore sets restoredEpoch and restoreID to those of the last restore.
func (a *AnchorStore) loadRestore() error {
	text, err := a.readSideFile(restoredSuffix) // Without a valid file, no restore is known.
	_, _ = fmt.Sscan(string(text), &a.restoredEpoch, &a.restoreID)
	return err
}

// loadRestoredEpoch replaces restoredEpoch and restoreID if this start may be a restore. Only the ledgerEpoch of the process's first call can be that of a backup.
func (a *AnchorStore) loadRestoredEpoch(ledgerEpoch uint64) {
	a.restoredEpochOnce.Do(func() {
		// A damaged anchor file proves no new restore, so it leaves the record of one that the ledger may continue.
		isRecordKept := !a.isAbsent && a.restoreID != 0 && ledgerEpoch > a.restoredEpoch
		if a.mayBeRecovery && ledgerEpoch > 0 && !isRecordKept {
			a.restoredEpoch, a.restoreID = ledgerEpoch, max(1, rand.Uint32())
			_ = durable.WriteFile(a.path+restoredSuffix, fmt.Appendln(nil, ledgerEpoch, a.restoreID), 0o644) // The anchor's own write reports the failure.
		}
	})
}

// NewVoterIncarnation returns a random incarnation. After a restore it starts with restoreID, so that a
// certificate shows without a clock whether this server signed it since. Call it after [New].
func (a *AnchorStore) NewVoterIncarnation() signing.Incarnation {
	incarnation := signing.NewIncarnation()
	if a.restoreID != 0 {
		binary.BigEndian.PutUint32(incarnation[:], a.restoreID)
	}
	return incarnation
}

// isSignedSinceRestore reports whether the voters of state certified verified, with a vote of this server that has restoreID.
func (s *Service) isSignedSinceRestore(state *ledger.State, verified certificate.Certificate) bool {
	return s.anchor.restoreID != 0 && verified.Header.VoterSetHash == state.Header.NextVoterSetHash &&
		slices.ContainsFunc(verified.Commits.Signatures, func(share certificate.VoteSignature) bool {
			return state.Voters[share.VoterIndex] == s.self && binary.BigEndian.Uint32(share.Incarnation[:]) == s.anchor.restoreID
		})
}

// findLastSaveEpoch returns the last epoch up to header that changed files, or whose parent's certificate is not stored.
func (s *Service) findLastSaveEpoch(header certificate.Header) uint64 {
	for epoch := header.Epoch; epoch > 0; epoch-- {
		if parent, err := s.ledger.Certificate(epoch - 1); err != nil || parent.Header.ManifestRoot != header.ManifestRoot {
			return epoch
		}
	}
	return 0
}

// hasSavedSinceRestore reports whether isSignedSinceRestore holds for the last save up to state, or an epoch shortly before it.
// A save that precedes every such vote may belong to the lost history.
func (s *Service) hasSavedSinceRestore(state *ledger.State) bool {
	saveEpoch := s.findLastSaveEpoch(state.Header)
	for offset := range min(saveEpoch, maxSearchedEpochCount) {
		if stored, err := s.ledger.Certificate(saveEpoch - offset); err == nil && s.isSignedSinceRestore(state, stored) {
			return true
		}
	}
	return false
}

// hasSigner reports whether key has signed verified, a verified certificate of voters.
func hasSigner(verified certificate.Certificate, voters membership.VoterSet, key signing.PublicKey) bool {
	return slices.ContainsFunc(verified.Commits.Signatures, func(share certificate.VoteSignature) bool { return voters[share.VoterIndex] == key })
}

// checkRestoredEpoch replaces IsSuperseded for a wrong clock or a backdated header. It returns an error if files
// have changed since the backup, and latest, which is verified and which this server has signed, ends a
// history that continued that backup differently. This server can have signed that only before its restore.
func (s *Service) checkRestoredEpoch(ctx context.Context, latest certificate.Certificate, peer signing.PublicKey) error {
	state, header, epoch := s.ledger.Current(), latest.Header, s.anchor.restoredEpoch
	if _, isRefused := s.refusedHeaders.Load(header); isRefused {
		return newSupersededError(header.Epoch)
	}
	if epoch == 0 || header.Epoch < state.Header.Epoch || header == state.Header || header.ParentHash == state.HeaderHash ||
		header.VoterSetHash != state.Header.NextVoterSetHash || header.ChangesVoters() || !hasSigner(latest, state.Voters, s.self) {
		return nil
	}
	restored, _ := s.ledger.Certificate(epoch) // After an error, its epoch is 0.
	firstHash := s.findHeaderHash(epoch + 1)
	if firstHash == nil || restored.Header.Epoch != epoch || restored.Header.ManifestRoot == state.Header.ManifestRoot {
		return nil
	}
	isShared := func(other certificate.Certificate) bool { return other.Header.Hash() == *firstHash }
	isConflict := func(other certificate.Certificate) bool {
		return !isShared(other) && other.Verify(s.ledger.ArchiveID(), state.Voters) == nil
	}
	// The peer may have imported that history without this certificate. Then restoreID orders this server's votes,
	// unless the peer shares that epoch: a machine snapshot can have the ID of an earlier restore.
	if (header.UnixMilli >= s.anchor.resetUnixMilli.Load() && s.findCertificate(ctx, append(s.pickPeers(certificatePeerCount), peer), epoch+1, isConflict)) ||
		(!s.isSignedSinceRestore(state, latest) && s.hasSavedSinceRestore(state) && !s.findCertificate(ctx, []signing.PublicKey{peer}, epoch+1, isShared) && ctx.Err() == nil) {
		s.refusedHeaders.Store(header, true)
		return newSupersededError(header.Epoch)
	}
	return ctx.Err()
}

// answerSuperseded reports whether IsSuperseded or checkRestoredEpoch refuses the history that ends at header.
func (s *Service) answerSuperseded(header certificate.Header) (bool, error) {
	_, isRefused := s.refusedHeaders.Load(header)
	// A server that leaves its own history may be about to need that one.
	return (isRefused || s.IsSuperseded(header)) && !s.isObsolete.Load(), nil
}
