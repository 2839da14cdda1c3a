package read

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
)

var _ model.ContentAt = (*fileContent)(nil)

// fetchedBytes are from the mirrors or the site cache.
type fetchedBytes interface {
	io.WriterTo
	Release()
}

// fileContent is one request of StreamFiles, and the argument of its Receive.
type fileContent struct {
	reader   *fileReader
	request  model.FileRequest
	transfer download.Request
	cost     int64
	// err fails the file before any byte.
	err error
	// fetched is set for a file of up to a piece, before arrived is closed. That is nil unless the file waits for its turn.
	fetched fetchedBytes
	arrived chan struct{}
}

// addSources returns the transfer with its mirrors.
func (f *fileContent) addSources() download.Request {
	c, transfer := f.reader.client, f.transfer
	transfer.Queue, transfer.Locator, transfer.StopsAtRetirement = f.reader.queue, &c.Locator, true
	transfer.ListMirrors = func() []download.Mirror {
		c.ScheduleRefresh()
		return c.FindCachedMirrors(f.transfer.Object.ID)
	}
	return transfer
}

func (f *fileContent) takeResult(fetched fetchedBytes) {
	if f.fetched = fetched; f.arrived != nil {
		close(f.arrived)
	} else {
		f.reader.fetched <- f
	}
}

// receive calls the request's Receive, unless the call has failed.
func (f *fileContent) receive() error {
	r := f.reader
	if f.arrived != nil {
		session.WaitForTask(r.ctx, f.arrived)
	}
	if f.err == nil && r.ctx.Err() == nil {
		_, f.err = CheckNotRetired(r.ctx, r.client, f.request.File, session.MaxCertificateWait)
	}
	if err := r.ctx.Err(); err != nil {
		return err
	}
	if f.fetched != nil {
		defer f.fetched.Release()
	}
	return f.request.Receive(f)
}

// isWithdrawal reports whether err, from a pinned lookup of file, forbids its bytes. A version of a skipped
// epoch counts, since no later retirement of its content names that version.
func isWithdrawal(err error, file model.File) bool {
	retired, isRetired := errors.AsType[*model.RetiredError](err)
	return (isRetired && retired.File.BLAKE3 == file.BLAKE3) || errors.Is(err, model.ErrSkippedEpoch)
}

// CheckNotRetired returns an error if the newest epoch is known to have retired or lost file. As in [StreamFile], the caller has
// named the bytes, so a lookup that fails or exceeds maxWait does not stop the read. isAnswered is false after such a lookup, or without a necessary one.
func CheckNotRetired(ctx context.Context, c *session.Client, file model.File, maxWait time.Duration) (isAnswered bool, _ error) {
	request := newPinnedLookup(file)
	current, err := findCachedFile(c, request)
	if isAnswered = c.Freshness.StartRead(time.Now()) != renewal.Expired && err == nil; !isAnswered && maxWait > 0 {
		ctx, cancel := context.WithTimeout(ctx, maxWait)
		defer cancel()
		resolved, lookupErr := resolveWithCache(ctx, c, request)
		if isWithdrawal(lookupErr, file) {
			return true, lookupErr
		}
		if isAnswered = lookupErr == nil || (ctx.Err() == nil && !errors.Is(lookupErr, model.ErrUnavailable)); lookupErr == nil {
			current, err = resolved.file, nil
		}
	}
	if err == nil && current.BLAKE3 == file.BLAKE3 && current.RetiredEpoch != 0 {
		return isAnswered, &model.RetiredError{File: current}
	}
	return isAnswered, nil
}

// WriteTo implements [io.WriterTo].
func (f *fileContent) WriteTo(output io.Writer) (byteCount int64, err error) {
	switch {
	case f.err != nil || f.transfer.Length == 0:
		return 0, f.err
	case f.fetched != nil:
		byteCount, err = f.fetched.WriteTo(output)
	default:
		if byteCount, _, err = f.reader.client.Site.Read(f.reader.ctx, newSiteSpan(f.request.File, f.transfer), output); err != nil || byteCount == f.transfer.Length {
			break
		}
		waitForHolderMap(f.reader)
		rest := f.addSources()
		rest.Offset, rest.Length = rest.Offset+byteCount, rest.Length-byteCount
		var result download.Result
		result, err = f.reader.client.Downloader.Read(f.reader.ctx, rest, output)
		byteCount += result.ByteCount
	}
	return f.finishRead(byteCount, err, output)
}

// WriteToAt implements [model.ContentAt].
func (f *fileContent) WriteToAt(output io.WriterAt) (prefixBytes int64, err error) {
	if f.err != nil || f.transfer.Length <= download.PieceSize || f.reader.client.Site.IsUsable() {
		return f.WriteTo(io.NewOffsetWriter(output, f.transfer.Offset))
	}
	waitForHolderMap(f.reader)
	prefixBytes, err = f.reader.queue.ReadAt(f.addSources(), output)
	return f.finishRead(prefixBytes, err, io.NewOffsetWriter(output, f.transfer.Offset+prefixBytes))
}

// finishRead takes the result of the first attempt. An ordinary read of the rest checks a mirror's
// claim that the file is retired, and with a site cache waits for the end of an outage.
func (f *fileContent) finishRead(byteCount int64, err error, rest io.Writer) (int64, error) {
	r := f.reader
	if byteCount > 0 {
		r.progress.recordDelivery()
	}
	if _, allFailed := errors.AsType[*download.Error](err); !allFailed {
		return byteCount, err
	}
	if !errors.Is(err, download.ErrRetired) && (r.progress == nil || !download.MayBeOutage(err)) {
		return byteCount, wrapDownloadError(f.request.File, err)
	}
	request := newPinnedLookup(f.request.File)
	request.progress = r.progress
	options := model.ReadOptions{Range: model.Range{Offset: f.transfer.Offset + byteCount, Length: f.transfer.Length - byteCount}, OutageTimeout: r.outageTimeout}
	result, err := streamPinned(r.ctx, r.client, request, f.request.File, options, rest)
	return byteCount + result.ByteCount, err
}
