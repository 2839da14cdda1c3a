// Package certificatetest signs quorums and certificates with the keys of a test archive.
package certificatetest

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// SignQuorum returns the smallest quorum of vote, signed by the first of voters.
func SignQuorum(archive membershiptest.Archive, voters membership.VoterSet, vote certificate.Vote) certificate.Quorum {
	quorum := certificate.Quorum{Round: vote.Round}
	for index, voter := range voters[:voters.QuorumSize()] {
		quorum.Signatures = append(quorum.Signatures, certificate.VoteSignature{
			VoterIndex: uint32(index), Incarnation: vote.Incarnation,
			Signature: signing.Sign(archive.FindServerKey(voter), archive.ID, vote).Signature,
		})
	}
	return quorum
}

// Certify returns a round 0 certificate of header, signed by voters.
func Certify(archive membershiptest.Archive, voters membership.VoterSet, header certificate.Header) certificate.Certificate {
	vote := certificate.Vote{Type: certificate.Commit, Epoch: header.Epoch, HeaderHash: header.Hash()}
	return certificate.Certificate{Header: header, Commits: SignQuorum(archive, voters, vote)}
}
