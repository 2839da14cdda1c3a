// Package certificate defines epoch headers, votes, and the certificates that prove a header.
//
// Invariant: a [Checkpoint] obtained from [GenesisCheckpoint] and [Checkpoint.Advance] names a
// header that a quorum of its epoch's voters committed, or signed as a recovery.
// Verification uses no clock.
package certificate

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Header is the snapshot that an epoch certifies.
type Header struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// ParentHash is the hash of the previous header. In epoch 0 it is the archive ID.
	ParentHash signing.Hash `cbor:"2,keyasint"`
	// ManifestRoot is zero for the empty manifest.
	ManifestRoot   signing.Hash `cbor:"3,keyasint"`
	MembershipRoot signing.Hash `cbor:"4,keyasint"`
	// VoterSetHash names the voters that certify this header: the parent's NextVoterSetHash.
	// It is zero in the first epoch of a generation, which a [Recovery] certifies.
	VoterSetHash     signing.Hash `cbor:"5,keyasint"`
	NextVoterSetHash signing.Hash `cbor:"6,keyasint"`
	// ChangeSetHash names the change set that leads here from the parent.
	ChangeSetHash signing.Hash `cbor:"7,keyasint"`
	// UnixMilli is the proposer's mesh time. It decides freshness only.
	UnixMilli int64 `cbor:"8,keyasint"`
	// FileCount and ByteCount total the live paths of the manifest.
	FileCount uint64 `cbor:"9,keyasint"`
	ByteCount uint64 `cbor:"10,keyasint"`
	// AncestorCount and AncestorRoot are the size and the RFC 6962 root of the tree of earlier header hashes, from
	// the parent of the first header of format 4. Like AuthorityHash, they are zero before format 4.
	AncestorCount uint64       `cbor:"11,keyasint,omitzero"`
	AncestorRoot  signing.Hash `cbor:"12,keyasint,omitzero"`
	// AuthorityHash names the [membership.RecoveryAuthority] of this epoch's membership.
	AuthorityHash signing.Hash `cbor:"13,keyasint,omitzero"`
	// RecordHash names the [Record] that started this generation. It is zero in generation 0.
	RecordHash signing.Hash `cbor:"14,keyasint,omitzero"`
	// TableRoot names the certified state beside the manifest. It is zero for the empty table, and so before format 4.
	TableRoot signing.Hash `cbor:"18,keyasint,omitzero"`
	// StagedCount is the number of operations in all stages of the table.
	StagedCount uint64 `cbor:"19,keyasint,omitempty"`
}

// Hash returns the value that votes sign.
func (h Header) Hash() signing.Hash { return signing.HashValue("header/1", h) }

// ListRoots returns the root of each tree of pages that h certifies.
func (h Header) ListRoots() [2]signing.Hash { return [...]signing.Hash{h.ManifestRoot, h.TableRoot} }

// Time returns UnixMilli as a time.
func (h Header) Time() time.Time { return time.UnixMilli(h.UnixMilli) }

// ChangesVoters reports whether the next epoch has other voters or aggregation keys than this one, or h starts a generation.
// A chain lists every such epoch as a [Transition].
func (h Header) ChangesVoters() bool { return h.VoterSetHash != h.NextVoterSetHash }

// GenesisHeader returns the header of epoch 0, which needs no signatures.
func GenesisHeader(genesis membership.Genesis) Header {
	voterSetHash := membership.GetVoterKeys(genesis.Members).HashVoters()
	header := Header{
		ParentHash: genesis.ArchiveID(), MembershipRoot: genesis.Members.Root(),
		VoterSetHash: voterSetHash, NextVoterSetHash: voterSetHash,
	}
	if genesis.Members.HasFormat(4) {
		header.AuthorityHash = membership.NewRecoveryAuthority(genesis.Members).Hash()
	}
	return header
}

// AddAncestry returns header, a child of parent with members, with the fields that link it to its history.
// ancestorRoot is the result of [Ancestors.ComputeChildRoot] for parent.
func AddAncestry(header, parent Header, ancestorRoot signing.Hash, members *membership.Membership) Header {
	if members.HasFormat(4) {
		header.AncestorCount, header.AncestorRoot = parent.AncestorCount+1, ancestorRoot
		header.AuthorityHash = membership.NewRecoveryAuthority(members).Hash()
	}
	if !membership.StartsGeneration(header.Epoch) {
		header.RecordHash = parent.RecordHash
	}
	return header
}
