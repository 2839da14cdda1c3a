package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// view is a verified answer: a certified header, and the trace of the query's walk under it.
type view struct {
	header certificate.Header
	trace  *protocol.Trace
	// answer has the unverified parts. It is zero if the cache answered.
	answer protocol.Answer
	// isFresh means that header reflects every command that had returned when the query began.
	isFresh bool
	// signer is the server whose statement covers the answer, or zero.
	signer ServerID
	// relay, if set, has the bytes of the first entry.
	relay *download.Relay
}

// pendingQuery is a query bound to the checkpoint and the pages that the client had when it began.
type pendingQuery struct {
	query      protocol.Query
	base       certificate.Checkpoint
	knownPages manifest.PageSet
	// local is the result from the cache, or nil if a page is missing.
	local *view
	// isCovered means that a certificate covered base when the query began.
	isCovered bool
	plan      askPlan
	// nonce, if set, asks for the server's signed statement.
	nonce *protocol.Nonce
}

// prepareQuery walks as far as the cache and heldPages allow, and lists those pages as known.
func (c *Client) prepareQuery(query protocol.Query, base certificate.Checkpoint, heldPages manifest.PageSet) *pendingQuery {
	query.Epoch, query.Root = base.Header.Epoch, query.SelectRoot(base.Header)
	query.KnownPages = slices.Collect(maps.Keys(heldPages))
	pending := &pendingQuery{base: base, plan: askPlan{isSmall: len(query.Paths) == 1 || query.Digest != nil}}
	trace, err := query.Walk(manifest.Tree{Root: query.Root, Source: layeredSource{heldPages, c.pages}})
	if err == nil && query.Digest == nil {
		pending.local = &view{header: base.Header, trace: trace}
	}
	pending.knownPages = trace.Pages
	// A lookup by hash cannot tell which pages it needs, except for the root.
	if root, err := c.pages.Page(query.Root); err == nil && query.Digest != nil {
		pending.knownPages.Add(root)
	}
	query.KnownPages = slices.Collect(maps.Keys(pending.knownPages))
	query.KnownPages = query.KnownPages[:min(len(query.KnownPages), protocol.MaxKnownPageCount)]
	pending.query = query
	return pending
}

// sendQuery sends pending to one server and verifies the answer. It asks that server again only
// to continue a long chain, after [errCrossedQuery], and with a nonce if the clock rejects its certificate.
func (c *Client) sendQuery(ctx context.Context, target *server, pending *pendingQuery) (*view, error) {
	for {
		query, sentAt := pending.query, time.Now()
		if query.Fresh {
			query.Nonce, query.FallbackNonce = c.freshness.createNonces()
		}
		encodedQuery := signing.Encode(query)
		data, relay, err := c.callQuery(ctx, target, encodedQuery, pending)
		if refusal, ok := errors.AsType[*download.StatusError](err); ok && refusal.Status == http.StatusServiceUnavailable {
			c.discovery.sourceURL.Store(&target.url)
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
		if err == nil && pending.nonce != nil && answer.Statement != nil {
			result.signer, err = c.verifyStatement(result, *pending.nonce, encodedQuery)
		}
		if err == nil && proof != nil {
			err = c.freshness.acceptCertificate(proof, query, sentAt)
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
		result.isFresh = pending.isCovered || proof != nil
		if query.Fresh && proof == nil {
			target.call.IsUnconfirmed = true
			c.discovery.sourceURL.Store(&target.url)
		}
		if answer.Routing != nil {
			c.applyRouting(target.url, answer.Routing, result.firstEntry().Object.ID)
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
	return fmt.Errorf("%w: %w", ErrVerification, err)
}

// advanceQuery verifies the chain of a partial answer, and returns pending bound to a later checkpoint.
func (c *Client) advanceQuery(pending *pendingQuery, chain *certificate.Chain) (*pendingQuery, error) {
	if pending.query.Pinned || chain == nil || chain.Latest.Header.Epoch <= pending.base.Header.Epoch || !chain.Latest.Header.ChangesVoters() {
		return nil, fmt.Errorf("the partial answer does not end at a transition after epoch=%d", pending.base.Header.Epoch)
	}
	if _, _, err := c.epochs.verify(pending.base, protocol.Answer{Chain: chain}); err != nil && !errors.Is(err, errCrossedQuery) {
		return nil, err
	}
	return pending.rebase(c), nil
}

// rebase returns p bound to the checkpoint that c has now.
func (p *pendingQuery) rebase(c *Client) *pendingQuery {
	next := c.prepareQuery(p.query, c.checkpoint(), p.knownPages)
	next.nonce, next.isCovered, next.plan = p.nonce, p.isCovered, p.plan
	return next
}

// verifyAnswer also returns the freshness certificate of answer, or nil. Its signatures are verified, and its validity is not.
func (c *Client) verifyAnswer(pending *pendingQuery, answer protocol.Answer) (result *view, proof *freshness.Certificate, err error) {
	query, result := pending.query, &view{header: pending.base.Header, answer: answer}
	if answer.Location != nil && query.Digest == nil {
		return nil, nil, errors.New("the answer has a location, but the query has no digest")
	}
	pages, err := manifest.NewPageSet(answer.Pages)
	if err == nil && !query.Pinned && (answer.Chain != nil || answer.Freshness != nil) {
		result.header, proof, err = c.epochs.verify(pending.base, answer)
	}
	if err != nil {
		return nil, nil, err
	}
	tree := manifest.Tree{Root: query.SelectRoot(result.header), Source: layeredSource{pages, pending.knownPages}}
	result.trace, err = query.Locate(answer.Location).Walk(tree)
	if err != nil {
		return nil, nil, err
	}
	if answer.Location != nil && (len(result.trace.Entries) == 0 || !query.Digest.Matches(result.trace.Entries[0])) {
		return nil, nil, fmt.Errorf("path %.200q does not have hash=%s", answer.Location.Path, query.Digest.Hash)
	}
	if query.WithMembership && (answer.Membership == nil || answer.Membership.Root() != result.header.MembershipRoot) {
		return nil, nil, fmt.Errorf("the membership does not have root=%s of epoch=%d", result.header.MembershipRoot, result.header.Epoch)
	}
	c.pages.addPages(result.trace.Pages)
	if query.WithChangedPages && tree.Root != query.Root {
		c.pages.addPages(protocol.FindChangedPages(manifest.Tree{Root: tree.Root, Source: pages}, manifest.Tree{Source: pages}))
	}
	return result, proof, nil
}

// askQuery returns the first valid answer to query. It asks for no freshness certificate.
func (c *Client) askQuery(ctx context.Context, query protocol.Query) (*view, error) {
	return c.askPending(ctx, c.prepareQuery(query, c.checkpoint(), nil))
}

// askPending returns the first valid answer to pending. If c knows only its seeds and they refuse, it asks the servers that they name.
func (c *Client) askPending(ctx context.Context, pending *pendingQuery) (*view, error) {
	call := func(ctx context.Context, target *server) (*view, error) { return c.sendQuery(ctx, target, pending) }
	hadOnlySeeds := c.servers.learned.Load() == nil
	result, err := askFirst(ctx, c, pending.plan, call)
	if err != nil && hadOnlySeeds && RetryAfter(err) == 0 && ctx.Err() == nil && c.discoverServers(ctx) {
		return askFirst(ctx, c, pending.plan, call)
	}
	return result, err
}

// firstEntry returns the result of the first lookup, or the zero entry.
func (v *view) firstEntry() manifest.Entry {
	if len(v.trace.Entries) == 0 {
		return manifest.Entry{}
	}
	return v.trace.Entries[0]
}

func (v *view) hasReadableEntry() bool {
	return v.firstEntry().Path != "" && !v.firstEntry().IsRetired()
}

// continueWalk returns the next part of the walk of query, from the cache if possible. previous is
// the part before it, or nil. The parts may be under different roots, so query.AsOf must be fixed.
func (c *Client) continueWalk(ctx context.Context, query protocol.Query, previous *view) (*view, error) {
	var heldPages manifest.PageSet
	if previous != nil {
		heldPages = previous.trace.Pages
		if len(heldPages) >= protocol.MaxKnownPageCount {
			return nil, fmt.Errorf("the walk reads more than pageCount=%d pages before its next leaf", protocol.MaxKnownPageCount)
		}
	}
	pending := c.prepareQuery(query, c.checkpoint(), heldPages)
	result, err := pending.local, error(nil)
	if result == nil {
		result, err = c.askPending(ctx, pending)
	}
	if err == nil {
		err = c.checkSkippedEpoch(ctx, query.AsOf)
	}
	return result, err
}

// tree returns the manifest of v, limited to the pages that its walk read.
func (v *view) tree() manifest.Tree {
	return manifest.Tree{Root: v.header.ManifestRoot, Source: v.trace.Pages}
}
