package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on the time for which a [Resolver] waits for the pages of one operator.
const (
	// QueryWaitLimit is for an answer that a user waits for.
	QueryWaitLimit = 3 * time.Second
	// ScanWaitLimit is for a scan of many shards in the background.
	ScanWaitLimit = 20 * time.Second
)

var errNoPageSource = errors.New("no inventory page can be fetched from the server")

// PageFetcher returns a page of an inventory of server, verified by [attestation.ParsePage].
// It returns a cached page even if ctx has ended.
type PageFetcher func(ctx context.Context, server *ServerStatus, hash signing.Hash) (*attestation.Page, error)

// auditedClaim is a claim that must cover a file for it to count.
type auditedClaim struct {
	inventory attestation.Inventory
	digest    attestation.ClaimDigest
	// lacksPages means that the auditor could not fetch the pages of the attested claim.
	lacksPages bool
}

func copyAuditedClaims(claims []*claim) []auditedClaim {
	copies := make([]auditedClaim, len(claims))
	for index, c := range claims {
		copies[index] = auditedClaim{c.inventory, c.digest, c.order == 0}
	}
	return copies
}

// appendEarlierClaims adds the claims that decide the audited files of earlier.
func appendEarlierClaims(claims []auditedClaim, earlier *ServerStatus) []auditedClaim {
	for _, added := range earlier.auditedClaims {
		if !slices.ContainsFunc(claims, func(c auditedClaim) bool { return c.digest == added.digest }) {
			claims = append(claims, added)
		}
	}
	return claims
}

// Coverage says whether a server holds a file.
type Coverage uint8

// The values of [Coverage].
const (
	NotCovered Coverage = iota
	// CoverageUnknown means that the server has not sent a page of its inventory, to this node or to its auditors,
	// or that the answer depends on an epoch that the caller does not know.
	CoverageUnknown
	Covered
)

// Resolver decides exactly who holds single files, and fetches inventory pages where that needs them. It serves one
// query or scan, and is not safe for concurrent use. A server that is slow or fails affects only its own operator.
type Resolver struct {
	Snapshot *Snapshot
	// HasEntryEpochs is set by a caller without a ledger. Its epochs are as in [attestation.Inventory.CoversEntry].
	HasEntryEpochs bool

	ctx       context.Context
	waitLimit time.Duration
	// waitTimes is by operator index, and hasFailed by server index.
	waitTimes map[int]time.Duration
	hasFailed map[int]bool
}

// NewResolver returns a resolver that waits at most waitLimit in all for each operator, and not after the end of ctx.
func NewResolver(ctx context.Context, snapshot *Snapshot, waitLimit time.Duration) *Resolver {
	return &Resolver{Snapshot: snapshot, ctx: ctx, waitLimit: waitLimit, waitTimes: map[int]time.Duration{}, hasFailed: map[int]bool{}}
}

// FindHolders is the exact form of [Snapshot.Holders]. It also returns the servers with [CoverageUnknown].
func (r *Resolver) FindHolders(id content.ID, addedEpoch uint64) (holders, unknown []*ServerStatus) {
	for _, server := range r.Snapshot.ShardHolders(r.Snapshot.GetShard(id)) {
		if coverage := r.CheckAudited(server, id, addedEpoch); coverage == Covered {
			holders = append(holders, server)
		} else if coverage == CoverageUnknown {
			unknown = append(unknown, server)
		}
	}
	return holders, unknown
}

// FindClaimants is [Snapshot.Claimants] without the servers whose gaps withdraw the file.
func (r *Resolver) FindClaimants(id content.ID, addedEpoch uint64) []*ServerStatus {
	return slices.DeleteFunc(r.Snapshot.Claimants(id), func(server *ServerStatus) bool {
		return addedEpoch <= server.Claimed.Epoch && r.CheckClaimed(server, id, addedEpoch) == NotCovered
	})
}

// CheckClaimed returns whether the latest inventory of server covers the live file id.
func (r *Resolver) CheckClaimed(server *ServerStatus, id content.ID, addedEpoch uint64) Coverage {
	return r.checkInventory(server, &server.Claimed, id, addedEpoch)
}

// CheckAudited returns whether server is an audited holder of the live file id.
func (r *Resolver) CheckAudited(server *ServerStatus, id content.ID, addedEpoch uint64) Coverage {
	audited, shardBits := &server.Audited, r.Snapshot.shardBits
	if len(server.auditedClaims) == 0 || audited.Covers(id, addedEpoch, shardBits) {
		return r.checkInventory(server, audited, id, addedEpoch)
	}
	if addedEpoch > audited.Epoch || !audited.Covers(id, 0, shardBits) {
		return NotCovered
	}
	coverage := Covered
	for index := 0; index < len(server.auditedClaims) && coverage != NotCovered; index++ {
		c := server.auditedClaims[index]
		c.inventory.Epoch = audited.Epoch
		if claimed := r.checkInventory(server, &c.inventory, id, addedEpoch); claimed == NotCovered && c.lacksPages {
			coverage = CoverageUnknown
		} else {
			coverage = min(coverage, claimed)
		}
	}
	return coverage
}

func (r *Resolver) checkInventory(server *ServerStatus, inventory *attestation.Inventory, id content.ID, addedEpoch uint64) Coverage {
	shardBits, source := r.Snapshot.shardBits, func(hash signing.Hash) (*attestation.Page, error) { return r.fetchPage(server, hash) }
	isCovered, err := attestation.ResolveCoverage(inventory, id, addedEpoch, shardBits, source)
	if isCovered && r.HasEntryEpochs && !inventory.CoversEntry(id, addedEpoch, shardBits) {
		if inventory, err = attestation.ResolvePage(inventory, id, source); err == nil && !inventory.CoversEntry(id, addedEpoch, shardBits) {
			return CoverageUnknown
		}
	}
	switch {
	case err != nil:
		r.hasFailed[server.Index] = true
		return CoverageUnknown
	case isCovered:
		return Covered
	}
	return NotCovered
}

// endedContext makes a [PageFetcher] read only its cache.
var endedContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func (r *Resolver) fetchPage(server *ServerStatus, hash signing.Hash) (*attestation.Page, error) {
	if r.Snapshot.FetchPage == nil {
		return nil, errNoPageSource
	}
	if page, err := r.Snapshot.FetchPage(endedContext, server, hash); err == nil || r.hasFailed[server.Index] {
		return page, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, r.waitLimit-r.waitTimes[server.OperatorIndex])
	defer cancel()
	startedAt := time.Now()
	defer func() { r.waitTimes[server.OperatorIndex] += time.Since(startedAt) }()
	return r.Snapshot.FetchPage(ctx, server, hash)
}
