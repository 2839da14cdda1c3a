package trustfile

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	anchorFormat       = "mirrormesh-anchor/1"
	maxAnchorFileBytes = 4 << 20
)

// Anchor is what a server stores beside its key, so that it outlasts the data directory: a recent
// epoch that the server has verified, where to fetch it again, and its last lock. Only the creation
// of a key writes an anchor of epoch 0 that is not incomplete.
type Anchor struct {
	ArchiveID  signing.Hash
	Checkpoint certificate.Checkpoint
	// Commits certify the header of Checkpoint. They may be absent, and are not verified on loading.
	Commits certificate.Quorum
	// PeerAddresses holds the HOST:PORT of some other servers.
	PeerAddresses map[signing.PublicKey]string
	// LostHeaderHash is that of a checkpoint of the archive file that the server disregards, since
	// it was restored from an earlier backup. It is usually zero.
	LostHeaderHash signing.Hash
	Voting         epoch.Anchor
	// MinVotingEpoch is the first epoch of the last recovery record that the server has signed, or 0.
	MinVotingEpoch uint64
	// StoppedAt is the local time at which the server last stopped as a sole voter without a witness, or zero.
	StoppedAt time.Time
}

// CheckVoting returns an error if the server must sign nothing while the voters decide epoch.
func (a Anchor) CheckVoting(epoch uint64) error {
	if epoch < a.MinVotingEpoch {
		return fmt.Errorf("this server has signed a recovery record, and votes again from epoch=%d, once that record has all its signatures", a.MinVotingEpoch)
	}
	return nil
}

type anchorDocument struct {
	Format         string                       `json:"format"`
	ArchiveID      signing.Hash                 `json:"archive_id"`
	Epoch          uint64                       `json:"epoch"`
	HeaderHash     signing.Hash                 `json:"header_hash"`
	Peers          map[signing.PublicKey]string `json:"peers,omitempty"`
	Checkpoint     []byte                       `json:"checkpoint"`
	LostHeaderHash signing.Hash                 `json:"lost_header_hash,omitzero"`
	Voting         epoch.Anchor                 `json:"voting,omitzero"`
	MinVotingEpoch uint64                       `json:"min_voting_epoch,omitempty"`
	StoppedAt      time.Time                    `json:"stopped_at,omitzero"`
}

// GetAnchorPath returns the anchor file of the server whose key is in keyFile. Its directory holds
// no key, so the server may have write access to it alone.
func GetAnchorPath(keyFile string) string {
	return filepath.Join(filepath.Dir(keyFile), "anchor", filepath.Base(keyFile)+".json")
}

// NewAnchor returns the anchor of a server key that has just been created.
func NewAnchor(genesis membership.Genesis) Anchor {
	return Anchor{ArchiveID: genesis.ArchiveID(), Checkpoint: certificate.GenesisCheckpoint(genesis)}
}

// Encode returns the JSON form of a.
func (a Anchor) Encode() []byte {
	header := a.Checkpoint.Header
	checkpoint := certificate.NewTransition(certificate.Certificate{Header: header, Commits: a.Commits}, a.Checkpoint.VoterKeys)
	return textfile.EncodeJSON(anchorDocument{
		Format: anchorFormat, ArchiveID: a.ArchiveID, Epoch: header.Epoch, HeaderHash: header.Hash(),
		Peers: a.PeerAddresses, Checkpoint: signing.Encode(checkpoint), LostHeaderHash: a.LostHeaderHash,
		Voting: a.Voting, MinVotingEpoch: a.MinVotingEpoch, StoppedAt: a.StoppedAt,
	})
}

// Save atomically writes a to path, and creates the directory of path if it is missing.
func (a Anchor) Save(path string) error {
	if err := durable.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, a.Encode(), 0o644)
}

// LoadAnchor reads the anchor of archiveID. It detects damage, but verifies no signature.
func LoadAnchor(path string, archiveID signing.Hash) (Anchor, error) {
	var document anchorDocument
	if err := textfile.ReadJSON(path, maxAnchorFileBytes, anchorFormat, &document); err != nil {
		return Anchor{}, fmt.Errorf("load anchor: %w", err)
	}
	if document.ArchiveID != archiveID {
		return Anchor{}, fmt.Errorf("load anchor %s: archive_id=%s, expected %s", path, document.ArchiveID, archiveID)
	}
	stored, err := signing.Decode[certificate.Transition](document.Checkpoint)
	if err != nil {
		return Anchor{}, fmt.Errorf("load anchor %s: %w", path, err)
	}
	header, checkpoint := stored.Certificate.Header, certificate.GetCheckpoint(stored)
	if header.Epoch != document.Epoch || header.Hash() != document.HeaderHash || header.NextVoterSetHash != checkpoint.HashVoters() {
		return Anchor{}, fmt.Errorf("load anchor %s: the checkpoint does not match epoch=%d and header_hash=%s", path, document.Epoch, document.HeaderHash)
	}
	return Anchor{
		ArchiveID: archiveID, Checkpoint: checkpoint, Commits: stored.Certificate.Commits, PeerAddresses: document.Peers,
		LostHeaderHash: document.LostHeaderHash, Voting: document.Voting, MinVotingEpoch: document.MinVotingEpoch, StoppedAt: document.StoppedAt,
	}, nil
}
