package catchup

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// emptyLedgerClaim states that the ledger of Holder was empty when it received Nonce.
type emptyLedgerClaim struct {
	Holder signing.PublicKey `cbor:"1,keyasint"`
	Nonce  signing.Hash      `cbor:"2,keyasint"`
}

// MessageType implements [signing.Message].
func (emptyLedgerClaim) MessageType() string { return "empty-ledger/1" }

// handleEmptyProof signs a true claim about this server, and relays one about another server.
func (s *Service) handleEmptyProof(ctx context.Context, _ signing.PublicKey, data []byte) ([]byte, error) {
	claim, err := signing.Decode[emptyLedgerClaim](data)
	switch {
	case err != nil:
		return nil, err
	case claim.Holder != s.self:
		ctx, cancel := context.WithTimeout(ctx, certificateTimeout)
		defer cancel()
		response, err := callPeer[signing.Signature](ctx, s, claim.Holder, emptyProofMethod, claim)
		return signing.Encode(response), err
	case s.key == nil || s.getEpoch() > 0:
		return nil, fmt.Errorf("no proof of an empty ledger at epoch=%d", s.getEpoch())
	}
	return signing.Encode(signing.Sign(*s.key, s.ledger.ArchiveID(), claim).Signature), nil
}

// hasEmptyProof reports whether holder signs a new emptyLedgerClaim through a voter of the genesis.
func (s *Service) hasEmptyProof(ctx context.Context, holder signing.PublicKey) bool {
	claim := emptyLedgerClaim{Holder: holder}
	_, _ = rand.Read(claim.Nonce[:]) // crypto/rand.Read never fails.
	return findAnswer(ctx, s, s.ledger.Genesis().Members.VoterSet(), emptyProofMethod, claim, func(signature signing.Signature) bool {
		_, err := signing.Assemble(holder, claim, signature).Verify(s.ledger.ArchiveID())
		return err == nil
	})
}
