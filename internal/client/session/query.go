package session

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// verifyStatement returns the signer of the statement in result, which must cover that answer to encodedQuery.
func (c *Client) verifyStatement(result *View, nonce protocol.Nonce, encodedQuery []byte) (identity.PublicKey, error) {
	signed := result.Answer.Statement
	expected := protocol.NewStatement(nonce, encodedQuery, result.Header.Epoch, result.Answer.Location)
	if !bytes.Equal(signed.Payload, signing.Encode(expected)) {
		return identity.PublicKey{}, errors.New("the statement is of another query or answer")
	}
	_, err := signed.Verify(c.ArchiveID)
	return signed.Signer, err
}

// View is a verified answer: a certified header, and the trace of the query's walk under it.
type View struct {
	Header certificate.Header
	Trace  *protocol.Trace
	// Answer has the unverified parts. It is zero if the cache answered.
	Answer protocol.Answer
	// IsFresh means that header reflects every command that had returned when the query began.
	IsFresh bool
	// Signer is the server whose statement covers the answer, or zero.
	Signer identity.PublicKey
	// Relay, if set, has the bytes of the first entry.
	Relay *download.Relay
}

// PendingQuery is a query bound to the checkpoint and the pages that the client had when it began.
type PendingQuery struct {
	query      protocol.Query
	base       certificate.Checkpoint
	knownPages manifest.PageSet
	// missingPage is the page at which the walk over the cache has ended, or zero.
	missingPage signing.Hash
	// Local is the result from the cache, or nil if a page is missing.
	Local *View
	// isCovered means that a certificate covered base when the query began.
	isCovered bool
	// acceptsBase means that an answer under base is as good as one under a later root.
	acceptsBase bool
	// AcceptsCachedFile means the same for a lookup that finds a live file, if a certificate covers base.
	AcceptsCachedFile bool
	Plan              AskPlan
	// Nonce, if set, asks for the server's signed statement.
	Nonce *protocol.Nonce
}

// PrepareQuery walks as far as the cache and heldPages allow, and lists those pages as known.
func (c *Client) PrepareQuery(query protocol.Query, base certificate.Checkpoint, heldPages manifest.PageSet) *PendingQuery {
	query.Epoch, query.Root, query.MissingPage = base.Header.Epoch, query.SelectRoot(base.Header), signing.Hash{}
	query.KnownPages = slices.Collect(maps.Keys(heldPages))
	pending := &PendingQuery{base: base, Plan: AskPlan{IsSmall: len(query.Paths) == 1 || query.Digest != nil}}
	trace, err := query.Walk(manifest.Tree{Root: query.Root, Source: layeredSource{heldPages, c.Pages}})
	if err == nil && query.Digest == nil {
		pending.Local = &View{Header: base.Header, Trace: trace}
	} else if missing, ok := errors.AsType[*manifest.MissingPageError](err); ok {
		pending.missingPage = missing.Hash
	}
	pending.knownPages = trace.Pages
	// A lookup by hash cannot tell which pages it needs, except for the root.
	if root, err := c.Pages.Page(query.Root); err == nil && query.Digest != nil {
		pending.knownPages.Add(root)
	}
	query.KnownPages = slices.Collect(maps.Keys(pending.knownPages))
	query.KnownPages = query.KnownPages[:min(len(query.KnownPages), protocol.MaxKnownPageCount)]
	pending.query = query
	return pending
}

// SendQuery sends pending to one server and verifies the answer. It asks that server again only
// to continue a long chain, after [errCrossedQuery], and with a nonce if the clock rejects its certificate.
func (c *Client) SendQuery(ctx context.Context, target *Server, pending *PendingQuery) (*View, error) {
	for {
		query, sentAt := pending.query, time.Now()
		if query.Fresh {
			c.Freshness.addNonce(&query)
		}
		encodedQuery := signing.Encode(query)
		data, relay, err := c.callQuery(ctx, target, encodedQuery, pending)
		if refusal, ok := errors.AsType[*download.StatusError](err); ok && refusal.Status == http.StatusServiceUnavailable && target.URL != "" {
			c.discovery.sourceURL.Store(&target.URL)
		}
		if err != nil {
			return nil, err
		}
		answer, err := protocol.ParseAnswer(data)
		if err != nil {
			return nil, err
		}
		if answer.IsPartial {
			if pending, err = c.advanceQuery(pending, answer.Chain); err != nil {
				return nil, wrapVerificationError(err)
			}
			continue
		}
		result, proof, err := c.verifyAnswer(pending, answer)
		if err == nil && pending.Nonce != nil && answer.Statement != nil {
			result.Signer, err = c.verifyStatement(result, *pending.Nonce, encodedQuery)
		}
		if err == nil && proof != nil {
			err = c.Freshness.acceptCertificate(proof, query, sentAt)
		}
		if errors.Is(err, errCrossedQuery) {
			pending = pending.rebase(c)
			continue
		} else if errors.Is(err, freshness.ErrClock) && query.Fresh {
			continue
		} else if errors.Is(err, freshness.ErrClock) {
			proof = nil
		} else if err != nil {
			return nil, wrapVerificationError(err)
		}
		result.IsFresh = pending.isCovered || proof != nil
		if query.Fresh && proof == nil && target.URL != "" {
			target.Call.IsUnconfirmed = true
			c.discovery.sourceURL.Store(&target.URL)
		}
		if answer.Routing != nil && target.URL != "" {
			c.applyRouting(target.URL, answer.Routing, result.FirstEntry().Object.ID)
			result.acceptRelay(relay, answer.Routing.Relay)
		}
		return result, nil
	}
}

// wrapVerificationError returns err, the reason for rejecting an answer. A server that is behind has not lied.
func wrapVerificationError(err error) error {
	if errors.Is(err, certificate.ErrOlderEpoch) {
		return err
	}
	return fmt.Errorf("%w: %w", model.ErrVerification, err)
}

// advanceQuery verifies the chain of a partial answer, and returns pending bound to a later checkpoint.
func (c *Client) advanceQuery(pending *PendingQuery, chain *certificate.Chain) (*PendingQuery, error) {
	if pending.query.Pinned || chain == nil || chain.Latest.Header.Epoch <= pending.base.Header.Epoch || !chain.Latest.Header.ChangesVoters() {
		return nil, fmt.Errorf("the partial answer does not end at a transition after epoch=%d", pending.base.Header.Epoch)
	}
	if _, _, err := c.Epochs.verify(pending.base, protocol.Answer{Chain: chain}); err != nil && !errors.Is(err, errCrossedQuery) {
		return nil, err
	}
	return pending.rebase(c), nil
}

// rebase returns p bound to the checkpoint that c has now.
func (p *PendingQuery) rebase(c *Client) *PendingQuery {
	next := c.PrepareQuery(p.query, c.Checkpoint(), p.knownPages)
	next.Nonce, next.isCovered, next.Plan = p.Nonce, p.isCovered, p.Plan
	return next
}

// verifyAnswer also returns the freshness certificate of answer, or nil. Its signatures are verified, and its validity is not.
func (c *Client) verifyAnswer(pending *PendingQuery, answer protocol.Answer) (result *View, proof *freshness.Certificate, err error) {
	query, result := pending.query, &View{Header: pending.base.Header, Answer: answer}
	if answer.Location != nil && query.Digest == nil {
		return nil, nil, errors.New("the answer has a location, but the query has no digest")
	}
	pages, err := manifest.NewPageSet(answer.Pages)
	if err == nil && !query.Pinned && (answer.Chain != nil || answer.Freshness != nil) {
		result.Header, proof, err = c.Epochs.verify(pending.base, answer)
	}
	if err != nil {
		return nil, nil, err
	}
	tree := manifest.Tree{Root: query.SelectRoot(result.Header), Source: layeredSource{pages, pending.knownPages}}
	result.Trace, err = query.Locate(answer.Location).Walk(tree)
	if err != nil {
		return nil, nil, err
	}
	if answer.Location != nil && (len(result.Trace.Entries) == 0 || !query.Digest.Matches(result.Trace.Entries[0])) {
		return nil, nil, fmt.Errorf("path %.200q does not have hash=%s", answer.Location.Path, query.Digest.Hash)
	}
	if query.WithMembership && (answer.Membership == nil || answer.Membership.Root() != result.Header.MembershipRoot) {
		return nil, nil, fmt.Errorf("the membership does not have root=%s of epoch=%d", result.Header.MembershipRoot, result.Header.Epoch)
	}
	if query.WithMembership {
		c.recordRecoveries(result.Header.Epoch, answer.Membership)
	}
	c.Pages.AddPages(result.Trace.Pages)
	if query.WithChangedPages && tree.Root != query.Root {
		c.Pages.AddPages(protocol.FindChangedPages(manifest.Tree{Root: tree.Root, Source: pages}, manifest.Tree{Source: pages}))
	}
	return result, proof, nil
}

// AskQuery returns the first valid answer to query. It asks for no freshness certificate.
func (c *Client) AskQuery(ctx context.Context, query protocol.Query) (*View, error) {
	return c.AskPending(ctx, c.PrepareQuery(query, c.Checkpoint(), nil))
}

// AskPending returns the first valid answer to pending, from the site cache or a server.
func (c *Client) AskPending(ctx context.Context, pending *PendingQuery) (*View, error) {
	if c.Site.IsUsable() {
		return askSiteAndServers(ctx, c, pending)
	}
	return c.askMirrors(ctx, pending)
}

// askMirrors is AskPending without the site cache. If c knows only its seeds and they refuse, it asks the servers that they name.
func (c *Client) askMirrors(ctx context.Context, pending *PendingQuery) (*View, error) {
	call := func(ctx context.Context, target *Server) (*View, error) { return c.SendQuery(ctx, target, pending) }
	hadOnlySeeds := c.Servers.learned.Load() == nil
	result, err := AskFirst(ctx, c, pending.Plan, call)
	if err != nil && hadOnlySeeds && model.RetryAfter(err) == 0 && ctx.Err() == nil && c.discoverServers(ctx) {
		return AskFirst(ctx, c, pending.Plan, call)
	}
	return result, err
}

// FirstEntry returns the result of the first lookup, or the zero entry.
func (v *View) FirstEntry() manifest.Entry {
	if len(v.Trace.Entries) == 0 {
		return manifest.Entry{}
	}
	return v.Trace.Entries[0]
}

// HasReadableEntry reports whether the first lookup found a version that is not retired.
func (v *View) HasReadableEntry() bool {
	return v.FirstEntry().Path != "" && !v.FirstEntry().IsRetired()
}

// ContinueWalk returns the next part of the walk of query, from the cache if possible. previous is
// the part before it, or nil. The parts may be under different roots, so query.AsOf must be fixed.
func (c *Client) ContinueWalk(ctx context.Context, query protocol.Query, previous *View) (*View, error) {
	var heldPages manifest.PageSet
	if previous != nil {
		heldPages = previous.Trace.Pages
		if len(heldPages) >= protocol.MaxKnownPageCount {
			return nil, fmt.Errorf("the walk reads more than pageCount=%d pages before its next leaf", protocol.MaxKnownPageCount)
		}
	}
	pending := c.PrepareQuery(query, c.Checkpoint(), heldPages)
	pending.acceptsBase = true
	result, err := pending.Local, error(nil)
	if result == nil {
		result, err = c.AskPending(ctx, pending)
	}
	if err == nil {
		err = c.CheckSkippedEpoch(ctx, query.AsOf)
	}
	return result, err
}

// Tree returns the manifest of v, limited to the pages that its walk read.
func (v *View) Tree() manifest.Tree {
	return manifest.Tree{Root: v.Header.ManifestRoot, Source: v.Trace.Pages}
}
