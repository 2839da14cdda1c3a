package auditor

import (
	"context"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxCachedPageCount bounds the memory for other servers' inventories at 32 MiB. No result depends on a page staying cached.
const maxCachedPageCount = 2048

// pageClient fetches the inventory pages of other servers on demand.
type pageClient struct {
	service *Service
	cache   *lru.Cache[signing.Hash, *attestation.Page]
}

func newPageClient(service *Service) pageClient {
	cache, err := lru.New[signing.Hash, *attestation.Page](maxCachedPageCount)
	if err != nil {
		panic(err)
	}
	return pageClient{service, cache}
}

// fetchForQuery is an [audit.PageFetcher].
func (c pageClient) fetchForQuery(ctx context.Context, server *audit.ServerStatus, hash signing.Hash) (*attestation.Page, error) {
	return c.fetch(ctx, server.Key, attestation.PageRequest{Hash: hash})
}

func (c pageClient) fetch(ctx context.Context, server signing.PublicKey, request attestation.PageRequest) (page *attestation.Page, err error) {
	if page, found := c.cache.Get(request.Hash); found {
		return page, nil
	}
	var encoded []byte
	if err = ctx.Err(); err == nil && server == c.service.key {
		encoded, err = c.service.Pages.findPage(request.Hash)
	} else if err == nil {
		encoded, err = c.service.config.Network.Call(ctx, server, methodPage, signing.Encode(request))
	}
	if err == nil {
		page, err = attestation.ParsePage(request.Hash, encoded)
	}
	if err == nil {
		c.cache.Add(request.Hash, page)
	}
	return page, err
}

// unresolvedFile is a drawn file for which the server did not send a page of the inventory with pageRoot.
type unresolvedFile struct {
	id       content.ID
	pageRoot signing.Hash
}

// claimReader decides which files the inventory of one audit run covers. It is safe for concurrent use.
type claimReader struct {
	inventory attestation.Inventory
	shardBits int
	source    attestation.PageSource

	// unresolved is the first failure. From then on, no file that needs a page is covered.
	unresolved atomic.Pointer[unresolvedFile]
}

// newClaimReader limits the wait for all pages of e together, so that slow pages cannot prolong an audit.
func newClaimReader(ctx context.Context, e *auditRun) *claimReader {
	config := &e.service.config
	var waitTime atomic.Int64
	return &claimReader{inventory: e.inventory, shardBits: config.Policy.ShardBits, source: func(hash signing.Hash) (*attestation.Page, error) {
		remainingTime := computeMaxTimeout(&config.Policy)/2 - time.Duration(waitTime.Load())
		ctx, cancel := context.WithTimeout(ctx, min(max(e.timeout, config.Policy.AuditTimeout), remainingTime))
		defer cancel()
		defer func(startedAt time.Time) { waitTime.Add(int64(time.Since(startedAt))) }(time.Now())
		return e.service.pageClient.fetch(ctx, e.target.Status.Key, attestation.PageRequest{Hash: hash, IsAudit: true})
	}}
}

func (r *claimReader) covers(id content.ID, addedEpoch uint64) bool {
	if r.unresolved.Load() != nil {
		return r.inventory.Covers(id, addedEpoch, r.shardBits)
	}
	isCovered, err := attestation.ResolveCoverage(&r.inventory, id, addedEpoch, r.shardBits, r.source)
	if err != nil {
		r.unresolved.CompareAndSwap(nil, &unresolvedFile{id, r.inventory.PageRoot})
	}
	return isCovered
}

// reopenUnresolved makes the unresolved file of an earlier audit an open sample of e. So a server that withholds the
// page of a file that it lacks gets no credit for any page, until it proves that file or withdraws it.
func reopenUnresolved(e *auditRun) {
	if e.unresolved == nil {
		return
	}
	sample := challenge.Sample{ID: e.unresolved.id}
	record, isLive := e.service.lookUpSample(sample)
	isCovered := isLive && e.claim.covers(sample.ID, record.AddedEpoch)
	if isCovered || (e.claim.unresolved.Load() == nil && e.unresolved.pageRoot != e.inventory.PageRoot) {
		e.addOpen([]challenge.Sample{sample}, &e.service.config.Policy, e.startedAt)
	}
}
