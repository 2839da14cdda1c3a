package epoch

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Signatures is the signature scheme of votes. The server uses [NewSignatures].
type Signatures interface {
	// SignVote signs with the key in [Config], and SignShare with its aggregation key.
	SignVote(vote certificate.Vote) signing.Signature
	SignShare(vote certificate.Vote) aggregate.Share
	// CombineShares is [aggregate.Combine].
	CombineShares(keys membership.VoterKeys, vote certificate.Vote, shares map[uint32]aggregate.Share) *aggregate.Signature
	// VerifyVotes verifies every signature in quorum, whose voter indexes are in range.
	VerifyVotes(keys membership.VoterKeys, voteType certificate.VoteType, epoch uint64, headerHash signing.Hash, quorum certificate.Quorum) error
}

type serverSignatures struct {
	archiveID signing.Hash
	key       signing.PrivateKey
}

// NewSignatures returns the [Signatures] of the server that has key.
func NewSignatures(archiveID signing.Hash, key signing.PrivateKey) Signatures {
	return serverSignatures{archiveID, key}
}

func (s serverSignatures) SignVote(vote certificate.Vote) signing.Signature {
	return signing.Sign(s.key, s.archiveID, vote).Signature
}

func (s serverSignatures) SignShare(vote certificate.Vote) aggregate.Share {
	return aggregate.DeriveKey(s.key).Sign(s.archiveID, vote)
}

func (s serverSignatures) CombineShares(keys membership.VoterKeys, vote certificate.Vote, shares map[uint32]aggregate.Share) *aggregate.Signature {
	return aggregate.Combine(s.archiveID, keys.AggregationKeys, vote, shares)
}

func (s serverSignatures) VerifyVotes(keys membership.VoterKeys, voteType certificate.VoteType, epoch uint64, headerHash signing.Hash, quorum certificate.Quorum) error {
	return quorum.VerifySignatures(s.archiveID, keys, voteType, epoch, headerHash)
}

// aggregateQuorum replaces each signature of quorum, a result of [Machine.assembleQuorum] from log, whose voter has sent a valid share.
// The others stay, so an invalid share costs bytes and never a quorum.
func aggregateQuorum(signatures Signatures, log *voteLog, voteType certificate.VoteType, headerHash signing.Hash, quorum *certificate.Quorum) *certificate.Quorum {
	if len(log.keys.AggregationKeys) == 0 {
		return quorum
	}
	vote := certificate.Vote{Type: voteType, Epoch: log.epoch, Round: quorum.Round, HeaderHash: headerHash}
	shares := make(map[uint32]aggregate.Share, len(quorum.Signatures))
	for _, signature := range quorum.Signatures {
		shares[signature.VoterIndex] = log.findVote(vote, int(signature.VoterIndex)).share
	}
	combined := signatures.CombineShares(log.keys, vote, shares)
	isCombined := func(signature certificate.VoteSignature) bool { return combined.HasSigner(signature.VoterIndex) }
	return &certificate.Quorum{Round: quorum.Round, Signatures: slices.Clone(slices.DeleteFunc(quorum.Signatures, isCombined)), Aggregate: combined}
}
