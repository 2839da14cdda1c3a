// Package freshnesstest signs freshness certificates and waits with the keys of a test archive.
package freshnesstest

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// CertifyUntil returns a certificate of checkpoint that ends at expiry, signed by the smallest quorum of its voters.
func CertifyUntil(archive membershiptest.Archive, checkpoint certificate.Checkpoint, expiry time.Time) freshness.Certificate {
	return addShares(archive, checkpoint, freshness.Certificate{Header: checkpoint.Header, ExpiryUnixMilli: expiry.UnixMilli()})
}

// CertifyNonce is [CertifyUntil] for a certificate that includes nonce.
func CertifyNonce(archive membershiptest.Archive, checkpoint certificate.Checkpoint, nonce signing.Hash) freshness.Certificate {
	root, paths := freshness.BuildNonceTree([]signing.Hash{nonce, freshness.NewNonce()})
	return addShares(archive, checkpoint, freshness.Certificate{Header: checkpoint.Header, NonceRoot: root, NoncePath: paths[0]})
}

func addShares(archive membershiptest.Archive, checkpoint certificate.Checkpoint, unsigned freshness.Certificate) freshness.Certificate {
	unsigned.Aggregate = membershiptest.SignAggregate(archive, checkpoint.VoterKeys, unsigned.GetStatement())
	for index, voter := range checkpoint.Voters[:checkpoint.Voters.QuorumSize()] {
		if unsigned.Aggregate.HasSigner(uint32(index)) {
			continue
		}
		signed := signing.Sign(archive.FindServerKey(voter), archive.ID, unsigned.GetStatement())
		unsigned.Shares = append(unsigned.Shares, freshness.Share{VoterIndex: uint32(index), Signature: signed.Signature})
	}
	return unsigned
}

// SignWaits returns the acknowledgements of checkpoint by the smallest quorum of its voters, each with wait.
func SignWaits(archive membershiptest.Archive, checkpoint certificate.Checkpoint, wait time.Duration) freshness.Waits {
	waits := freshness.Waits{Epoch: checkpoint.Header.Epoch, VoterSetHash: checkpoint.HashVoters()}
	acknowledgement := freshness.Acknowledgement{Epoch: waits.Epoch, VoterSetHash: waits.VoterSetHash, WaitMilli: uint32(wait.Milliseconds())}
	for index, voter := range checkpoint.Voters[:checkpoint.Voters.QuorumSize()] {
		signed := signing.Sign(archive.FindServerKey(voter), archive.ID, acknowledgement)
		waits.Shares = append(waits.Shares, freshness.WaitShare{VoterIndex: uint32(index), WaitMilli: acknowledgement.WaitMilli, Signature: signed.Signature})
	}
	return waits
}
