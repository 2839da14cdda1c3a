package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/sitecache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// maxSiteFetchCount bounds the fetches, its own and those of other queries, after which a site cache has the pages of one query.
const maxSiteFetchCount = 16

// newSiteClient returns nil without a site cache.
func newSiteClient(archiveID signing.Hash, options model.Options) (*sitecache.Client, error) {
	text := cmp.Or(options.SiteCacheURL, os.Getenv(model.SiteCacheVariable))
	if text == "" || text == model.NoSiteCache {
		return nil, nil
	}
	url, err := trustfile.ParseServerURL(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", model.ErrInvalidArgument, model.SiteCacheVariable, err)
	}
	transport := newHTTPClient(options, nil).Transport.(*http.Transport)
	return sitecache.New(sitecache.Config{URL: url, ArchiveID: archiveID, Transport: transport, StateDirectory: options.StateDirectory, OnError: options.OnSiteCacheError}), nil
}

// askSiteAndServers is AskPending for a client with a site cache. That cannot hold the client back: an answer without the certificate
// that was asked for leads to a search of the mirrors, as any server's does, and a query that asks for none goes to the mirrors first.
func askSiteAndServers(ctx context.Context, c *Client, pending *PendingQuery) (*View, error) {
	query := pending.query
	if pending.Nonce != nil || query.WithHolderMap || query.WithDirectory || query.WithWaits {
		return c.askMirrors(ctx, pending)
	}
	isMembership := query.WithMembership && len(query.Paths) == 0 && query.Rows == nil
	isSiteFirst := query.Pinned || pending.acceptsBase || query.Fresh || pending.isCovered || isMembership
	var fromSite *View
	if isSiteFirst {
		// A random plan is the repetition of a renewal that has brought no certificate.
		if fromSite = askSite(ctx, c, pending); fromSite != nil && (fromSite.IsFresh || !pending.Plan.IsRandom) {
			return fromSite, nil
		}
	}
	result, err := c.askMirrors(ctx, pending)
	if err != nil && !isSiteFirst && ctx.Err() == nil {
		fromSite = askSite(ctx, c, pending)
	}
	if err != nil && fromSite != nil {
		return fromSite, nil
	}
	return result, err
}

// askSite returns the site cache's answer to pending, or nil. The site cache adds only pages under a root that the client
// names, and relays the rest of a query.
func askSite(ctx context.Context, c *Client, pending *PendingQuery) *View {
	query := pending.query
	isPinned := query.Pinned || pending.acceptsBase
	newest := &View{Header: pending.base.Header, IsFresh: pending.isCovered}
	// A caller that has the pages under the base asks for later changes.
	mayUseBase := pending.Local == nil && !query.Fresh && !query.Newest && query.Digest == nil
	if isPinned || (mayUseBase && query.AsOf != 0) {
		return walkAtSite(ctx, c, pending, newest)
	}
	if mayUseBase && pending.AcceptsCachedFile {
		if result := walkAtSite(ctx, c, pending, newest); result == nil || (result.HasReadableEntry() && result.FirstEntry().IsLive()) {
			return result
		}
	}
	relayed := c.PrepareQuery(protocol.Query{Newest: true, Fresh: query.Fresh, Digest: query.Digest, WithMembership: query.WithMembership}, pending.base, nil)
	relayed.isCovered = pending.isCovered
	newest, err := c.SendQuery(ctx, &Server{Call: new(download.Call)}, relayed)
	switch {
	case err != nil:
		return nil
	case query.Digest != nil:
		return newest
	}
	return walkAtSite(ctx, c, pending, newest)
}

// walkAtSite returns the walk of pending under the header of newest, or nil.
func walkAtSite(ctx context.Context, c *Client, pending *PendingQuery, newest *View) *View {
	query := pending.query
	walk := protocol.Query{Pinned: true, AsOf: query.AsOf, Paths: query.Paths, Scan: query.Scan, Rows: query.Rows}
	pinned := c.PrepareQuery(walk, certificate.Checkpoint{Header: newest.Header}, pending.knownPages)
	result := pinned.Local
	if result == nil {
		if result, _ = c.SendQuery(ctx, &Server{Call: new(download.Call)}, pinned); result == nil {
			return nil
		}
	}
	return &View{Header: newest.Header, Trace: result.Trace, IsFresh: newest.IsFresh, Answer: protocol.Answer{Membership: newest.Answer.Membership}}
}

// AnswerForSite returns the encoded answer of a site cache to query. Concurrent queries that lack one page fetch it once.
func AnswerForSite(ctx context.Context, c *Client, query protocol.Query) ([]byte, error) {
	if !query.Pinned {
		return relayQuery(ctx, c, query)
	}
	base := certificate.Checkpoint{Header: certificate.Header{Epoch: query.Epoch, ManifestRoot: query.Root, TableRoot: query.Root}}
	for fetchCount := 0; ; fetchCount++ {
		trace, err := query.Walk(manifest.Tree{Root: query.Root, Source: c.Pages})
		if err == nil {
			return signing.Encode(protocol.Answer{Pages: trace.NewPages}), nil
		}
		missing, isMissing := errors.AsType[*manifest.MissingPageError](err)
		if !isMissing || fetchCount == maxSiteFetchCount {
			return nil, err
		}
		done, finish := c.Lookups.Join(missing.Hash)
		if finish == nil {
			WaitForTask(ctx, done)
			continue
		}
		if pending := c.PrepareQuery(query, base, trace.Pages); pending.Local == nil {
			_, err = c.AskPending(ctx, pending)
		} else {
			err = nil
		}
		if finish(); err != nil {
			return nil, err
		}
	}
}

// relayQuery returns one server's unverified answer. The client may reach no other server, so the site cache searches for a certificate in its place.
func relayQuery(ctx context.Context, c *Client, query protocol.Query) ([]byte, error) {
	encoded, pending := signing.Encode(query), &PendingQuery{query: query}
	lacksCertificate := func(answer protocol.Answer) bool { return query.Fresh && !answer.IsPartial && answer.Freshness == nil }
	ask := func(ctx context.Context, needsCertificate bool) (protocol.Answer, error) {
		return AskFirst(ctx, c, AskPlan{IsSmall: true}, func(ctx context.Context, target *Server) (protocol.Answer, error) {
			data, _, err := c.callQuery(ctx, target, encoded, pending)
			if err != nil {
				return protocol.Answer{}, err
			}
			answer, err := protocol.ParseAnswer(data)
			if target.Call.IsUnconfirmed = lacksCertificate(answer); err == nil && needsCertificate && lacksCertificate(answer) {
				err = model.ErrUnconfirmed
			}
			return answer, err
		})
	}
	answer, err := ask(ctx, false)
	if err != nil {
		return nil, err
	}
	if lacksCertificate(answer) && c.Freshness.SearchCertificate(ctx) {
		ctx, cancel := context.WithTimeout(ctx, MaxCertificateWait)
		defer cancel()
		if confirmed, err := ask(ctx, true); err == nil {
			answer = confirmed
		}
	}
	answer.Routing = nil // Its hints are about the site cache's servers.
	return signing.Encode(answer), nil
}
