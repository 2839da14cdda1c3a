package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
)

// maxSharedLookupCount bounds the lookups of other reads that one read waits for: one for each level of a large manifest.
const maxSharedLookupCount = 4

// digestSlotTimeout frees the slot of a slow lookup, since the reads behind it may already have their pages.
const digestSlotTimeout = time.Second

// ResolveCached implements client.Client.ResolveCached.
func ResolveCached(ctx context.Context, c *session.Client, reference string, epoch uint64) (model.File, error) {
	target, err := parseReference(reference)
	if err != nil {
		return model.File{}, err
	}
	resolved, err := resolveWithCache(ctx, c, lookup{target: target, epoch: epoch})
	return resolved.file, err
}

// ResolvePath is [ResolveCached] for a valid path, which may look like a hash.
func ResolvePath(ctx context.Context, c *session.Client, path string, epoch uint64) (model.File, error) {
	resolved, err := resolveWithCache(ctx, c, lookup{target: target{path: path}, epoch: epoch})
	return resolved.file, err
}

// resolveWithCache returns the file of request from the cache if it can, and otherwise from a server. Reads that
// lack the same page, or a certificate, share one query, so a backlog of reads sends no backlog of lookups.
func resolveWithCache(ctx context.Context, c *session.Client, request lookup) (resolution, error) {
	startedAt := time.Now()
	request.acceptsCached = true
	for sharedCount := 0; ; sharedCount++ {
		mode := c.Freshness.StartRead(startedAt)
		key, isShared := firstLookupKey, true
		if mode != renewal.Expired {
			file, err := findCachedFile(c, request)
			if err == nil {
				file.IsUnconfirmed = mode == renewal.Marked
				return resolution{file: file}, nil
			}
			missing, isMissing := errors.AsType[*manifest.MissingPageError](err)
			if isShared = isMissing; isMissing {
				key = missing.Hash
			}
		}
		if !isShared || sharedCount == maxSharedLookupCount || ctx.Err() != nil {
			return resolveRemotely(ctx, c, request)
		}
		done, finish := c.Lookups.Join(key)
		var firstDone <-chan struct{}
		if finish == nil && mode == renewal.Expired {
			key, firstDone = session.CertificateKey, done
			done, finish = c.Lookups.Join(key)
		}
		switch {
		case finish == nil:
			select {
			case <-firstDone:
				if c.Freshness.StartRead(startedAt) == renewal.Expired {
					session.WaitForTask(ctx, done)
				}
			case <-done:
			case <-ctx.Done():
			}
		case mode == renewal.Expired && c.Freshness.StartRead(startedAt) != mode: // Another read's query has just ended.
			finish()
		case firstDone != nil:
			err := fetchCertificate(ctx, c, request)
			if finish(); err != nil {
				return resolution{}, fmt.Errorf("resolve %s: %w", request.target, err)
			}
		case mode == renewal.Expired || request.target.path != "":
			request.onAnswer = finish
			return resolveRemotely(ctx, c, request)
		default:
			if finishBoth := acquireDigestSlot(ctx, c, request, finish); finishBoth != nil {
				request.onAnswer = finishBoth
				return resolveRemotely(ctx, c, request)
			}
		}
	}
}

// firstLookupKey is the key in Client.Lookups of the one read that asks for a certificate with its lookup, and so needs a single
// request. Concurrent reads share a query for the certificate alone, since that lookup may be slow for a reason of its own.
var firstLookupKey = identity.Hash{1}

// fetchCertificate leaves c with a certificate or a mark, unless no server answers.
func fetchCertificate(ctx context.Context, c *session.Client, request lookup) error {
	pending := c.Freshness.PrepareQuery(protocol.Query{Fresh: true})
	pending.Plan = session.AskPlan{IsSmall: true, Waits: request.isRead}
	result, err := c.AskPending(ctx, pending)
	if err == nil && !result.IsFresh && !c.Freshness.SearchCertificate(ctx) {
		c.Freshness.RecordMark()
	}
	return err
}

// acquireDigestSlot waits until the lookup of a hash may start, and returns finish combined with the release of its slot.
// Nothing tells which page has a hash, so these lookups cannot be shared, but an earlier one may have brought that page.
// It then calls finish and returns nil, as it does when ctx ends.
func acquireDigestSlot(ctx context.Context, c *session.Client, request lookup, finish func()) (finishBoth func()) {
	if c.DigestLookupSlots.Acquire(ctx, 1) != nil {
		finish()
		return nil
	}
	release := sync.OnceFunc(func() { c.DigestLookupSlots.Release(1) })
	timer := time.AfterFunc(digestSlotTimeout, release)
	finishBoth = func() {
		timer.Stop()
		release()
		finish()
	}
	_, err := findCachedFile(c, request)
	if _, isMissing := errors.AsType[*manifest.MissingPageError](err); !isMissing {
		finishBoth()
		return nil
	}
	return finishBoth
}

// findCachedFile returns the file of request in the checkpoint, whether or not that is fresh. The error is a
// *[manifest.MissingPageError] if the cache cannot tell. Any other means that only a server's answer decides.
func findCachedFile(c *session.Client, request lookup) (model.File, error) {
	path, epoch, header := request.target.path, request.epoch, &c.Epochs.Newest.Load().Header
	if path == "" {
		var isIndexed bool
		if path, isIndexed = c.Pages.FindPath(request.target.digest); !isIndexed {
			return model.File{}, &manifest.MissingPageError{Hash: request.target.digest.Hash}
		}
		epoch = 0
	}
	if c.MayBeSkipped(epoch, header.Epoch) {
		return model.File{}, model.ErrSkippedEpoch
	}
	entry, isFound, err := manifest.Tree{Root: header.ManifestRoot, Source: c.Pages}.Lookup(path, cmp.Or(epoch, manifest.NewestEpoch))
	if err != nil {
		return model.File{}, err
	}
	isLive := isFound && epoch <= header.Epoch && entry.IsLiveAt(cmp.Or(epoch, header.Epoch))
	if !isLive || (request.target.path == "" && !request.target.digest.Matches(entry)) {
		return model.File{}, model.ErrNotFound
	}
	return listing.NewFile(entry), nil
}
