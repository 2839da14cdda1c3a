package verified

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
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

var errInboundBusy = publicerror.Errorf("%w: this server lacks the file, and is at its cap for receiving", workqueue.ErrBusy)

// mayFetch also counts fetchingBytes, because a read-ahead starts all its fetches before the first has joined the lane.
func (r *Reader) mayFetch(fetchingBytes int64) bool {
	return max(r.config.Inbound.PredictWait(), r.config.Inbound.ComputeDuration(fetchingBytes)) <= pacing.MaxWait
}

// AdmitRead refuses a new read of object from offset if that would wait too long for the cap on receiving.
// Its bound is far above that of mayFetch, which the read-ahead of one download reaches.
func (r *Reader) AdmitRead(object content.Object, offset int64) error {
	if r.config.Inbound.PredictWait() <= workqueue.DefaultMaxWait || object.Size == 0 || r.cache.Contains(object, offset) || r.HasLocalCopy(object) {
		return nil
	}
	return errInboundBusy
}

// copyFromHolders writes a non-empty range of file, verified, and returns the length that it wrote.
func (r *Reader) copyFromHolders(ctx context.Context, file lookup.File, selected content.Span, output io.Writer) (int64, error) {
	counted := &countingWriter{Writer: output, counter: r.holderBytes}
	err := r.requestFromHolders(ctx, file, func(request download.Request) error {
		request.Offset = selected.Offset + counted.byteCount
		request.Length = selected.Length - counted.byteCount
		_, err := r.config.Inbound.Download(ctx, r.config.Downloader.Read, request, counted)
		return err
	})
	return counted.byteCount, err
}

// NewPieceFetch returns the function that fills the cache with the pieces of file. Its requests have no
// SpreadWidth, so they cannot loop between servers.
func (r *Reader) NewPieceFetch(file lookup.File) cache.FetchFunc {
	return func(ctx context.Context, piece content.Span, output io.Writer) (err error) {
		if r.replica == nil {
			_, err = r.copyFromHolders(ctx, file, content.Span{Offset: piece.Offset, Length: piece.Length}, output)
			return err
		}
		if err := r.config.Inbound.Wait(ctx, piece.Length); err != nil {
			return err
		}
		counted := &countingWriter{Writer: output, counter: r.holderBytes}
		return r.requestFromHolders(ctx, file, func(request download.Request) error {
			if counted.byteCount == 0 { // A second request would repeat the proof.
				request.Offset, request.Length = piece.Offset, piece.Length
				err = r.config.Downloader.ReadWithProof(ctx, request, counted)
			}
			return err
		})
	}
}

// requestFromHolders calls read with the other holders of file, and once more if one of them has
// falsely called it retired.
func (r *Reader) requestFromHolders(ctx context.Context, file lookup.File, read func(download.Request) error) error {
	mirrors, err := r.config.Catalog.Mirrors(ctx, file)
	if err != nil {
		return err
	}
	mirrors = slices.DeleteFunc(mirrors, func(mirror download.Mirror) bool { return mirror.ID == r.config.ServerID })
	request := download.Request{Object: file.Object, Mirrors: mirrors, Locator: r.config.Locator, StopsAtRetirement: true}
	err = read(request)
	if errors.Is(err, download.ErrRetired) && !r.isRetired(ctx, file) {
		request.StopsAtRetirement = false
		err = read(request)
	}
	return err
}

// isRetired checks a holder's claim against the newest manifest that can be found.
func (r *Reader) isRetired(ctx context.Context, file lookup.File) bool {
	_, _ = r.config.Catalog.RefreshEpoch(ctx) // After a failure, the local epoch decides.
	_, err := r.config.Catalog.Resolve(ctx, lookup.Reference{Kind: lookup.ByBLAKE3, Hash: file.Object.ID})
	return errors.Is(err, lookup.ErrRetired)
}
