package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxInlineSize is the largest object that is sent before the holder has reported it missing.
	maxInlineSize = 256 << 10
	// A transfer without progress for stallTimeout is backed by one to the next-ranked holder,
	// and is cancelled after failureTimeout. Both grow by the time that a slow disk needs to
	// check and sync the transfer's objects.
	stallTimeout           = 500 * time.Millisecond
	failureTimeout         = 20 * time.Second
	slowDiskBytesPerSecond = 20 << 20
	slowDiskObjectDuration = 5 * time.Millisecond
	// firstReceiptFactor multiplies the stall timeout until some holder has signed a receipt.
	firstReceiptFactor = 8
	// progressQuantum is the byte count that counts as progress, so that a trickle does not.
	progressQuantum = 32 << 10
	maxErrorBytes   = 300
)

// sourceError is a failure to read the publisher's own file. Another holder cannot help.
type sourceError struct{ error }

func (e *sourceError) Unwrap() error { return e.error }

// transfer sends some items of a batch to one holder.
type transfer struct {
	batch       *collector
	mirror      download.Mirror
	itemIndexes []uint32
	// isStalled belongs to the collector's goroutine.
	isStalled     bool
	sentByteCount atomic.Int64
}

// run returns the holder's verified receipt. It calls reportStall at most once, before it returns.
func (t *transfer) run(ctx context.Context, reportStall func()) (changeset.AttachedReceipt, error) {
	offer := protocol.UploadOffer{Server: t.mirror.ID, LastValidEpoch: t.batch.LastValidEpoch}
	var included []uint32
	var diskTime time.Duration
	for position, index := range t.itemIndexes {
		object := t.batch.Items[index].Object
		offer.Objects = append(offer.Objects, object)
		diskTime += slowDiskObjectDuration + time.Duration(float64(object.Size)/slowDiskBytesPerSecond*float64(time.Second))
		if object.Size <= maxInlineSize {
			included = append(included, uint32(position))
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var watchdog sync.WaitGroup
	defer watchdog.Wait()
	defer cancel(nil)
	watchdog.Go(func() { t.watchProgress(ctx, diskTime, sync.OnceFunc(reportStall), cancel) })

	header := protocol.UploadHeader{Offer: signing.Sign(t.batch.Key, t.batch.ArchiveID, offer), Included: included}
	result, err := t.post(ctx, header)
	if err == nil && result.Receipt == nil {
		header.Included = result.Missing
		_, err = header.Verify(t.batch.ArchiveID)
		if err == nil {
			result, err = t.post(ctx, header)
		}
	}
	if err != nil {
		return changeset.AttachedReceipt{}, err
	}
	return t.checkReceipt(ctx, offer, result.Receipt)
}

func (t *transfer) watchProgress(ctx context.Context, diskTime time.Duration, reportStall func(), cancel context.CancelCauseFunc) {
	ticker := time.NewTicker(stallTimeout / 4)
	defer ticker.Stop()
	progressTime, progressByteCount := time.Now(), int64(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		switch idleTime := time.Since(progressTime); {
		case t.sentByteCount.Load() >= progressByteCount+progressQuantum:
			progressTime, progressByteCount = time.Now(), t.sentByteCount.Load()
		case idleTime > failureTimeout+2*diskTime:
			cancel(fmt.Errorf("no progress for %v", idleTime.Round(time.Second)))
		case idleTime > t.batch.computeStallTimeout(stallTimeout+diskTime):
			reportStall()
		}
	}
}

// computeStallTimeout stretches timeout by the pace of the other holders. When all of them are
// slow, further copies would only add to the load.
func (c *collector) computeStallTimeout(timeout time.Duration) time.Duration {
	if slowest := time.Duration(c.slowestReceiptDuration.Load()); slowest > 0 {
		return max(timeout, 2*slowest)
	}
	return firstReceiptFactor * timeout
}

func (t *transfer) post(ctx context.Context, header protocol.UploadHeader) (protocol.UploadResult, error) {
	body := &bodyReader{transfer: t, header: protocol.EncodeUploadHeader(header), positions: header.Included}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.mirror.URL+protocol.UploadRoute, body)
	if err != nil {
		return protocol.UploadResult{}, err
	}
	request.ContentLength = int64(len(body.header))
	for _, position := range header.Included {
		request.ContentLength += t.batch.Items[t.itemIndexes[position]].Object.Size
	}
	// An upload is idempotent, so net/http may repeat it when a reused connection was closed.
	request.Header["Idempotency-Key"] = nil
	request.GetBody = func() (io.ReadCloser, error) {
		return &bodyReader{transfer: t, header: protocol.EncodeUploadHeader(header), positions: header.Included}, nil
	}
	response, err := t.batch.HTTPClient.Do(request)
	if err != nil {
		return protocol.UploadResult{}, err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(io.LimitReader(response.Body, protocol.MaxUploadResultSize))
	if err != nil {
		return protocol.UploadResult{}, err
	}
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status=%d: %s", response.StatusCode, bytes.TrimSpace(data[:min(len(data), maxErrorBytes)]))
		if response.StatusCode == http.StatusBadRequest {
			err = fmt.Errorf("%w: %w", ErrRejected, err)
		}
		return protocol.UploadResult{}, err
	}
	return signing.Decode[protocol.UploadResult](data)
}

// checkReceipt verifies the signature, then reads one random group back from the signer.
func (t *transfer) checkReceipt(ctx context.Context, offer protocol.UploadOffer, signature *signing.Signature) (changeset.AttachedReceipt, error) {
	if signature == nil {
		return changeset.AttachedReceipt{}, errors.New("no receipt after every missing object was sent")
	}
	receipt := changeset.Receipt{LastValidEpoch: offer.LastValidEpoch, ObjectsHash: changeset.HashObjects(offer.Objects)}
	signed := signing.Assemble(t.mirror.ID, receipt, *signature)
	if _, err := signed.Verify(t.batch.ArchiveID); err != nil {
		return changeset.AttachedReceipt{}, err
	}
	for _, position := range rand.Perm(len(offer.Objects)) {
		if object := offer.Objects[position]; object.Size > 0 {
			if err := t.batch.ReadSpan(ctx, t.mirror, object, content.AlignSpan(object.Size, rand.Int64N(object.Size), 1)); err != nil {
				return changeset.AttachedReceipt{}, fmt.Errorf("signed a receipt, but failed the spot check: %w", err)
			}
			break
		}
	}
	return changeset.AttachReceipt(signed, t.itemIndexes)
}
