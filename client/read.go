package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
)

// ReadOptions selects what a read returns. The zero value selects the whole live file.
type ReadOptions struct {
	Range Range
	// Epoch, if not 0, selects the version that the path had in that epoch. The read fails with
	// a [*RetiredError] if that version has been retired since.
	Epoch uint64
	// Prepare, if set, is called with the resolved file before any byte is written, and again if
	// the path turns out to have changed. It returns the number of leading bytes of the range to
	// omit, which resumes an earlier read.
	Prepare func(File) (skipCount int64, err error)
}

// ReadResult describes a read. After an error, ByteCount is the length of the verified prefix
// that was written.
type ReadResult struct {
	File      File
	ByteCount int64
	// MirrorURL is the server that sent the first bytes.
	MirrorURL string
}

// Read writes the verified bytes of reference to output, in order and in bounded memory.
// reference is a path, "blake3:HEX" or "sha256:HEX". An error from output is returned unchanged.
//
// A read whose path is in the cache takes one round trip, to a holder. It reflects every
// change whose command has returned, unless File.IsUnconfirmed is set in the result.
//
// Each byte is verified by BLAKE3 before it is written. A read of a whole file by "sha256:HEX" also
// computes that hash, and returns [ErrVerification] after the last byte if it differs.
func (c *Client) Read(ctx context.Context, reference string, options ReadOptions, output io.Writer) (ReadResult, error) {
	target, err := parseReference(reference)
	if err != nil {
		return ReadResult{}, err
	}
	if !target.digest.IsSHA256 {
		return c.readTarget(ctx, target, options, output)
	}
	hash := sha256.New()
	result, err := c.readTarget(ctx, target, options, io.MultiWriter(output, hash))
	if actual := Hash(hash.Sum(nil)); err == nil && result.ByteCount == result.File.Size && actual != target.digest.Hash {
		err = fmt.Errorf("%s: %w: the manifest names %q, whose SHA-256 is %s", target, ErrVerification, result.File.Path, actual)
	}
	return result, err
}

func (c *Client) readTarget(ctx context.Context, target target, options ReadOptions, output io.Writer) (ReadResult, error) {
	c.scheduleRefresh()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := lookup{target: target, epoch: options.Epoch, isRead: true}
	if c.freshness.startRead(time.Now()) == renewal.Expired && c.holders.Load() != nil {
		if cached, err := c.findCachedFile(request); err == nil {
			return c.readBesideLookup(ctx, request, cached, options, output)
		}
	}
	if options.Epoch == 0 && options.Range == (Range{}) {
		request.relayLifetime = ctx
	}
	resolved, err := c.resolveWithCache(ctx, request)
	if err != nil {
		return ReadResult{}, err
	}
	return c.readResolved(ctx, request, resolved, options, output)
}

// ReadFile is [Client.Read] for a file that c has returned. It reads that version, whatever the path names
// now, unless it has been retired. It waits for no lookup before it asks a holder. options.Epoch is ignored.
func (c *Client) ReadFile(ctx context.Context, file File, options ReadOptions, output io.Writer) (ReadResult, error) {
	request := lookup{target: target{path: file.Path}, epoch: file.AddedEpoch, isPinned: true}
	if file.Path == "" || file.AddedEpoch == 0 {
		request = lookup{target: target{digest: protocol.Digest{Hash: file.BLAKE3}}, isPinned: true}
	}
	if mode := c.freshness.startRead(time.Now()); mode != renewal.Expired {
		if cached, err := c.findCachedFile(request); err == nil && cached.BLAKE3 == file.BLAKE3 {
			cached.IsUnconfirmed = mode == renewal.Marked
			return c.readResolved(ctx, request, resolution{file: cached}, options, output)
		}
	}
	return c.readBesideLookup(ctx, request, file, options, output)
}

// readResolved downloads resolved, the result of request. If a mirror calls the bytes retired and no listed one delivers
// them, one further lookup decides: the read fails, follows the path to its new version, or goes on to all servers.
func (c *Client) readResolved(ctx context.Context, request lookup, resolved resolution, options ReadOptions, output io.Writer) (ReadResult, error) {
	result := ReadResult{File: resolved.file}
	transfer, err := newDownloadRequest(resolved.file, options)
	if err != nil || transfer.Length == 0 {
		return result, err
	}
	transfer.Mirrors, transfer.Relay, transfer.Locator, transfer.StopsAtRetirement = resolved.mirrors, resolved.relay, &c.locator, true
	if len(transfer.Mirrors) == 0 {
		c.scheduleRefresh()
		transfer.Mirrors = c.findCachedMirrors(resolved.file.BLAKE3)
	}
	if len(transfer.Mirrors) == 0 {
		transfer.Mirrors = c.locator.FindCandidates(ctx, transfer.Object) // Once, not for each segment.
	}
	for {
		part, err := c.downloader.Read(ctx, transfer, output)
		result.ByteCount, result.MirrorURL = result.ByteCount+part.ByteCount, cmp.Or(result.MirrorURL, part.Mirror.URL)
		if _, allFailed := errors.AsType[*download.Error](err); !allFailed {
			return result, err
		}
		if !transfer.StopsAtRetirement || !errors.Is(err, download.ErrRetired) {
			return result, wrapDownloadError(resolved.file, err)
		}
		current, err := c.resolveRemotely(ctx, lookup{target: request.target, epoch: request.epoch})
		switch {
		case errors.Is(err, ErrRetired), errors.Is(err, ErrUnconfirmed), errors.Is(err, ErrNotFound) && !request.isPinned:
			return result, err
		case err != nil:
		case current.file.RetiredEpoch != 0:
			return result, &RetiredError{current.file}
		case current.file.BLAKE3 == resolved.file.BLAKE3 || request.isPinned:
		case result.ByteCount > 0:
			return result, fmt.Errorf("%s: %w: the file was replaced during the read", request.target, ErrUnavailable)
		default:
			return c.readResolved(ctx, request, current, options, output) // Each repetition needs a further certified version.
		}
		transfer.Offset, transfer.Length, transfer.StopsAtRetirement = transfer.Offset+part.ByteCount, transfer.Length-part.ByteCount, false
	}
}

func newDownloadRequest(file File, options ReadOptions) (download.Request, error) {
	if file.RetiredEpoch != 0 {
		return download.Request{}, &RetiredError{file}
	}
	offset, length, err := options.Range.Clamp(file.Size)
	if err == nil && options.Prepare != nil {
		var skipCount int64
		skipCount, err = options.Prepare(file)
		if err == nil && (skipCount < 0 || skipCount > length) {
			err = fmt.Errorf("%w: skipCount=%d must be from 0 to length=%d", ErrInvalidArgument, skipCount, length)
		}
		offset, length = offset+skipCount, length-skipCount
	}
	return download.Request{Object: file.object(), Offset: offset, Length: length}, err
}

// wrapDownloadError names the file. A mirror's unproven claim of retirement counts as unavailable.
func wrapDownloadError(file File, err error) error {
	if errors.Is(err, download.ErrRetired) {
		return fmt.Errorf("%q: %w: the manifest lists the file, but %w", file.Path, ErrUnavailable, err)
	}
	return fmt.Errorf("%q: %w", file.Path, err)
}
