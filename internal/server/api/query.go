package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func (h *Handler) answerQuery(request *http.Request) (any, error) {
	body, err := readBody(request, protocol.MaxQueryBytes)
	if err != nil {
		return nil, err
	}
	return h.buildAnswer(request, body)
}

func (h *Handler) answerSmallQuery(request *http.Request) (any, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(request.PathValue("query"))
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "the query is not base64url: %w", err)
	}
	return h.buildAnswer(request, encoded)
}

func (h *Handler) buildAnswer(request *http.Request, encodedQuery []byte) (*protocol.Answer, error) {
	ctx := request.Context()
	query, err := protocol.ParseQuery(encodedQuery)
	if err != nil {
		return nil, &statusError{http.StatusBadRequest, err}
	}
	query = pinToMissingPage(query, h.config.Ledger)
	if err := h.catchUpWithClient(ctx, query.Epoch); err != nil {
		return nil, err
	}
	answer := &protocol.Answer{Operator: -1}
	proof, err := addFreshness(ctx, h.config, query, answer)
	if err != nil {
		return nil, err
	}
	isLarge := query.Scan != nil || (query.Rows != nil && query.Rows.Limit > 1) || len(query.Paths) > 1 || query.WithHolderMap || query.WithDirectory || query.WithMembership
	if isLarge {
		slot, err := h.largeRequests.Acquire(ctx)
		if err != nil {
			return nil, err
		}
		defer slot.Release()
	}
	location, state, err := h.locateDigest(ctx, query.Digest)
	if err != nil {
		return nil, err
	}
	if state.Header.Epoch < query.Epoch {
		return nil, newStatusError(http.StatusServiceUnavailable, "this server's epoch=%d is behind the client's epoch=%d", state.Header.Epoch, query.Epoch)
	}
	if index, ok := state.Members.FindServer(h.config.ServerKey); ok {
		answer.Operator = state.Members.Servers[index].OperatorIndex
	}
	walked, header := selectWalk(query.Locate(location), proof, state)
	trace, isNewest, err := h.walkManifest(walked, state)
	if err != nil {
		return nil, err
	}
	answer.Location, answer.Pages = location, trace.NewPages
	if isNewest {
		header = &state.Header
	}
	if header != nil && (header.Epoch != query.Epoch || query.SelectRoot(*header) != query.Root) {
		chain, err := h.buildChain(ctx, state, query.Epoch, isLarge)
		if err != nil {
			return nil, err
		}
		if chain.Latest.Header.Epoch < state.Header.Epoch {
			return &protocol.Answer{Operator: answer.Operator, Chain: &chain, IsPartial: true}, nil
		}
		if answer.Chain, err = endChainAt(chain, *header, query.Epoch, proof, state); err != nil {
			return nil, err
		}
		answer.Pages = append(answer.Pages, query.ListChangedPages(header.ManifestRoot, h.config.Ledger.Pages(), trace)...)
	}
	if query.WithMembership {
		answer.Membership = state.Members
	}
	if query.HintPath != "" {
		if answer.ShardHints, err = h.hints.findTable(state.Tree, query.HintPath); err != nil {
			return nil, err
		}
	}
	h.addMirrors(answer, query, trace)
	_, isRelayRequested := protocol.ParseRelayParameters(request.URL.RawQuery)
	nonce, hasNonce := protocol.ParseNonceParameters(request.URL.RawQuery)
	if hasNonce && !query.Pinned && h.config.SigningKey != nil {
		statement := protocol.NewStatement(nonce, encodedQuery, state.Header.Epoch, location)
		answer.Statement = new(signing.Sign(*h.config.SigningKey, h.config.Ledger.ArchiveID(), statement))
	}
	if isRelayRequested || hasNonce || request.URL.RawQuery == protocol.RoutingParameter {
		h.addRouting(answer, trace)
	}
	if isRelayRequested {
		answer.Routing.Relay = h.offerRelay(trace)
	}
	return answer, nil
}

// pinToMissingPage returns a pinned query of the subtree at query.MissingPage if source is behind query.Epoch,
// and has a live file in that subtree. Its answer waits for no import. Any other query is returned unchanged.
func pinToMissingPage(query protocol.Query, source *ledger.Ledger) protocol.Query {
	if query.Epoch <= source.Current().Header.Epoch || len(query.Paths) != 1 {
		return query
	}
	pinned := protocol.Query{Root: query.MissingPage, Pinned: true, Paths: query.Paths, AsOf: query.AsOf, WithMirrors: query.WithMirrors}
	trace, err := pinned.Walk(manifest.Tree{Root: pinned.Root, Source: source.Pages()})
	if err != nil || trace.Entries[0].Path == "" || !trace.Entries[0].IsLive() {
		return query
	}
	return pinned
}

// buildChain returns the chain from afterEpoch towards state. A long one counts as a large request,
// unless isLarge says that its query already does.
func (h *Handler) buildChain(ctx context.Context, state *ledger.State, afterEpoch uint64, isLarge bool) (certificate.Chain, error) {
	if !isLarge {
		chain, err := h.config.Ledger.ChainTo(state, afterEpoch, min(maxSmallChainBytes, h.config.MaxChainBytes))
		if err != nil || chain.Latest.Header.Epoch == state.Header.Epoch {
			return chain, err
		}
		slot, err := h.largeRequests.Acquire(ctx)
		if err != nil {
			return certificate.Chain{}, err
		}
		defer slot.Release()
	}
	return h.config.Ledger.ChainTo(state, afterEpoch, h.config.MaxChainBytes)
}

// locateDigest returns where the manifest has digest, or nil, and a state that has that entry.
func (h *Handler) locateDigest(ctx context.Context, digest *protocol.Digest) (*protocol.Location, *ledger.State, error) {
	if digest == nil {
		return nil, h.config.Ledger.Current(), nil
	}
	for isRetry := false; ; isRetry = true {
		state := h.config.Ledger.Current()
		record, ok, err := h.config.Ledger.LookupHash(digest.Hash, digest.IsSHA256)
		if err != nil || !ok {
			return nil, state, err
		}
		location := &protocol.Location{Path: record.Path, AsOf: record.LookupEpoch()}
		entry, _, err := state.Tree.Lookup(record.Path, cmp.Or(location.AsOf, state.Header.Epoch))
		if err != nil || (digest.Matches(entry) && entry.IsRetired() != record.IsLive()) {
			return location, state, err
		}
		if isRetry {
			return nil, nil, newStatusError(http.StatusServiceUnavailable, "the file with hash=%s is changing", digest.Hash)
		}
		// During a commit the index is one epoch ahead of the state.
		waitContext, cancel := context.WithTimeout(ctx, largeRequestTimeout)
		_ = h.config.Ledger.WaitForEpoch(waitContext, state.Header.Epoch+1) // The retry reports a timeout.
		cancel()
	}
}

// walkManifest runs query at the client's root if that gives the current result, since the client
// then verifies no certificate and keeps its cached pages. Otherwise it uses the root of state.
func (h *Handler) walkManifest(query protocol.Query, state *ledger.State) (trace *protocol.Trace, isNewest bool, err error) {
	needsNewest := !query.Pinned && (query.Newest || query.WithMembership || query.WithWaits)
	if !needsNewest {
		trace, err = query.Walk(manifest.Tree{Root: query.Root, Source: h.config.Ledger.Pages()})
		isUnknownRoot := errors.Is(err, manifest.ErrMissingPage)
		switch {
		case isUnknownRoot && query.Pinned:
			return nil, false, newStatusError(http.StatusServiceUnavailable, "this server does not have the pages of root=%s", query.Root)
		case err != nil && !isUnknownRoot:
			return nil, false, err
		case err == nil && (query.Pinned || query.Root == state.Header.ManifestRoot || len(query.Paths) == 0):
			return trace, false, nil
		case err != nil:
			trace = nil
		}
	}
	current, err := query.Walk(manifest.Tree{Root: query.SelectRoot(state.Header), Source: state.Tree.Source})
	if err == nil && trace != nil && slices.Equal(trace.Entries, current.Entries) {
		return trace, false, nil
	}
	return current, true, err
}
