package certificate

import (
	"errors"
	"fmt"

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

// Quorum holds equal votes of one round, in ascending order of VoterIndex.
type Quorum struct {
	Round      uint64          `cbor:"1,keyasint"`
	Signatures []VoteSignature `cbor:"2,keyasint"`
}

// Verify checks that a quorum of voters signed the vote (voteType, epoch, q.Round, headerHash).
func (q Quorum) Verify(archiveID signing.Hash, voters membership.VoterSet, voteType VoteType, epoch uint64, headerHash signing.Hash) error {
	if err := q.CheckSigners(len(voters), voters.QuorumSize()); err != nil {
		return fmt.Errorf("%s votes of epoch=%d: %w", voteType, epoch, err)
	}
	return q.VerifySignatures(archiveID, voters, voteType, epoch, headerHash)
}

// CheckSigners checks that q names at least minimumCount distinct voters out of voterCount.
func (q Quorum) CheckSigners(voterCount, minimumCount int) error {
	if len(q.Signatures) < minimumCount {
		return fmt.Errorf("%w: signatureCount=%d, expected at least %d of %d voters", ErrInvalid, len(q.Signatures), minimumCount, voterCount)
	}
	for position, share := range q.Signatures {
		if uint64(share.VoterIndex) >= uint64(voterCount) || position > 0 && share.VoterIndex <= q.Signatures[position-1].VoterIndex {
			return fmt.Errorf("%w: voterIndex=%d must be ascending and less than voterCount=%d", ErrInvalid, share.VoterIndex, voterCount)
		}
	}
	return nil
}

// VerifySignatures checks every signature of q, which has passed [Quorum.CheckSigners] for voters.
func (q Quorum) VerifySignatures(archiveID signing.Hash, voters membership.VoterSet, voteType VoteType, epoch uint64, headerHash signing.Hash) error {
	var batch signing.Batch
	for _, share := range q.Signatures {
		vote := Vote{Type: voteType, Incarnation: share.Incarnation, Epoch: epoch, Round: q.Round, HeaderHash: headerHash}
		signing.Assemble(voters[share.VoterIndex], vote, share.Signature).AddTo(&batch, archiveID)
	}
	if err := batch.Verify(); err != nil {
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

// Verify checks c against voters, which the caller trusts.
func (c Certificate) Verify(archiveID signing.Hash, voters membership.VoterSet) error {
	if c.Header.VoterSetHash != voters.Hash() {
		return fmt.Errorf("%w: epoch=%d names voterSetHash=%s, expected %s", ErrInvalid, c.Header.Epoch, c.Header.VoterSetHash, voters.Hash())
	}
	return c.Commits.Verify(archiveID, voters, Commit, c.Header.Epoch, c.Header.Hash())
}
