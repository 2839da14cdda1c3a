// Package read resolves a reference to a file, and streams that file's verified bytes.
package read

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/sitecache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
)

// NewMirror converts mirror.
func NewMirror(mirror download.Mirror) model.Mirror {
	return model.Mirror{ID: mirror.ID, Operator: mirror.Operator, URL: mirror.URL, Verified: mirror.Verified, Region: mirror.Region, LinkMbit: mirror.LinkMbit}
}

// FindMirrors implements client.Client.FindMirrors.
func FindMirrors(ctx context.Context, c *session.Client, file model.File) ([]model.Mirror, error) {
	c.ScheduleRefresh()
	if mirrors := c.FindCachedMirrors(file.BLAKE3); len(mirrors) > 0 {
		return slicemap.Convert(mirrors, NewMirror), nil
	}
	resolved, err := resolveRemotely(ctx, c, lookup{target: target{digest: protocol.Digest{Hash: file.BLAKE3}}, isRead: true})
	return slicemap.Convert(resolved.mirrors, NewMirror), err
}

// StreamReference implements client.Client.Read.
func StreamReference(ctx context.Context, c *session.Client, reference string, options model.ReadOptions, output io.Writer) (model.ReadResult, error) {
	target, err := parseReference(reference)
	if err != nil {
		return model.ReadResult{}, err
	}
	if !target.digest.IsSHA256 {
		return readTarget(ctx, c, target, options, output)
	}
	hash := sha256.New()
	result, err := readTarget(ctx, c, target, options, io.MultiWriter(output, hash))
	if actual := identity.Hash(hash.Sum(nil)); err == nil && result.ByteCount == result.File.Size && actual != target.digest.Hash {
		err = fmt.Errorf("%s: %w: the manifest names %q, whose SHA-256 is %s", target, model.ErrVerification, result.File.Path, actual)
	}
	return result, err
}

func readTarget(ctx context.Context, c *session.Client, target target, options model.ReadOptions, output io.Writer) (model.ReadResult, error) {
	c.ScheduleRefresh()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := lookup{target: target, epoch: options.Epoch, isRead: true}
	if options.Epoch == 0 && options.Range == (model.Range{}) {
		request.relayLifetime = download.WithRelayCounting(ctx)
	}
	if c.Freshness.StartRead(time.Now()) == renewal.Expired {
		if cached, err := findCachedFile(c, request); err == nil && c.Holders.Load() != nil {
			return readBesideLookup(ctx, c, request, resolution{file: cached}, options, output)
		}
		if options.Prepare == nil { // It may discard a partial copy of the newer version.
			if guess, ok := resolveBesideCertificate(ctx, c, request); ok {
				return readBesideLookup(ctx, c, request, guess, options, output)
			}
		}
	}
	resolved, err := resolveWithCache(ctx, c, request)
	if err != nil {
		return model.ReadResult{}, err
	}
	return readResolved(ctx, c, request, resolved, options, output)
}

// newPinnedLookup returns the lookup of the version file.
func newPinnedLookup(file model.File) lookup {
	if file.Path == "" || file.AddedEpoch == 0 {
		return lookup{target: target{digest: protocol.Digest{Hash: file.BLAKE3}}, isPinned: true}
	}
	return lookup{target: target{path: file.Path}, epoch: file.AddedEpoch, isPinned: true}
}

// StreamFile implements client.Client.ReadFile.
func StreamFile(ctx context.Context, c *session.Client, file model.File, options model.ReadOptions, output io.Writer) (model.ReadResult, error) {
	return streamPinned(ctx, c, newPinnedLookup(file), file, options, output)
}

func streamPinned(ctx context.Context, c *session.Client, request lookup, file model.File, options model.ReadOptions, output io.Writer) (model.ReadResult, error) {
	if mode := c.Freshness.StartRead(time.Now()); mode != renewal.Expired {
		if cached, err := findCachedFile(c, request); err == nil && cached.BLAKE3 == file.BLAKE3 {
			cached.IsUnconfirmed = mode == renewal.Marked
			return readResolved(ctx, c, request, resolution{file: cached}, options, output)
		}
	}
	return readBesideLookup(ctx, c, request, resolution{file: file}, options, output)
}

// readResolved downloads resolved, the result of request. If a mirror calls the bytes retired or the site cache refuses them, and no listed
// mirror delivers them, one further lookup decides: the read fails, follows the path to its new version, or goes on to all servers.
func readResolved(ctx context.Context, c *session.Client, request lookup, resolved resolution, options model.ReadOptions, output io.Writer) (model.ReadResult, error) {
	transfer, err := newDownloadRequest(resolved.file, options)
	if err != nil || transfer.Length == 0 {
		return model.ReadResult{File: resolved.file}, err
	}
	transfer.Mirrors, transfer.Relay, transfer.Locator, transfer.StopsAtRetirement = resolved.mirrors, resolved.relay, &c.Locator, true
	r := rangeRead{client: c, transfer: transfer, output: output, outageTimeout: options.OutageTimeout, shared: request.progress}
	for r.result.File = resolved.file; ; r.transfer.StopsAtRetirement = false {
		err := r.readRest(ctx)
		result := r.result
		if _, allFailed := errors.AsType[*download.Error](err); !allFailed {
			return result, err
		}
		if !r.transfer.StopsAtRetirement || (!errors.Is(err, download.ErrRetired) && !r.isRefused) {
			return result, wrapDownloadError(resolved.file, r.describeFailure(err))
		}
		current, err := resolveRemotely(ctx, c, lookup{target: request.target, epoch: request.epoch})
		switch {
		case errors.Is(err, model.ErrRetired), errors.Is(err, model.ErrUnconfirmed), errors.Is(err, model.ErrNotFound) && !request.isPinned:
			return result, err
		case err != nil:
		case current.file.RetiredEpoch != 0:
			return result, &model.RetiredError{File: current.file}
		case current.file.BLAKE3 == resolved.file.BLAKE3 || request.isPinned:
		case result.ByteCount > 0:
			return result, fmt.Errorf("%s: %w: the file was replaced during the read", request.target, model.ErrUnavailable)
		default:
			return readResolved(ctx, c, request, current, options, output) // Each repetition needs a further certified version.
		}
	}
}

func newSiteSpan(file model.File, transfer download.Request) sitecache.Span {
	if file.AddedEpoch == 0 {
		file.Path = ""
	}
	return sitecache.Span{Path: file.Path, AddedEpoch: file.AddedEpoch, ID: file.BLAKE3, Size: file.Size, Offset: transfer.Offset, Length: transfer.Length}
}

func newDownloadRequest(file model.File, options model.ReadOptions) (download.Request, error) {
	if file.RetiredEpoch != 0 {
		return download.Request{}, &model.RetiredError{File: file}
	}
	offset, length, err := options.Range.Clamp(file.Size)
	if err == nil && options.Prepare != nil {
		var skipCount int64
		skipCount, err = options.Prepare(file)
		if err == nil && (skipCount < 0 || skipCount > length) {
			err = fmt.Errorf("%w: skipCount=%d must be from 0 to length=%d", model.ErrInvalidArgument, skipCount, length)
		}
		offset, length = offset+skipCount, length-skipCount
	}
	return download.Request{Object: listing.GetObject(file), Offset: offset, Length: length}, err
}

// wrapDownloadError names the file. A mirror's unproven claim of retirement counts as unavailable.
func wrapDownloadError(file model.File, err error) error {
	if errors.Is(err, download.ErrRetired) {
		return fmt.Errorf("%q: %w: the manifest lists the file, but %w", file.Path, model.ErrUnavailable, err)
	}
	return fmt.Errorf("%q: %w", file.Path, err)
}
