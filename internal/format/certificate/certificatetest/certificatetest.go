// Package certificatetest signs quorums and certificates with the keys of a test archive.
package certificatetest

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// SignQuorum returns the smallest quorum of vote, signed by the first voters of keys. Those with an aggregation key use it.
func SignQuorum(archive membershiptest.Archive, keys membership.VoterKeys, vote certificate.Vote) certificate.Quorum {
	aggregated := vote
	aggregated.Incarnation = signing.Incarnation{}
	quorum := certificate.Quorum{Round: vote.Round, Aggregate: membershiptest.SignAggregate(archive, keys, aggregated)}
	for index, voter := range keys.Voters[:keys.Voters.QuorumSize()] {
		if !quorum.Aggregate.HasSigner(uint32(index)) {
			quorum.Signatures = append(quorum.Signatures, certificate.VoteSignature{
				VoterIndex: uint32(index), Incarnation: vote.Incarnation,
				Signature: signing.Sign(archive.FindServerKey(voter), archive.ID, vote).Signature,
			})
		}
	}
	return quorum
}

// Certify returns a round 0 certificate of header, signed by the voters of keys.
func Certify(archive membershiptest.Archive, keys membership.VoterKeys, header certificate.Header) certificate.Certificate {
	vote := certificate.Vote{Type: certificate.Commit, Epoch: header.Epoch, HeaderHash: header.Hash()}
	return certificate.Certificate{Header: header, Commits: SignQuorum(archive, keys, vote)}
}
