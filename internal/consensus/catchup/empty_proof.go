package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxRelayedClaimCount bounds the holders whose claims a relay stores for one voter.
const maxRelayedClaimCount = 64

var errNoEmptyProof = errors.New("the holder has not signed the claim")

// emptyLedgerClaim states that the ledger of Holder was empty when it received Nonce.
type emptyLedgerClaim struct {
	Holder signing.PublicKey `cbor:"1,keyasint"`
	Nonce  uint64            `cbor:"2,keyasint"`
}

// MessageType implements [signing.Message].
func (emptyLedgerClaim) MessageType() string { return "empty-ledger/1" }

// claimRelay stores the voters' claims, since a holder outside the membership can be called only when it connects.
type claimRelay struct {
	mutex sync.Mutex
	// claims is indexed by voter, and then by holder.
	claims map[signing.PublicKey]map[signing.PublicKey]*relayedClaim
}

type relayedClaim struct {
	claim     emptyLedgerClaim
	signature atomic.Pointer[signing.Signature]
}

// addClaim returns the stored copy of claim. It replaces the voter's claim with another nonce.
func (r *claimRelay) addClaim(voter signing.PublicKey, claim emptyLedgerClaim) *relayedClaim {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if stored := r.claims[voter][claim.Holder]; stored != nil && stored.claim == claim {
		return stored
	}
	if r.claims[voter] == nil || len(r.claims[voter]) >= maxRelayedClaimCount {
		r.claims[voter] = map[signing.PublicKey]*relayedClaim{}
	}
	r.claims[voter][claim.Holder] = &relayedClaim{claim: claim}
	return r.claims[voter][claim.Holder]
}

func (r *claimRelay) listUnsignedClaims(holder signing.PublicKey) (unsigned []*relayedClaim) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, claims := range r.claims {
		if stored := claims[holder]; stored != nil && stored.signature.Load() == nil {
			unsigned = append(unsigned, stored)
		}
	}
	return unsigned
}

// handleEmptyProof signs a true claim about this server, and relays a voter's claim about another server.
func (s *Service) handleEmptyProof(_ context.Context, sender signing.PublicKey, data []byte) ([]byte, error) {
	claim, err := signing.Decode[emptyLedgerClaim](data)
	switch {
	case err != nil:
		return nil, err
	case claim.Holder == s.self && s.key != nil && s.getEpoch() == 0:
		return signing.Encode(signing.Sign(*s.key, s.ledger.ArchiveID(), claim).Signature), nil
	case claim.Holder != s.self && slices.Contains(s.ledger.Current().Voters, sender):
		if signature := s.relay.addClaim(sender, claim).signature.Load(); signature != nil {
			return signing.Encode(*signature), nil
		}
	}
	return nil, fmt.Errorf("%w: holder=%s", errNoEmptyProof, claim.Holder)
}

// fetchEmptyProofs asks holder to sign the stored claims. The voters verify the signatures.
func (s *Service) fetchEmptyProofs(ctx context.Context, holder signing.PublicKey) {
	ctx, cancel := context.WithTimeout(ctx, certificateTimeout)
	defer cancel()
	for _, stored := range s.relay.listUnsignedClaims(holder) {
		signature, err := callPeer[signing.Signature](ctx, s, holder, emptyProofMethod, stored.claim)
		if err != nil {
			return
		}
		stored.signature.Store(&signature)
	}
}

// hasEmptyProof reports whether a voter of the genesis has a claim that holder signed since the conflicts last changed.
func (s *Service) hasEmptyProof(ctx context.Context, holder signing.PublicKey) bool {
	claim := emptyLedgerClaim{Holder: holder, Nonce: s.anchor.conflictNonce.Load()}
	return findAnswer(ctx, s, s.ledger.Genesis().Members.VoterSet(), emptyProofMethod, claim, func(signature signing.Signature) bool {
		_, err := signing.Assemble(holder, claim, signature).Verify(s.ledger.ArchiveID())
		return err == nil
	})
}
