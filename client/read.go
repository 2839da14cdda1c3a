package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// maxResolutionCount bounds how often one read follows a path that keeps changing.
const maxResolutionCount = 4

// falseClaimLifetime is how long a mirror's claims that a path has changed are ignored after a false one.
const falseClaimLifetime = 30 * time.Second

// ReadOptions selects what a read returns. The zero value selects the whole live file.
type ReadOptions struct {
	Range Range
	// Epoch, if not 0, selects the version that the path had in that epoch. The read fails with
	// a [*RetiredError] if that version has been retired or replaced since.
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
// A read whose path is in the cache takes one round trip, to a holder, which confirms that the
// path still names these bytes.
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
	resolved, err := c.resolveForRead(ctx, target, options)
	if err != nil {
		return ReadResult{}, err
	}
	for resolutionCount := 1; ; resolutionCount++ {
		confirmPath := target.path != "" && resolved.file.SupersededEpoch == 0 && resolutionCount < maxResolutionCount
		result, err := c.readResolved(ctx, resolved, options, confirmPath, output)
		claim, isStale := errors.AsType[*download.StaleError](err)
		switch {
		case resolved.isCached && (isStale && claim.IsUnconfirmed || err == nil && result.ByteCount == 0):
			// No holder has confirmed the cached resolution.
			resolved, err = c.resolveRemotely(ctx, target, options.Epoch, true, nil)
		case isStale:
			resolved, err = c.checkStaleClaim(ctx, target, options.Epoch, resolved, claim)
			if err == nil && resolved.isCached && resolutionCount == maxResolutionCount-1 {
				resolved, err = c.resolveRemotely(ctx, target, options.Epoch, true, nil) // No holder confirms the last attempt.
			}
		case errors.Is(err, ErrRetired) && target.path != "" && options.Epoch == 0:
			// The bytes are retired, but the path may have been replaced and still be live.
			resolved, err = c.resolveRemotely(ctx, target, 0, true, nil)
			if err == nil && (result.ByteCount > 0 || !confirmPath) {
				err = fmt.Errorf("%s: %w: the file was replaced during the read", target, ErrUnavailable)
			}
		case errors.Is(err, ErrUnavailable) && confirmPath && result.ByteCount == 0 && c.checkpoint().Header.Epoch > resolved.epoch:
			// No holder of this version may be left to say that the path has changed.
			current, resolveErr := c.resolveRemotely(ctx, target, options.Epoch, true, nil)
			if resolveErr == nil && current.file.BLAKE3 == resolved.file.BLAKE3 {
				return result, err
			}
			resolved, err = current, resolveErr
		default:
			return result, err
		}
		if err != nil {
			return result, err
		}
	}
}

// ReadFile is [Client.Read] for a file that c has returned. It reads that version, and does not
// ask whether the path still names it. options.Epoch is ignored.
func (c *Client) ReadFile(ctx context.Context, file File, options ReadOptions, output io.Writer) (ReadResult, error) {
	result, err := c.readResolved(ctx, resolution{file: file, isCached: !c.isConfirmationFailing()}, options, false, output)
	if claim, ok := errors.AsType[*download.StaleError](err); !ok || !claim.IsUnconfirmed || result.ByteCount > 0 {
		return result, err
	}
	// The holder cannot rule out a retirement. After any other failure of this lookup, its bytes are still valid.
	current, err := c.resolveRemotely(ctx, target{digest: protocol.Digest{Hash: file.BLAKE3}}, 0, false, nil)
	if errors.Is(err, ErrRetired) || errors.Is(err, ErrUnconfirmed) {
		return result, err
	}
	return c.readResolved(ctx, resolution{file: file, mirrors: current.mirrors}, options, false, output)
}

// checkStaleClaim resolves target again after a mirror said that it has changed. If the claim is
// false, the result omits that mirror, and its next claims are ignored for a while.
func (c *Client) checkStaleClaim(ctx context.Context, target target, epoch uint64, previous resolution, claim *download.StaleError) (resolution, error) {
	next := previous
	if claimedAt, ok := c.falseClaims.Load(claim.Mirror.ID); !ok || time.Since(claimedAt.(time.Time)) > falseClaimLifetime {
		result, err := c.lookUpClaimedChange(ctx, target, epoch, claim.Epoch)
		if err != nil {
			return resolution{}, fmt.Errorf("resolve %s: %w", target, err)
		}
		next, err = c.interpretLookup(target, epoch, result)
		if err != nil || next.file != previous.file {
			return next, err
		}
		for id, claimedAt := range c.falseClaims.Range { // The IDs are from hints, so a mirror can have any number.
			if time.Since(claimedAt.(time.Time)) > falseClaimLifetime {
				c.falseClaims.Delete(id)
			}
		}
		c.falseClaims.Store(claim.Mirror.ID, time.Now())
	}
	if len(next.mirrors) == 0 {
		next.mirrors = c.findCachedMirrors(next.file.BLAKE3)
	}
	next.mirrors = slices.DeleteFunc(next.mirrors, func(mirror download.Mirror) bool { return mirror.ID == claim.Mirror.ID })
	return next, nil
}

// lookUpClaimedChange looks up the path of target as of epoch, in claimedEpoch or later if that exists.
func (c *Client) lookUpClaimedChange(ctx context.Context, target target, epoch, claimedEpoch uint64) (*view, error) {
	query := newLookupQuery(target, epoch)
	hasEpoch := func(result *view) bool { return result.header.Epoch >= claimedEpoch }
	if epoch == 0 {
		return c.pollOperators(ctx, query, func(result *view) bool { return hasEpoch(result) && result.isConfirmed && isReadable(target, result) })
	}
	if _, err := c.pollOperators(ctx, protocol.Query{}, hasEpoch); err != nil {
		return nil, err
	}
	return c.askQuery(ctx, query)
}

// readResolved downloads a resolved file. If that fails, it asks servers of several operators
// whether the file is retired. It continues if a mirror has claimed that falsely.
func (c *Client) readResolved(ctx context.Context, resolved resolution, options ReadOptions, confirmPath bool, output io.Writer) (ReadResult, error) {
	result := ReadResult{File: resolved.file}
	request, err := newDownloadRequest(resolved.file, options)
	if err != nil || request.Length == 0 {
		return result, err
	}
	if confirmPath && !download.IsLongPath(resolved.file.Path) {
		request.Path, request.Epoch = resolved.file.Path, resolved.epoch
	}
	request.Mirrors, request.Locator, request.StopsAtRetirement = resolved.mirrors, &c.locator, true
	request.Relay, request.RequiresConfirmation = resolved.relay, resolved.isCached
	if len(request.Mirrors) == 0 {
		c.scheduleRefresh()
		request.Mirrors = c.findCachedMirrors(resolved.file.BLAKE3)
	}
	if len(request.Mirrors) == 0 {
		request.Mirrors = c.locator.FindCandidates(ctx, request.Object) // Once, not for each segment.
	}
	part, err := c.downloader.Read(ctx, request, output)
	result.ByteCount, result.MirrorURL = part.ByteCount, part.Mirror.URL
	if _, allFailed := errors.AsType[*download.Error](err); !allFailed {
		return result, err
	}
	isCalledRetired := errors.Is(err, download.ErrRetired)
	// In an outage, a poll for each failed read would dial every server.
	if isCalledRetired || (RetryAfter(err) == 0 && !c.servers.areAllDown()) {
		if pollError := c.checkRetirement(ctx, resolved.file); pollError != nil {
			return result, pollError
		}
	}
	if isCalledRetired {
		request.Offset, request.Length = request.Offset+part.ByteCount, request.Length-part.ByteCount
		request.StopsAtRetirement = false
		if part.ByteCount > 0 {
			request.Path, request.RequiresConfirmation = "", false
		}
		part, err = c.downloader.Read(ctx, request, output)
		result.ByteCount, result.MirrorURL = result.ByteCount+part.ByteCount, cmp.Or(result.MirrorURL, part.Mirror.URL)
	}
	if _, allFailed := errors.AsType[*download.Error](err); allFailed {
		err = wrapDownloadError(resolved.file, err)
	}
	return result, err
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

// checkRetirement asks servers of several operators for the bytes of file. It returns the error of that
// lookup if it shows them as retired, and otherwise nil.
func (c *Client) checkRetirement(ctx context.Context, file File) (retiredErr error) {
	target := target{digest: protocol.Digest{Hash: file.BLAKE3}}
	result, err := c.pollOperators(ctx, newLookupQuery(target, 0), func(*view) bool { return false })
	if err == nil && result.firstEntry().IsRetired() {
		_, retiredErr = c.interpretLookup(target, 0, result)
	}
	return retiredErr
}
