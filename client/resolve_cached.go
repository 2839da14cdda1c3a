package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
)

const (
	// maxSharedLookupCount bounds the lookups of other reads that one read waits for: one for each level of a large manifest.
	maxSharedLookupCount = 4
	// maxDigestLookupCount bounds the concurrent lookups of hashes that the cache lacks.
	maxDigestLookupCount = 64
)

// ResolveCached is [Client.Resolve] as a read does it: it finds a readable file without a request if the cache
// proves it. Unlike Resolve it may then miss a change whose command is still waiting, or did not wait.
func (c *Client) ResolveCached(ctx context.Context, reference string, epoch uint64) (File, error) {
	target, err := parseReference(reference)
	if err != nil {
		return File{}, err
	}
	resolved, err := c.resolveWithCache(ctx, lookup{target: target, epoch: epoch})
	return resolved.file, err
}

// resolveWithCache returns the file of request from the cache if it can, and otherwise from a server. Reads that
// lack the same page, or a certificate, share one query, so a backlog of reads sends no backlog of lookups.
func (c *Client) resolveWithCache(ctx context.Context, request lookup) (resolution, error) {
	startedAt := time.Now()
	for sharedCount := 0; ; sharedCount++ {
		mode := c.freshness.startRead(startedAt)
		key, isShared := certificateKey, true
		if mode != renewal.Expired {
			file, err := c.findCachedFile(request)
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
			return c.resolveRemotely(ctx, request)
		}
		done, finish := c.lookups.join(key)
		switch {
		case finish == nil:
			waitForTask(ctx, done)
		case mode == renewal.Expired && c.freshness.startRead(startedAt) != mode: // Another read's query has just ended.
			finish()
		case key == certificateKey || request.target.path != "":
			request.onAnswer = finish
			return c.resolveRemotely(ctx, request)
		default:
			if finishBoth := c.acquireDigestSlot(ctx, request, finish); finishBoth != nil {
				request.onAnswer = finishBoth
				return c.resolveRemotely(ctx, request)
			}
		}
	}
}

// acquireDigestSlot waits until the lookup of a hash may start, and returns finish combined with the release of its slot.
// Nothing tells which page has a hash, so these lookups cannot be shared, but an earlier one may have brought that page.
// It then calls finish and returns nil, as it does when ctx ends.
func (c *Client) acquireDigestSlot(ctx context.Context, request lookup, finish func()) (finishBoth func()) {
	if c.digestLookupSlots.Acquire(ctx, 1) != nil {
		finish()
		return nil
	}
	finishBoth = func() {
		c.digestLookupSlots.Release(1)
		finish()
	}
	_, err := c.findCachedFile(request)
	if _, isMissing := errors.AsType[*manifest.MissingPageError](err); !isMissing {
		finishBoth()
		return nil
	}
	return finishBoth
}

// findCachedFile returns the file of request in the checkpoint, whether or not that is fresh. The error is a
// *[manifest.MissingPageError] if the cache cannot tell. Any other means that only a server's answer decides.
func (c *Client) findCachedFile(request lookup) (File, error) {
	path, epoch, header := request.target.path, request.epoch, &c.epochs.newest.Load().Header
	if path == "" {
		var isIndexed bool
		if path, isIndexed = c.pages.findPath(request.target.digest); !isIndexed {
			return File{}, &manifest.MissingPageError{Hash: request.target.digest.Hash}
		}
		epoch = 0
	}
	if epoch != 0 && c.members.Load().BaseEpochs.IsSkipped(epoch, header.Epoch) {
		return File{}, ErrSkippedEpoch
	}
	entry, isFound, err := manifest.Tree{Root: header.ManifestRoot, Source: c.pages}.Lookup(path, cmp.Or(epoch, manifest.NewestEpoch))
	if err != nil {
		return File{}, err
	}
	isLive := isFound && epoch <= header.Epoch && entry.IsLiveAt(cmp.Or(epoch, header.Epoch))
	if !isLive || (request.target.path == "" && !request.target.digest.Matches(entry)) {
		return File{}, ErrNotFound
	}
	return newFile(entry), nil
}
