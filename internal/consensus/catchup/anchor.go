package catchup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// AnchorStore holds the newest epoch that a server knows without its data directory: that of its
// anchor file or of its archive file. It outlasts restarts of the [Service], and is safe for concurrent use.
type AnchorStore struct {
	// path is empty for a store that is kept in memory only.
	path   string
	logger *slog.Logger
	// isGenesisCurrent is false if nothing shows that the sole genesis voter has yet to certify an epoch.
	isGenesisCurrent bool
	current          atomic.Pointer[trustfile.Anchor]
	deferral         atomic.Pointer[writeDeferral]
	// isLost is set if the process started without an anchor file, and isAbsent if that was not damaged either.
	isLost, isAbsent bool
	// emptiedMarkerPath is nil unless [AnchorStore.IsEmptied].
	emptiedMarkerPath atomic.Pointer[string]
	// archiveHeader is the header of the archive file's checkpoint.
	archiveHeader certificate.Header

	// saveErr is nil before the first write.
	saveErr atomic.Pointer[error]
	// mutex serializes the writers of the atomic fields.
	mutex sync.Mutex
}

func newAnchorStore(path string, anchor trustfile.Anchor, logger *slog.Logger) *AnchorStore {
	store := &AnchorStore{path: path, logger: logger, isGenesisCurrent: true}
	store.current.Store(&anchor)
	return store
}

// OpenAnchorStore loads the anchor file at path. A missing or damaged file counts as lost. One that
// cannot be read is an error, since it may name an epoch that the data directory lacks.
func OpenAnchorStore(path string, archive trustfile.File, logger *slog.Logger) (*AnchorStore, error) {
	var anchor trustfile.Anchor
	err := durable.RetryRead(func() (err error) { anchor, err = trustfile.LoadAnchor(path, archive.ArchiveID); return err })
	isLoaded, isAbsent := err == nil, errors.Is(err, fs.ErrNotExist)
	if !isLoaded && !isAbsent {
		if durable.MayBeIntact(err) {
			return nil, fmt.Errorf("%w; give the server access to the file", err)
		}
		logger.Warn("ignoring the anchor file", "error", err)
	}
	// An anchor that stayed at epoch 0 would authorize another first epoch after every loss of the data.
	if isLoaded && anchor.Checkpoint.Header.Epoch == 0 {
		if err := anchor.Save(path); err != nil {
			return nil, fmt.Errorf("the first server of an archive needs write access to the directory of %s: %w", path, err)
		}
	}
	if header := archive.Checkpoint.Header; !isLoaded || (header.Epoch > anchor.Checkpoint.Header.Epoch && header.Hash() != anchor.LostHeaderHash) {
		anchor.ArchiveID, anchor.Checkpoint, anchor.Commits = archive.ArchiveID, archive.Checkpoint, archive.Chain.Latest.Commits
	}
	store := newAnchorStore(path, anchor, logger)
	store.isLost, store.isAbsent, store.archiveHeader = !isLoaded, isAbsent, archive.Checkpoint.Header
	store.isGenesisCurrent = isLoaded || len(archive.Genesis.Members.VoterSet()) > 1
	return store, nil
}

// IsLost reports whether the process started without a valid anchor file.
func (a *AnchorStore) IsLost() bool { return a.isLost }

// RequiredEpoch returns the epoch that the ledger must reach before the server votes or answers.
func (a *AnchorStore) RequiredEpoch() uint64 {
	epoch := a.getCheckpoint().Header.Epoch
	if epoch == 0 && !a.isGenesisCurrent {
		return 1
	}
	return epoch
}

// GetCertificate returns the anchor's header with its commits, which may be absent, and the anchor's peers.
func (a *AnchorStore) GetCertificate() (certificate.Certificate, []signing.PublicKey) {
	anchor := a.current.Load()
	return certificate.Certificate{Header: anchor.Checkpoint.Header, Commits: anchor.Commits}, slices.Collect(maps.Keys(anchor.PeerAddresses))
}

func (a *AnchorStore) getCheckpoint() certificate.Checkpoint { return a.current.Load().Checkpoint }

// save replaces the anchor unless ctx has ended. If the file cannot be written, the anchor lasts
// as long as the process.
func (a *AnchorStore) save(ctx context.Context, checkpoint certificate.Checkpoint, peerAddresses map[signing.PublicKey]string) {
	a.saveWithCommits(ctx, checkpoint, certificate.Quorum{}, peerAddresses)
}

// saveWithCommits is save for an epoch whose certificate may exist on this server alone.
func (a *AnchorStore) saveWithCommits(ctx context.Context, checkpoint certificate.Checkpoint, commits certificate.Quorum, peerAddresses map[signing.PublicKey]string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if ctx.Err() != nil {
		return
	}
	anchor := *a.current.Load()
	anchor.Checkpoint, anchor.Commits, anchor.PeerAddresses = checkpoint, commits, peerAddresses
	// The archive file replaces only an earlier anchor, and release 420af68 ignores an anchor with this field.
	if checkpoint.Header.Epoch >= a.archiveHeader.Epoch {
		anchor.LostHeaderHash = signing.Hash{}
	}
	a.current.Store(&anchor)
	if a.path == "" || a.updateDeferral(checkpoint.Header.Epoch) {
		return
	}
	err := anchor.Save(a.path)
	if err != nil && a.GetSaveError() == nil {
		a.logger.Error("cannot write the anchor file, which detects an old data directory; give the server write access to its directory",
			"path", a.path, "error", err)
	}
	a.saveErr.Store(&err)
}

// IsFromArchiveFile reports whether the required epoch is that of the archive file's checkpoint.
func (a *AnchorStore) IsFromArchiveFile() bool {
	return a.archiveHeader.Epoch > 0 && a.getCheckpoint().Header == a.archiveHeader
}

// IsDeleted reports whether the operator has deleted the anchor file, and nothing has written it since.
// A file that cannot be written is absent without any choice of the operator, and gives an error.
func (a *AnchorStore) IsDeleted() (bool, error) {
	if !a.isAbsent || a.saveErr.Load() != nil {
		return false, nil
	}
	probePath := a.path + ".probe"
	err := a.current.Load().Save(probePath)
	if err == nil {
		err = os.Remove(probePath)
	}
	return err == nil, err
}

// AcceptRestoredLedger moves the lost anchor of self, the sole voter, to state, and reports whether it has
// saved that. A checkpoint of the archive file may be from a history that a restore has lost. It is
// disregarded unless it shows another voter, or is later than state while the anchor file is merely damaged
// or cannot be written. Call it while no [Service] runs.
func (a *AnchorStore) AcceptRestoredLedger(state *ledger.State, self signing.PublicKey) (bool, error) {
	anchor, soleVoter := *a.current.Load(), membership.VoterSet{self}
	lost := anchor.Checkpoint.Header
	isBehind := lost.Epoch > state.Header.Epoch
	if !a.isLost || (isBehind && !a.isAbsent) || a.saveErr.Load() != nil || state.Header.Epoch == 0 ||
		!slices.Equal(state.Voters, soleVoter) || !slices.Equal(anchor.Checkpoint.Voters, soleVoter) {
		return false, nil
	}
	anchor.Checkpoint, anchor.Commits = state.Checkpoint(), state.Certificate.Commits
	if isBehind {
		anchor.LostHeaderHash = lost.Hash()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	err := anchor.Save(a.path)
	if err != nil && isBehind {
		return false, err
	}
	a.current.Store(&anchor)
	a.saveErr.Store(&err)
	if isBehind {
		a.logger.Warn("the anchor file was deleted, so this server continues from its restored ledger; unless a peer has the later epochs, they are lost",
			"epoch", state.Header.Epoch, "archive_file_epoch", lost.Epoch)
	}
	return err == nil, err
}

// GetSaveError returns the result of the latest write of the anchor file.
func (a *AnchorStore) GetSaveError() error {
	if err := a.saveErr.Load(); err != nil {
		return *err
	}
	return a.GetDeferralError()
}

// maintainAnchor saves the ledger's epoch once in each epoch interval. It saves at once a new
// membership, and each epoch of a sole voter, which no other server needs to have seen.
func (s *Service) maintainAnchor(ctx context.Context) {
	s.introduceAnchorPeers() // Otherwise the first save could drop them.
	policy := s.ledger.Genesis().Policy
	ticker := time.NewTicker(policy.AttestationMinInterval)
	defer ticker.Stop()
	for savedAt := time.Now(); ; {
		anchor, state := s.anchor.current.Load(), s.ledger.Current()
		if header, saved := state.Header, anchor.Checkpoint.Header; header.Epoch >= max(1, saved.Epoch) {
			isDue := header.MembershipRoot != saved.MembershipRoot || len(state.Voters) == 1 || time.Since(savedAt) >= policy.EpochInterval
			addresses := s.listPeerAddresses(state)
			if (isDue && header.Epoch > saved.Epoch) || !maps.Equal(addresses, anchor.PeerAddresses) || s.anchor.GetSaveError() != nil {
				s.anchor.saveWithCommits(ctx, state.Checkpoint(), state.Certificate.Commits, addresses)
				savedAt = time.Now()
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-state.Superseded():
		case <-ticker.C:
		}
	}
}

// listPeerAddresses returns the known addresses of the first voters, or else of other active servers.
func (s *Service) listPeerAddresses(state *ledger.State) map[signing.PublicKey]string {
	addresses := map[signing.PublicKey]string{}
	add := func(key signing.PublicKey) {
		if key == s.self || len(addresses) == trustfile.SuggestedURLCount {
			return
		}
		if address := s.addresses.GetAddress(key); address != "" {
			addresses[key] = address
		}
	}
	for _, voter := range state.Voters {
		add(voter)
	}
	for _, server := range state.Members.Servers {
		if server.State == membership.ServerActive {
			add(server.Key)
		}
	}
	return addresses
}

// introduceAnchorPeers gives the transport the anchor's addresses that it lacks, and returns their keys.
func (s *Service) introduceAnchorPeers() []signing.PublicKey {
	addresses := s.anchor.current.Load().PeerAddresses
	for key, address := range addresses {
		if s.addresses.GetAddress(key) == "" {
			s.addresses.SetAddress(key, address)
		}
	}
	return slices.Collect(maps.Keys(addresses))
}

// AddressBook holds the HOST:PORT of peers. transport.Transport implements it.
type AddressBook interface {
	GetAddress(key signing.PublicKey) string
	SetAddress(key signing.PublicKey, address string)
}

type emptyAddressBook struct{}

func (emptyAddressBook) GetAddress(signing.PublicKey) string  { return "" }
func (emptyAddressBook) SetAddress(signing.PublicKey, string) {}
