package certificate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrInvalid is wrapped by every error for a quorum, certificate or chain that does not verify.
var ErrInvalid = errors.New("invalid certificate")

// VoteType is the step of a round that a vote belongs to.
type VoteType uint8

// The vote types.
const (
	Proposal VoteType = iota + 1
	Prepare
	Commit
	Timeout
)

func (t VoteType) String() string {
	if t < Proposal || t > Timeout {
		return fmt.Sprintf("vote type %d", uint8(t))
	}
	return [...]string{"proposal", "prepare", "commit", "timeout"}[t-1]
}

// Vote is the statement that a voter signs in a round. A timeout has a zero HeaderHash.
type Vote struct {
	Type        VoteType            `cbor:"1,keyasint"`
	Incarnation signing.Incarnation `cbor:"2,keyasint"`
	Epoch       uint64              `cbor:"3,keyasint"`
	Round       uint64              `cbor:"4,keyasint"`
	HeaderHash  signing.Hash        `cbor:"5,keyasint"`
}

// MessageType implements [signing.Message].
func (Vote) MessageType() string { return "vote/1" }

// VoteSignature is one voter's share of a [Quorum]. It is encoded as an array.
type VoteSignature struct {
	_           struct{} `cbor:",toarray"`
	VoterIndex  uint32
	Incarnation signing.Incarnation
	Signature   signing.Signature
}

// Quorum holds equal votes of one round. Each voter is either in Signatures, which ascend by VoterIndex, or in Aggregate.
type Quorum struct {
	Round      uint64          `cbor:"1,keyasint"`
	Signatures []VoteSignature `cbor:"2,keyasint"`
	// Aggregate signs the vote with a zero incarnation.
	Aggregate *aggregate.Signature `cbor:"3,keyasint,omitempty"`
}

// CountSigners returns the number of voters that quorum names.
func CountSigners(quorum Quorum) int { return len(quorum.Signatures) + quorum.Aggregate.CountSigners() }

// HasSigner reports whether quorum, which has passed [Quorum.CheckSigners], names voterIndex.
func HasSigner(quorum Quorum, voterIndex uint32) bool {
	_, isSeparate := slices.BinarySearchFunc(quorum.Signatures, voterIndex, func(share VoteSignature, index uint32) int { return cmp.Compare(share.VoterIndex, index) })
	return isSeparate || quorum.Aggregate.HasSigner(voterIndex)
}

// Verify checks that a quorum of voters signed the vote (voteType, epoch, q.Round, headerHash).
func (q Quorum) Verify(archiveID signing.Hash, keys membership.VoterKeys, voteType VoteType, epoch uint64, headerHash signing.Hash) error {
	if err := q.CheckSigners(len(keys.Voters), keys.Voters.QuorumSize()); err != nil {
		return fmt.Errorf("%s votes of epoch=%d: %w", voteType, epoch, err)
	}
	return q.VerifySignatures(archiveID, keys, voteType, epoch, headerHash)
}

// CheckSigners checks that q names at least minimumCount distinct voters out of voterCount.
func (q Quorum) CheckSigners(voterCount, minimumCount int) error {
	indexes := make([]uint32, len(q.Signatures))
	for position, share := range q.Signatures {
		indexes[position] = share.VoterIndex
	}
	if err := q.Aggregate.CheckSigners(indexes, voterCount, minimumCount); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// VerifySignatures checks every signature of q, which has passed [Quorum.CheckSigners] for the voters of keys.
func (q Quorum) VerifySignatures(archiveID signing.Hash, keys membership.VoterKeys, voteType VoteType, epoch uint64, headerHash signing.Hash) error {
	var batch signing.Batch
	for _, share := range q.Signatures {
		vote := Vote{Type: voteType, Incarnation: share.Incarnation, Epoch: epoch, Round: q.Round, HeaderHash: headerHash}
		signing.Assemble(keys.Voters[share.VoterIndex], vote, share.Signature).AddTo(&batch, archiveID)
	}
	aggregated := Vote{Type: voteType, Epoch: epoch, Round: q.Round, HeaderHash: headerHash}
	if err := cmp.Or(batch.Verify(), q.Aggregate.Verify(archiveID, keys.AggregationKeys, aggregated)); err != nil {
		return fmt.Errorf("%w: epoch=%d round=%d: %w", ErrInvalid, epoch, q.Round, err)
	}
	return nil
}

// Certificate proves an epoch: its header with a quorum of commits from one round.
// That of epoch 0 has no commits.
type Certificate struct {
	Header  Header `cbor:"1,keyasint"`
	Commits Quorum `cbor:"2,keyasint"`
}

// HasCommits reports whether the quorum of certificate has any content, valid or not.
func HasCommits(certificate Certificate) bool {
	return certificate.Commits.Round != 0 || len(certificate.Commits.Signatures) > 0 || certificate.Commits.Aggregate != nil
}

// Verify checks c against keys, which the caller trusts.
func (c Certificate) Verify(archiveID signing.Hash, keys membership.VoterKeys) error {
	if expected := keys.HashVoters(); c.Header.VoterSetHash != expected {
		return fmt.Errorf("%w: epoch=%d names voterSetHash=%s, expected %s", ErrInvalid, c.Header.Epoch, c.Header.VoterSetHash, expected)
	}
	return c.Commits.Verify(archiveID, keys, Commit, c.Header.Epoch, c.Header.Hash())
}
