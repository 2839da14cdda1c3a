package catchup

import (
	"context"
	"os"
	"slices"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// restoredSuffix names the file beside the anchor that stores restoredEpoch.
const restoredSuffix = ".restored"

// loadRestoredEpoch sets restoredEpoch. Only the ledgerEpoch of the process's first call can be that of a backup.
func (a *AnchorStore) loadRestoredEpoch(ledgerEpoch uint64) {
	a.restoredEpochOnce.Do(func() {
		if a.isAbsent && ledgerEpoch > 0 {
			a.restoredEpoch = ledgerEpoch
			_ = durable.WriteFile(a.path+restoredSuffix, strconv.AppendUint(nil, ledgerEpoch, 10), 0o644) // The anchor's own write reports the failure.
		} else if a.path != "" {
			text, _ := os.ReadFile(a.path + restoredSuffix) // Without a valid file, no restore is known.
			a.restoredEpoch, _ = strconv.ParseUint(string(text), 10, 64)
		}
	})
}

// hasSigner reports whether key has signed verified, a verified certificate of voters.
func hasSigner(verified certificate.Certificate, voters membership.VoterSet, key signing.PublicKey) bool {
	return slices.ContainsFunc(verified.Commits.Signatures, func(share certificate.VoteSignature) bool { return voters[share.VoterIndex] == key })
}

// checkRestoredEpoch replaces IsSuperseded for a clock that was behind at the recovery. It returns an error if files
// have changed since the backup, and latest, which is verified and which this server has signed, ends a
// history that continued that backup differently. This server can have signed that only before its restore.
func (s *Service) checkRestoredEpoch(ctx context.Context, latest certificate.Certificate, peer signing.PublicKey) error {
	state, header, epoch := s.ledger.Current(), latest.Header, s.anchor.restoredEpoch
	if _, isRefused := s.refusedHeaders.Load(header); isRefused {
		return newSupersededError(header.Epoch)
	}
	if epoch == 0 || header.Epoch < state.Header.Epoch || header == state.Header || header.ParentHash == state.HeaderHash ||
		header.UnixMilli < s.anchor.resetUnixMilli.Load() || header.VoterSetHash != state.Header.NextVoterSetHash || header.ChangesVoters() ||
		!hasSigner(latest, state.Voters, s.self) {
		return nil
	}
	restored, _ := s.ledger.Certificate(epoch) // After an error, its epoch is 0.
	firstHash := s.findHeaderHash(epoch + 1)
	if firstHash == nil || restored.Header.Epoch != epoch || restored.Header.ManifestRoot == state.Header.ManifestRoot {
		return nil
	}
	// The peer may have imported that history without this certificate.
	if s.findCertificate(ctx, append(s.pickPeers(certificatePeerCount), peer), epoch+1, func(other certificate.Certificate) bool {
		return other.Header.Hash() != *firstHash && other.Verify(s.ledger.ArchiveID(), state.Voters) == nil
	}) {
		s.refusedHeaders.Store(header, true)
		return newSupersededError(header.Epoch)
	}
	return nil
}

// answerSuperseded reports whether IsSuperseded or checkRestoredEpoch refuses the history that ends at header.
func (s *Service) answerSuperseded(header certificate.Header) (bool, error) {
	_, isRefused := s.refusedHeaders.Load(header)
	return isRefused || s.IsSuperseded(header), nil
}
