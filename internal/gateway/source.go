package gateway

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/download"
)

// copyVerified writes a non-empty range of file to output: from disk while that
// verifies, and from other holders for the rest.
func (g *Gateway) copyVerified(ctx context.Context, file File, selected byteRange, output io.Writer) error {
	written, err := g.copyLocal(file.Object, selected, output)
	g.metrics.diskBytes.Add(float64(written))
	if !errors.Is(err, errNoLocalCopy) {
		return err
	}
	written, err = g.copyFromHolders(ctx, file, byteRange{selected.offset + written, selected.length - written}, output)
	g.metrics.holderBytes.Add(float64(written))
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
	request := download.Request{Object: file.Object, Offset: selected.offset, Length: selected.length, Mirrors: mirrors}
	result, err := g.config.Downloader.Read(ctx, request, output)
	return result.ByteCount, err
}

func (g *Gateway) findOtherMirrors(ctx context.Context, file File) ([]download.Mirror, error) {
	mirrors, err := g.config.Catalog.Mirrors(ctx, file)
	return slices.DeleteFunc(mirrors, func(mirror download.Mirror) bool { return mirror.ID == g.config.ServerID }), err
}
