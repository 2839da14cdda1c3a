package simulation

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// computeSignature substitutes a 64-bit checksum for Ed25519. It is unforgeable here because
// the adversary calls it with its own keys only.
func computeSignature(key signing.PublicKey, vote certificate.Vote) (signature signing.Signature) {
	readWord := binary.LittleEndian.Uint64
	sum := readWord(key[:])
	for _, word := range [...]uint64{uint64(vote.Type), readWord(vote.Incarnation[:]), vote.Epoch, vote.Round, readWord(vote.HeaderHash[:])} {
		sum = (sum ^ word) * 0x9e3779b97f4a7c15
		sum ^= sum >> 29
	}
	binary.LittleEndian.PutUint64(signature[:], sum)
	return signature
}

// getVoterKeys gives aggregation keys to no voter, to about two thirds or to all, by the seed. It draws no random number.
func getVoterKeys(seed uint64, voters membership.VoterSet) membership.VoterKeys {
	keys := membership.VoterKeys{Voters: voters}
	if seed%3 == 0 {
		return keys
	}
	keys.AggregationKeys = make([]aggregate.PublicKey, len(voters))
	for index := range voters {
		if seed%3 == 1 || voters[index][0]%3 > 0 {
			keys.AggregationKeys[index] = voters[index][:]
		}
	}
	return keys
}

// computeShare substitutes the checksum for a BLS signature. A sum of shares is their exclusive or.
func computeShare(key signing.PublicKey, vote certificate.Vote) aggregate.Share {
	vote.Incarnation = signing.Incarnation{1}
	signature := computeSignature(key, vote)
	return signature[:8:8]
}

func combineShares(keys membership.VoterKeys, vote certificate.Vote, shares map[uint32]aggregate.Share) *aggregate.Signature {
	combined := &aggregate.Signature{Sum: make(aggregate.Share, 8)}
	for index, share := range shares {
		if keys.HasAggregationKey(keys.Voters[index]) && bytes.Equal(share, computeShare(keys.Voters[index], vote)) {
			combined.AddSigner(index)
			subtle.XORBytes(combined.Sum, combined.Sum, share)
		}
	}
	if combined.CountSigners() == 0 {
		return nil
	}
	return combined
}

func verifySignatures(keys membership.VoterKeys, voteType certificate.VoteType, epoch uint64, headerHash signing.Hash, quorum certificate.Quorum) error {
	if quorum.Aggregate != nil {
		vote, shares := certificate.Vote{Type: voteType, Epoch: epoch, Round: quorum.Round, HeaderHash: headerHash}, map[uint32]aggregate.Share{}
		for index, voter := range keys.Voters {
			if quorum.Aggregate.HasSigner(uint32(index)) {
				shares[uint32(index)] = computeShare(voter, vote)
			}
		}
		if expected := combineShares(keys, vote, shares); expected.CountSigners() != len(shares) || !bytes.Equal(expected.Sum, quorum.Aggregate.Sum) {
			return signing.ErrInvalidSignature
		}
	}
	for _, share := range quorum.Signatures {
		vote := certificate.Vote{Type: voteType, Incarnation: share.Incarnation, Epoch: epoch, Round: quorum.Round, HeaderHash: headerHash}
		if computeSignature(keys.Voters[share.VoterIndex], vote) != share.Signature {
			return signing.ErrInvalidSignature
		}
	}
	return nil
}

type processSignatures struct{ process *process }

// SignVote implements epoch.Signatures.
func (s processSignatures) SignVote(vote certificate.Vote) signing.Signature {
	s.process.signedVotes = append(s.process.signedVotes, vote)
	return computeSignature(s.process.key, vote)
}

// SignShare implements epoch.Signatures. The checker sees the vote in SignVote.
func (s processSignatures) SignShare(vote certificate.Vote) aggregate.Share {
	return computeShare(s.process.key, vote)
}

// CombineShares implements epoch.Signatures.
func (s processSignatures) CombineShares(keys membership.VoterKeys, vote certificate.Vote, shares map[uint32]aggregate.Share) *aggregate.Signature {
	combined := combineShares(keys, vote, shares)
	if combined.CountSigners() == len(shares) {
		s.process.world.Counters["aggregated quorums"]++
	} else if combined != nil {
		s.process.world.Counters["partly aggregated quorums"]++
	}
	return combined
}

// VerifyVotes implements epoch.Signatures.
func (processSignatures) VerifyVotes(keys membership.VoterKeys, voteType certificate.VoteType, epoch uint64, headerHash signing.Hash, quorum certificate.Quorum) error {
	return verifySignatures(keys, voteType, epoch, headerHash, quorum)
}
