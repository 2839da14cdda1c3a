package gateway

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// noFirstByteError is a failure in which no source had the start of the range.
type noFirstByteError struct{ error }

func (e noFirstByteError) Unwrap() error { return e.error }

// copyVerified writes a non-empty range of file to output: from disk while that
// verifies, and from other holders for the rest.
func (g *Gateway) copyVerified(ctx context.Context, file File, selected byteRange, output io.Writer) error {
	written, err := g.copyLocal(file.Object, selected, output)
	g.metrics.diskBytes.Add(float64(written))
	if !errors.Is(err, errNoLocalCopy) {
		return err
	}
	fetched, err := g.copyFromHolders(ctx, file, byteRange{selected.offset + written, selected.length - written}, output)
	g.metrics.holderBytes.Add(float64(fetched))
	if written+fetched == 0 && errors.Is(err, download.ErrUnavailable) {
		return noFirstByteError{err}
	}
	return err
}

func (g *Gateway) copyFromHolders(ctx context.Context, file File, selected byteRange, output io.Writer) (written int64, err error) {
	bufferBytes := min(selected.length+2*content.GroupSize, download.SegmentSize)
	if err := g.streamBytes.acquire(bufferBytes); err != nil {
		return 0, err
	}
	defer g.streamBytes.release(bufferBytes)
	if reader, ok := g.config.Catalog.(HolderReader); ok {
		return reader.ReadRange(ctx, file, selected.offset, selected.length, output)
	}
	mirrors, err := g.findOtherMirrors(ctx, file)
	if err != nil {
		return 0, err
	}
	request := download.Request{
		Object: file.Object, Offset: selected.offset, Length: selected.length,
		Mirrors: mirrors, Locator: g.config.Locator, StopsAtRetirement: true,
	}
	result, err := g.config.Downloader.Read(ctx, request, output)
	written = result.ByteCount
	if errors.Is(err, download.ErrRetired) && !g.isRetired(ctx, file) {
		request.Offset, request.Length, request.StopsAtRetirement = request.Offset+written, request.Length-written, false
		result, err = g.config.Downloader.Read(ctx, request, output)
		written += result.ByteCount
	}
	return written, err
}

// isRetired checks a holder's claim against the newest manifest that can be found.
func (g *Gateway) isRetired(ctx context.Context, file File) bool {
	_, _ = g.config.Catalog.RefreshEpoch(ctx) // After a failure, the local epoch decides.
	_, err := g.config.Catalog.Resolve(ctx, Reference{Kind: ByBLAKE3, Hash: file.Object.ID})
	return errors.Is(err, ErrRetired)
}

func (g *Gateway) findOtherMirrors(ctx context.Context, file File) ([]download.Mirror, error) {
	mirrors, err := g.config.Catalog.Mirrors(ctx, file)
	return slices.DeleteFunc(mirrors, func(mirror download.Mirror) bool { return mirror.ID == g.config.ServerID }), err
}
