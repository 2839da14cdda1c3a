package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/certifier"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Freshness supplies the voters' signatures. certifier.Service implements it.
type Freshness interface {
	// FindProof returns a certificate with an expiry, or nil.
	FindProof(ctx context.Context) *certifier.Proof
	// FindFreshEpoch returns the earliest epoch from which an answer is fresh. ok is false without a certificate.
	FindFreshEpoch(ctx context.Context) (epoch uint64, ok bool)
	// ProveNonce returns a certificate that includes nonce, or nil. With isInstant it may also be an instant one, or have an expiry.
	ProveNonce(ctx context.Context, nonce signing.Hash, isInstant bool) *certifier.Proof
	// CollectWaits returns a quorum's acknowledgements of the ledger's epoch.
	CollectWaits(ctx context.Context) (*freshness.Waits, error)
}

// addFreshness sets the parts of answer that the voters sign, and returns its certificate, or nil. It fails if the
// ledger is behind that certificate, since the client can ask another server.
func addFreshness(ctx context.Context, config Config, query protocol.Query, answer *protocol.Answer) (proof *certifier.Proof, err error) {
	if query.WithWaits {
		if answer.Waits, err = config.Freshness.CollectWaits(ctx); err != nil {
			return nil, &statusError{http.StatusServiceUnavailable, err}
		}
	}
	switch nonce := query.SelectNonce(query.IsInstant || freshness.HasSoleSigner(len(config.Ledger.Current().Voters))); {
	case !query.Fresh || query.Pinned:
	case nonce == signing.Hash{}:
		proof = config.Freshness.FindProof(ctx)
	default:
		proof = config.Freshness.ProveNonce(ctx, nonce, query.IsInstant)
	}
	if proof == nil {
		return nil, nil
	}
	if proof.Header.Epoch > config.Ledger.Current().Header.Epoch {
		return nil, &statusError{http.StatusServiceUnavailable, catchup.ErrBehind}
	}
	answer.Freshness = proof.Encoded
	return proof, nil
}

// selectWalk returns the query to run for a client that gets proof. If the client is behind proof, that query has
// the root of the returned header, which proof certifies, or else asks for the newest epoch.
func selectWalk(query protocol.Query, proof *certifier.Proof, state *ledger.State) (protocol.Query, *certificate.Header) {
	switch {
	case proof == nil || proof.Header.Epoch <= query.Epoch:
	case canReplaceCommits(proof, query.Epoch, state):
		query.Root = query.SelectRoot(proof.Header)
		return query, &proof.Header
	default:
		query.Newest = true
	}
	return query, nil
}

// canReplaceCommits is false for a client of an earlier generation, whose header may be lost: it follows a recovery by the commits.
func canReplaceCommits(proof *certifier.Proof, clientEpoch uint64, state *ledger.State) bool {
	return membership.GetGeneration(clientEpoch) == membership.GetGeneration(proof.Header.Epoch) &&
		proof.Header.NextVoterSetHash == state.Header.NextVoterSetHash && protocol.CanReplaceCommits(proof.Certificate, len(state.Voters))
}

// endChainAt returns chain, which leads from afterEpoch to state, for an answer at header. That is the header of
// state or of proof. A new reader then receives and verifies one set of signatures, and not two.
func endChainAt(chain certificate.Chain, header certificate.Header, afterEpoch uint64, proof *certifier.Proof, state *ledger.State) (_ *certificate.Chain, err error) {
	if proof == nil || header != proof.Header || header.Epoch <= afterEpoch || !canReplaceCommits(proof, afterEpoch, state) {
		return &chain, nil
	}
	chain.Transitions = slices.DeleteFunc(chain.Transitions, func(later certificate.Transition) bool { return later.Certificate.Header.Epoch > header.Epoch })
	chain.Latest = certificate.Certificate{Header: header}
	if header != state.Header {
		chain.Ancestry, err = state.History.Prove(afterEpoch, header)
	}
	return &chain, err
}
