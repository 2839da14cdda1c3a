// Package anchor keeps the file that a server stores beside its key, outside its data directory: the
// newest epoch that it has verified and the last lock that it has signed for.
//
// Invariant: a lost or damaged file is replaced only by one that is marked incomplete, except in [Store.Create].
// Only [Store.SaveVoting] and [Store.StartGeneration] remove that mark.
package anchor

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// emptiedSuffix names the file by which releases before format 4 marked an anchor as incomplete.
const emptiedSuffix = ".emptied"

// Store outlasts restarts of the services, and is safe for concurrent use. Reads never wait for the disk.
type Store struct {
	// path is empty for a store that is kept in memory only.
	path   string
	logger *slog.Logger
	// isLost is set if the process started without a valid file, and isAbsent if it had none.
	isLost, isAbsent bool
	// hasSoleFounder is set if the genesis has one voter.
	hasSoleFounder bool

	// mutex serializes the writers of current and saveErr.
	mutex   sync.Mutex
	current atomic.Pointer[trustfile.Anchor]
	// saveErr is nil before the first write.
	saveErr atomic.Pointer[error]
}

// NewInMemory returns a store that writes no file.
func NewInMemory(initial trustfile.Anchor) *Store {
	store := &Store{}
	store.current.Store(&initial)
	return store
}

// Open loads the file at path. A missing or damaged file gives an incomplete anchor at the checkpoint
// of archive. One that cannot be read is an error, since it may name an epoch that the data directory lacks.
func Open(path string, archive trustfile.File, logger *slog.Logger) (*Store, error) {
	var loaded trustfile.Anchor
	err := durable.RetryRead(func() (err error) { loaded, err = trustfile.LoadAnchor(path, archive.ArchiveID); return err })
	store := &Store{
		path: path, logger: logger, isLost: err != nil, isAbsent: errors.Is(err, fs.ErrNotExist),
		hasSoleFounder: len(archive.Genesis.Members.VoterSet()) == 1,
	}
	if store.isLost && !store.isAbsent {
		if durable.MayBeIntact(err) {
			return nil, fmt.Errorf("%w; give the server access to the file", err)
		}
		logger.Warn("ignoring the anchor file", "error", err)
	}
	if header := archive.Checkpoint.Header; store.isLost || (header.Epoch > loaded.Checkpoint.Header.Epoch && header.Hash() != loaded.LostHeaderHash) {
		loaded.ArchiveID, loaded.Checkpoint, loaded.Commits = archive.ArchiveID, archive.Checkpoint, archive.Chain.Latest.Commits
	}
	_, markerErr := os.Lstat(path + emptiedSuffix)
	loaded.Voting.IsIncomplete = loaded.Voting.IsIncomplete || store.isLost || markerErr == nil
	store.current.Store(&loaded)
	if markerErr == nil && store.update(func(*trustfile.Anchor) {}) == nil {
		_ = os.Remove(path + emptiedSuffix) // If the file stays, the next start marks the anchor again.
	}
	return store, nil
}

// Create writes a lost file, before a ledger with this header and these members fetches any epoch. The result is
// incomplete, unless the file is absent beside a ledger of format 1, whose release kept no anchor.
func (s *Store) Create(header certificate.Header, members *membership.Membership) error {
	if !s.isLost || s.saveErr.Load() != nil {
		return nil
	}
	return s.update(func(anchor *trustfile.Anchor) {
		anchor.Voting.IsIncomplete = !s.isAbsent || header.Epoch == 0 || members.HasFormat(2)
	})
}

// Get returns the current anchor. The caller does not modify its maps and slices.
func (s *Store) Get() trustfile.Anchor { return *s.current.Load() }

// IsLost reports whether the process started without a valid file.
func (s *Store) IsLost() bool { return s.isLost }

// RequiredEpoch returns the epoch that the ledger must reach before the server votes or answers.
func (s *Store) RequiredEpoch() uint64 {
	anchor := s.Get()
	// The founder certifies alone, so an empty ledger is current only for a key that is known to be new.
	if anchor.Checkpoint.Header.Epoch == 0 && anchor.Voting.IsIncomplete && s.hasSoleFounder {
		return 1
	}
	return anchor.Checkpoint.Header.Epoch
}

// GetSaveError returns the result of the latest write.
func (s *Store) GetSaveError() error {
	if err := s.saveErr.Load(); err != nil {
		return *err
	}
	return nil
}

// SaveCheckpoint replaces the peers' addresses and, if its epoch is later, the checkpoint and its commits, which may be absent.
func (s *Store) SaveCheckpoint(checkpoint certificate.Checkpoint, commits certificate.Quorum, peerAddresses map[signing.PublicKey]string) error {
	return s.update(func(anchor *trustfile.Anchor) {
		raiseCheckpoint(anchor, checkpoint, commits)
		anchor.PeerAddresses = peerAddresses
	})
}

// MoveCheckpoint replaces the checkpoint with target, of another history, even if that is earlier. In the same
// generation the server may have voted on both histories, so the anchor becomes incomplete.
func (s *Store) MoveCheckpoint(target certificate.Checkpoint, peerAddresses map[signing.PublicKey]string) error {
	return s.update(func(anchor *trustfile.Anchor) {
		if membership.GetGeneration(target.Header.Epoch) <= membership.GetGeneration(anchor.Checkpoint.Header.Epoch) {
			anchor.Voting = epoch.Anchor{IsIncomplete: true}
		}
		anchor.Checkpoint, anchor.Commits, anchor.PeerAddresses = target, certificate.Quorum{}, peerAddresses
	})
}

func raiseCheckpoint(anchor *trustfile.Anchor, checkpoint certificate.Checkpoint, commits certificate.Quorum) {
	if checkpoint.Header.Epoch > anchor.Checkpoint.Header.Epoch {
		anchor.Checkpoint, anchor.Commits = checkpoint, commits
	}
}

// SaveVoting syncs voting, and raises the checkpoint to parent, the certified epoch before its lock.
// The caller signs for that lock only after a nil result.
func (s *Store) SaveVoting(voting epoch.Anchor, parent certificate.Checkpoint, commits certificate.Quorum) error {
	err := s.update(func(anchor *trustfile.Anchor) {
		raiseCheckpoint(anchor, parent, commits)
		anchor.Voting = voting
	})
	if minEpoch := s.Get().MinVotingEpoch; err == nil && voting.LockRank > 0 && voting.LockEpoch < minEpoch {
		return fmt.Errorf("epoch=%d precedes the recovery record of epoch=%d, which this server has signed", voting.LockEpoch, minEpoch)
	}
	return err
}

// RecordStop sets [trustfile.Anchor.StoppedAt]. A failure only delays the next start.
func (s *Store) RecordStop(now time.Time) {
	_ = s.update(func(anchor *trustfile.Anchor) { anchor.StoppedAt = now.UTC() })
}

// StopVotingBefore ends for good the voting in epochs before firstEpoch. The caller signs the
// recovery record that starts there only after a nil result.
func (s *Store) StopVotingBefore(firstEpoch uint64) error {
	return s.update(func(anchor *trustfile.Anchor) { anchor.MinVotingEpoch = max(anchor.MinVotingEpoch, firstEpoch) })
}

// StartGeneration moves the anchor to first, the first header of a record that this server's operator has signed or
// accepted, and makes it complete. It does nothing once the anchor names a later epoch. Call it while no voter runs.
func (s *Store) StartGeneration(first certificate.Checkpoint) error {
	return s.update(func(anchor *trustfile.Anchor) {
		if max(anchor.Checkpoint.Header.Epoch, anchor.Voting.LockEpoch) <= first.Header.Epoch {
			anchor.Checkpoint, anchor.Commits, anchor.Voting = first, certificate.Quorum{}, epoch.Anchor{}
		}
	})
}

// update applies edit and syncs the file. After an error, the edit lasts as long as the process, or until the next write.
func (s *Store) update(edit func(*trustfile.Anchor)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	anchor := s.Get()
	edit(&anchor)
	s.current.Store(&anchor)
	if s.path == "" {
		return nil
	}
	err := anchor.Save(s.path)
	if err != nil && s.GetSaveError() == nil {
		s.logger.Error("cannot write the anchor file, so this server does not vote; give it write access to the directory", "path", s.path, "error", err)
	}
	s.saveErr.Store(&err)
	return err
}
