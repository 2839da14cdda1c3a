package gateway

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// countingWriter counts the bytes that its Writer accepts.
type countingWriter struct {
	io.Writer
	counter   prometheus.Counter
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.Writer.Write(data)
	w.byteCount += int64(count)
	w.counter.Add(float64(count))
	return count, err
}

// copyFromHolders writes a non-empty range of file, verified, and returns the length that it wrote.
func (g *Gateway) copyFromHolders(ctx context.Context, file File, selected byteRange, output io.Writer) (int64, error) {
	counted := &countingWriter{Writer: output, counter: g.metrics.holderBytes}
	if reader, ok := g.config.Catalog.(HolderReader); ok {
		return reader.ReadRange(ctx, file, selected.offset, selected.length, counted)
	}
	err := g.requestFromHolders(ctx, file, func(request download.Request) error {
		request.Offset = selected.offset + counted.byteCount
		request.Length = selected.length - counted.byteCount
		_, err := g.config.Inbound.Download(ctx, g.config.Downloader.Read, request, counted)
		return err
	})
	return counted.byteCount, err
}

// newPieceFetch returns the function that fills the cache with the pieces of file. Its requests have no
// SpreadWidth, so they cannot loop between servers.
func (g *Gateway) newPieceFetch(file File) cache.FetchFunc {
	return func(ctx context.Context, piece content.Span, output io.Writer) (err error) {
		if g.replica == nil {
			_, err = g.copyFromHolders(ctx, file, byteRange{piece.Offset, piece.Length}, output)
			return err
		}
		if err := g.config.Inbound.Wait(ctx, piece.Length); err != nil {
			return err
		}
		counted := &countingWriter{Writer: output, counter: g.metrics.holderBytes}
		return g.requestFromHolders(ctx, file, func(request download.Request) error {
			if counted.byteCount == 0 { // A second request would repeat the proof.
				request.Offset, request.Length = piece.Offset, piece.Length
				err = g.config.Downloader.ReadWithProof(ctx, request, counted)
			}
			return err
		})
	}
}

// requestFromHolders calls read with the other holders of file, and once more if one of them has
// falsely called it retired.
func (g *Gateway) requestFromHolders(ctx context.Context, file File, read func(download.Request) error) error {
	mirrors, err := g.config.Catalog.Mirrors(ctx, file)
	if err != nil {
		return err
	}
	mirrors = slices.DeleteFunc(mirrors, func(mirror download.Mirror) bool { return mirror.ID == g.config.ServerID })
	request := download.Request{Object: file.Object, Mirrors: mirrors, Locator: g.config.Locator, StopsAtRetirement: true}
	err = read(request)
	if errors.Is(err, download.ErrRetired) && !g.isRetired(ctx, file) {
		request.StopsAtRetirement = false
		err = read(request)
	}
	return err
}

// isRetired checks a holder's claim against the newest manifest that can be found.
func (g *Gateway) isRetired(ctx context.Context, file File) bool {
	_, _ = g.config.Catalog.RefreshEpoch(ctx) // After a failure, the local epoch decides.
	_, err := g.config.Catalog.Resolve(ctx, Reference{Kind: ByBLAKE3, Hash: file.Object.ID})
	return errors.Is(err, ErrRetired)
}
