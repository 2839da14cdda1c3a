package simulation

import (
	"encoding/binary"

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

func verifySignatures(voters membership.VoterSet, voteType certificate.VoteType, epoch uint64, headerHash signing.Hash, quorum certificate.Quorum) error {
	for _, share := range quorum.Signatures {
		vote := certificate.Vote{Type: voteType, Incarnation: share.Incarnation, Epoch: epoch, Round: quorum.Round, HeaderHash: headerHash}
		if computeSignature(voters[share.VoterIndex], vote) != share.Signature {
			return signing.ErrInvalidSignature
		}
	}
	return nil
}

// SignVote implements epoch.Signatures.
func (p *process) SignVote(vote certificate.Vote) signing.Signature {
	p.signedVotes = append(p.signedVotes, vote)
	return computeSignature(p.key, vote)
}

// VerifyVotes implements epoch.Signatures.
func (p *process) VerifyVotes(voters membership.VoterSet, voteType certificate.VoteType, epoch uint64, headerHash signing.Hash, quorum certificate.Quorum) error {
	return verifySignatures(voters, voteType, epoch, headerHash, quorum)
}
