package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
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
	// isConfirmed means that the voters confirmed to the server, after the query was sent, that no later epoch changes the result.
	isConfirmed bool
	// url is that of the server that answered.
	url string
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
	// waits and relay are those of askPlan.
	waits bool
	relay *relayPlan
	// nonce, if set, asks for the server's signed statement.
	nonce *protocol.Nonce
}

// prepareQuery walks as far as the cache and heldPages allow, and lists those pages as known.
func (c *Client) prepareQuery(query protocol.Query, base certificate.Checkpoint, heldPages manifest.PageSet) *pendingQuery {
	query.Epoch, query.Root = base.Header.Epoch, query.SelectRoot(base.Header)
	query.KnownPages = slices.Collect(maps.Keys(heldPages))
	pending := &pendingQuery{base: base}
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

// sendQuery sends pending to one server and verifies the answer.
func (c *Client) sendQuery(ctx context.Context, target *server, pending *pendingQuery) (*view, error) {
	for isRefused := false; ; {
		encodedQuery := signing.Encode(pending.query)
		data, relay, err := c.callQuery(ctx, target, encodedQuery, pending)
		if refusal, ok := errors.AsType[*download.StatusError](err); ok && refusal.Status == http.StatusServiceUnavailable || target.call.IsUnconfirmed {
			c.discovery.sourceURL.Store(&target.url)
		}
		if pending.query.Refresh && download.IsUnconfirmedRefusal(err) {
			pending, isRefused = pending.omitConfirmation(), true // Reads need no quorum.
			continue
		}
		if err != nil {
			return nil, err
		}
		answer, err := protocol.ParseAnswer(data)
		if err != nil {
			return nil, err
		}
		answer.IsUnconfirmed, answer.IsIsolated = isRefused || target.call.IsUnconfirmed, target.call.IsIsolated
		var result *view
		if answer.IsPartial {
			pending, err = c.advanceQuery(pending, answer.Chain)
		} else {
			result, err = c.verifyAnswer(pending, answer)
			if err == nil && pending.nonce != nil && answer.Statement != nil {
				result.signer, err = c.verifyStatement(result, *pending.nonce, encodedQuery)
			}
			if err == nil {
				result.url = target.url
				if answer.Routing != nil {
					c.applyRouting(target.url, answer.Routing, result.firstEntry().Object.ID)
					result.acceptRelay(relay, answer.Routing.Relay)
				}
				return result, nil
			}
		}
		if errors.Is(err, certificate.ErrOlderEpoch) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrVerification, err)
		}
	}
}

// advanceQuery verifies the chain of a partial answer, and returns pending bound to a later checkpoint.
func (c *Client) advanceQuery(pending *pendingQuery, chain *certificate.Chain) (*pendingQuery, error) {
	if pending.query.Pinned || chain == nil || chain.Latest.Header.Epoch <= pending.base.Header.Epoch || !chain.Latest.Header.ChangesVoters() {
		return nil, fmt.Errorf("the partial answer does not end at a transition after epoch=%d", pending.base.Header.Epoch)
	}
	if _, err := c.epochs.verify(pending.base, *chain); err != nil {
		return nil, err
	}
	next := c.prepareQuery(pending.query, c.checkpoint(), pending.knownPages)
	next.nonce = pending.nonce
	return next, nil
}

// requireConfirmation makes a server confirm with the voters that query, which selects no epoch, has the
// result of the newest one. Selecting a later epoch than any has that effect on earlier releases too.
func requireConfirmation(query protocol.Query) protocol.Query {
	query.Refresh = true
	query.AsOf = cmp.Or(query.AsOf, manifest.NewestEpoch)
	return query
}

// omitConfirmation returns p as a query for the newest epoch that a server knows.
func (p *pendingQuery) omitConfirmation() *pendingQuery {
	next := *p
	next.query.Refresh, next.query.Newest, next.nonce, next.relay = false, true, nil, nil
	return &next
}

func (c *Client) verifyAnswer(pending *pendingQuery, answer protocol.Answer) (*view, error) {
	query, result := pending.query, &view{header: pending.base.Header, answer: answer}
	if answer.Location != nil && query.Digest == nil {
		return nil, errors.New("the answer has a location, but the query has no digest")
	}
	pages, err := manifest.NewPageSet(answer.Pages)
	if err != nil {
		return nil, err
	}
	if answer.Chain != nil && !query.Pinned {
		result.header, err = c.epochs.verify(pending.base, *answer.Chain)
		if err != nil {
			return nil, err
		}
	}
	tree := manifest.Tree{Root: query.SelectRoot(result.header), Source: layeredSource{pages, pending.knownPages}}
	result.trace, err = query.Locate(answer.Location).Walk(tree)
	if err != nil {
		return nil, err
	}
	if answer.Location != nil && (len(result.trace.Entries) == 0 || !query.Digest.Matches(result.trace.Entries[0])) {
		return nil, fmt.Errorf("path %.200q does not have hash=%s", answer.Location.Path, query.Digest.Hash)
	}
	if query.WithMembership && (answer.Membership == nil || answer.Membership.Root() != result.header.MembershipRoot) {
		return nil, fmt.Errorf("the membership does not have root=%s of epoch=%d", result.header.MembershipRoot, result.header.Epoch)
	}
	result.isConfirmed = query.Refresh && query.AsOf > result.header.Epoch
	c.pages.addPages(result.trace.Pages)
	return result, nil
}

// askQuery returns the first valid answer to query.
func (c *Client) askQuery(ctx context.Context, query protocol.Query) (*view, error) {
	return c.askPending(ctx, c.prepareQuery(query, c.checkpoint(), nil))
}

func (c *Client) askPending(ctx context.Context, pending *pendingQuery) (*view, error) {
	result, err := c.askOneServer(ctx, pending)
	if err == nil && c.isConfirmationRefuted(ctx, result) {
		next := c.prepareQuery(pending.query, c.checkpoint(), pending.knownPages)
		next.waits = pending.waits
		result, err = c.askOneServer(ctx, next)
	}
	if err == nil && ctx.Err() == nil && result.isConfirmed && !c.isStale(result.header) {
		c.epochs.markConfirmed()
	}
	return result, err
}

func (c *Client) askOneServer(ctx context.Context, pending *pendingQuery) (*view, error) {
	query := pending.query
	isLookup := len(query.Paths) == 1 || query.Digest != nil
	// A renewed map comes from a random server, so that no server can keep a client on a false one.
	plan := askPlan{isSmall: isLookup && !query.Refresh, isRandom: query.WithHolderMap && c.holders.Load() != nil, waits: pending.waits, relay: pending.relay}
	var result *view
	var err error
	c.askWithDiscovery(ctx, func() bool {
		result, err = askFirst(ctx, c, plan, func(ctx context.Context, target *server) (*view, error) {
			return c.sendQuery(ctx, target, pending)
		})
		return err == nil || RetryAfter(err) > 0
	})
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
	if pending.local != nil {
		return pending.local, nil
	}
	return c.askPending(ctx, pending)
}

// tree returns the manifest of v, limited to the pages that its walk read.
func (v *view) tree() manifest.Tree {
	return manifest.Tree{Root: v.header.ManifestRoot, Source: v.trace.Pages}
}
