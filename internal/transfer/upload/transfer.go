package upload

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxInlineSize is the largest total size that is sent before the holder has reported what it lacks.
	maxInlineSize = 1 << 20
	// A transfer without progress for stallTimeout is backed by one to the next-ranked holder,
	// and is cancelled after failureTimeout. Both grow by the time that a slow disk needs to
	// check and sync the transfer's objects.
	stallTimeout           = 500 * time.Millisecond
	failureTimeout         = 20 * time.Second
	slowDiskBytesPerSecond = 20 << 20
	slowDiskObjectDuration = 5 * time.Millisecond
	// progressQuantum is the byte count that counts as progress, so that a trickle does not.
	progressQuantum = 32 << 10
	maxErrorBytes   = 300
)

// fatalError is a failure that another holder cannot remedy, such as that of reading the publisher's own file.
type fatalError struct{ error }

func (e *fatalError) Unwrap() error { return e.error }

// errOutdatedOffer means that the last valid epoch or an offset of a request is no longer valid.
var errOutdatedOffer = errors.New("outdated offer")

var errDraining = errors.New(protocol.DrainingMessage)

var errNoSpace = errors.New("no space")

// transfer sends some items of a batch to one holder.
type transfer struct {
	batch       *collector
	server      placement.ServerIndex
	mirror      download.Mirror
	itemIndexes []uint32
	// sources is that field of the offer. A transfer without any is a push: the publisher sends the bytes.
	sources [][]uint32
	// hasRelayedItem is set for a job, and for a push from which jobs may fetch.
	hasRelayedItem bool
	// predictedDuration is that of the round trips of every hop, and of all the holder's transfers on its link, if that is certified.
	predictedDuration time.Duration
	// renewalEpoch, if not 0, is the last valid epoch of a new receipt for items that the holder has signed for.
	renewalEpoch uint64
	// mode, if not empty, is the query parameter of an offer that sends no bytes.
	mode string
	// id names the last request.
	id string
	// isRetry is set for the repetition of an interrupted transfer.
	isRetry bool
	// isStalled belongs to the collector's goroutine.
	isStalled bool
	queuedAt  time.Time
	// readByteCount is the part of sentByteCount that the holder has reported as read.
	sentByteCount, readByteCount atomic.Int64
	hasResponse, isSilent        atomic.Bool
	// aliveTime is that of the holder's last answer, or nil.
	aliveTime atomic.Pointer[time.Time]
	// isQueued is set while the transfer waits for admission to the link, or for the pushes. waitedDuration sums such waits and its pauses.
	isQueued       atomic.Bool
	waitedDuration atomic.Int64
}

func (t *transfer) measureItems() (byteCount int64) {
	for _, index := range t.itemIndexes {
		byteCount += t.batch.Items[index].Object.Size
	}
	return byteCount
}

func (t *transfer) estimateDiskTime() time.Duration {
	seconds := float64(t.measureItems()) / slowDiskBytesPerSecond
	return time.Duration(len(t.itemIndexes))*slowDiskObjectDuration + time.Duration(seconds*float64(time.Second))
}

func (t *transfer) newOffer(lastValidEpoch uint64) protocol.UploadOffer {
	offer := protocol.UploadOffer{Server: t.mirror.ID, LastValidEpoch: lastValidEpoch, AllowsPurged: t.batch.AllowsPurged, Sources: t.sources}
	offer.Condition = t.batch.Items[t.itemIndexes[0]].Condition
	for _, index := range t.itemIndexes {
		offer.Objects = append(offer.Objects, t.batch.Items[index].Object)
	}
	return offer
}

// run returns the holder's verified receipt. It calls reportStall at most once, before it returns.
func (t *transfer) run(ctx context.Context, reportStall func()) (changeset.AttachedReceipt, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel(nil)
	reportStall = sync.OnceFunc(reportStall)
	tasks.Go(func() { t.watchProgress(ctx, t.estimateDiskTime(), reportStall, cancel) })
	if t.batch.PrepareRead != nil {
		tasks.Go(func() { t.batch.PrepareRead(ctx, t.mirror) })
	}

	receipt, err := t.sendOffer(ctx, t.newOffer(cmp.Or(t.renewalEpoch, t.batch.LastValidEpoch)), reportStall)
	if errors.Is(err, errOutdatedOffer) && t.batch.RefreshLastValidEpoch != nil {
		return t.sendOffer(ctx, t.newOffer(t.batch.RefreshLastValidEpoch(ctx)), reportStall)
	}
	return receipt, err
}

// pushItems sends the offer in header, and the bytes that the holder lacks.
func (t *transfer) pushItems(ctx context.Context, header protocol.UploadHeader) (protocol.UploadResult, error) {
	if t.renewalEpoch == 0 && !t.batch.IsStored && t.measureItems() <= maxInlineSize {
		for position := range t.itemIndexes {
			header.Included = append(header.Included, uint32(position))
		}
	}
	result, err := t.post(ctx, header)
	if err != nil || result.Receipt != nil || len(result.Purged) > 0 {
		return result, err
	}
	header.Included, header.Offsets = result.Missing, result.Offsets
	if _, err := header.Verify(t.batch.ArchiveID); err != nil {
		return result, err
	}
	return t.post(ctx, header)
}

// relayItems sends the offer in header, and waits until the holder has fetched the bytes.
func (t *transfer) relayItems(ctx context.Context, header protocol.UploadHeader, reportStall func()) (protocol.UploadResult, error) {
	result, err := t.post(ctx, header)
	if err == nil && result.ReceivedBytes != nil {
		result, err = t.awaitJob(ctx, t.id, reportStall)
		if isAborted := ctx.Err() != nil && !errors.Is(context.Cause(ctx), errBatchSaved); err != nil && (isAborted || errors.Is(err, errStarved)) {
			t.cancelJob(ctx, t.id)
		}
	}
	if (err == nil && result.Receipt == nil && len(result.Purged) == 0) || errors.Is(err, ErrRejected) {
		return result, errStarved
	}
	return result, err
}

// sendOffer returns the holder's checked receipt for offer.
func (t *transfer) sendOffer(ctx context.Context, offer protocol.UploadOffer, reportStall func()) (_ changeset.AttachedReceipt, err error) {
	header := protocol.UploadHeader{Offer: signing.Sign(t.batch.Key, t.batch.ArchiveID, offer)}
	var result protocol.UploadResult
	if t.sources == nil {
		result, err = t.pushItems(ctx, header)
	} else {
		result, err = t.relayItems(ctx, header, reportStall)
	}
	switch {
	case err != nil:
		return changeset.AttachedReceipt{}, err
	case result.Receipt == nil && len(result.Purged) > 0:
		return changeset.AttachedReceipt{}, t.checkPurgeClaim(ctx, result.Purged[0])
	case result.Receipt == nil:
		return changeset.AttachedReceipt{}, errors.New("no receipt after every missing object was sent")
	}
	receipt, err := t.verifyReceipt(offer, *result.Receipt)
	if err != nil {
		return receipt, err
	}
	return receipt, t.spotCheck(ctx, offer.Objects)
}

// checkPurgeClaim returns the error for a holder that reports the object at position purged.
func (t *transfer) checkPurgeClaim(ctx context.Context, position uint32) error {
	if t.batch.AllowsPurged {
		return errors.New("the holder reports a purged object, although the offer allows it")
	}
	if uint64(position) < uint64(len(t.itemIndexes)) && t.batch.CheckPurged != nil {
		if err := t.batch.CheckPurged(ctx, t.batch.Items[t.itemIndexes[position]]); err != nil {
			return &fatalError{err}
		}
	}
	return errors.New("the holder reports a purged object, which the manifest does not confirm")
}

// post sends one request, as soon as the link has room for it.
func (t *transfer) post(ctx context.Context, header protocol.UploadHeader) (result protocol.UploadResult, err error) {
	size := int64(len(protocol.EncodeUploadHeader(header)))
	for _, position := range header.Included {
		size += t.batch.Items[t.itemIndexes[position]].Object.Size - header.Offsets[position]
	}
	t.isQueued.Store(true)
	queueTime := time.Now()
	flow, err := t.batch.Link.beginFlow(ctx, size)
	t.waitedDuration.Add(int64(time.Since(queueTime)))
	t.isQueued.Store(false)
	if err != nil {
		return protocol.UploadResult{}, err
	}
	defer func() { flow.Finish(err == nil) }()
	id := cryptorand.Text()
	t.id = id
	var poller sync.WaitGroup
	defer poller.Wait()
	requestContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if t.batch.FetchProgress != nil && (size > progressQuantum || t.hasRelayedItem) {
		poller.Go(func() { t.pollHolder(requestContext, flow, id, cancel) })
	}
	if result, err = t.sendRequest(requestContext, header, flow, id); err != nil && errors.Is(context.Cause(requestContext), errSlowFeeder) {
		err = errSlowFeeder
	}
	return result, err
}

func (t *transfer) sendRequest(ctx context.Context, header protocol.UploadHeader, flow *Flow, id string) (protocol.UploadResult, error) {
	body := t.newBodyReader(ctx, header, flow)
	address := t.mirror.URL + protocol.UploadRoute + "?" + protocol.UploadIDParameter + "=" + id
	if t.renewalEpoch != 0 {
		address += "&" + protocol.RenewParameter
	}
	if t.mode != "" {
		address += "&" + t.mode
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, body)
	if err != nil {
		return protocol.UploadResult{}, err
	}
	request.ContentLength = flow.size
	request.GetBody = func() (io.ReadCloser, error) {
		return t.newBodyReader(ctx, header, flow), nil
	}
	return t.exchange(request)
}

func (t *transfer) exchange(request *http.Request) (protocol.UploadResult, error) {
	// An upload is idempotent, so net/http may repeat it when a reused connection was closed.
	request.Header["Idempotency-Key"] = nil
	response, err := t.batch.HTTPClient.Do(request)
	if err != nil {
		return protocol.UploadResult{}, err
	}
	defer func() { _ = response.Body.Close() }()
	t.hasResponse.Store(true)
	t.aliveTime.Store(new(time.Now()))
	data, err := io.ReadAll(io.LimitReader(response.Body, protocol.MaxUploadResultSize))
	if err != nil {
		return protocol.UploadResult{}, err
	}
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status=%d: %s", response.StatusCode, bytes.TrimSpace(data[:min(len(data), maxErrorBytes)]))
		switch response.StatusCode {
		case http.StatusBadRequest:
			err = fmt.Errorf("%w: %w", ErrRejected, err)
		case http.StatusConflict:
			err = fmt.Errorf("%w: %w", errOutdatedOffer, err)
		case http.StatusBadGateway, http.StatusServiceUnavailable:
			err = fmt.Errorf("%w: %w", errNotReady, err)
		case http.StatusInsufficientStorage:
			if bytes.Contains(data, []byte(protocol.DrainingMessage)) {
				err = fmt.Errorf("status=%d: %w", response.StatusCode, errDraining)
			} else {
				err = fmt.Errorf("%w: %w", errNoSpace, err)
			}
		}
		return protocol.UploadResult{}, err
	}
	return signing.Decode[protocol.UploadResult](data)
}

func (t *transfer) verifyReceipt(offer protocol.UploadOffer, signature signing.Signature) (changeset.AttachedReceipt, error) {
	signed := signing.Assemble(t.mirror.ID, offer.DescribeReceipt(), signature)
	if _, err := signed.Verify(t.batch.ArchiveID); err != nil {
		return changeset.AttachedReceipt{}, err
	}
	return changeset.AttachReceipt(signed, t.itemIndexes)
}

// spotCheck reads one random group of objects back from the holder.
func (t *transfer) spotCheck(ctx context.Context, objects []content.Object) error {
	for _, position := range rand.Perm(len(objects)) {
		if object := objects[position]; object.Size > 0 {
			if err := t.batch.ReadSpan(ctx, t.mirror, object, content.AlignSpan(object.Size, rand.Int64N(object.Size), 1)); err != nil {
				return fmt.Errorf("confirmed its copy, but failed the spot check: %w", err)
			}
			break
		}
	}
	return nil
}
