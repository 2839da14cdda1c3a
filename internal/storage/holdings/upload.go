package holdings

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// maxUploadCount bounds the authenticated uploads in progress. Others wait for uploadQueueTimeout.
	maxUploadCount     = 32
	uploadQueueTimeout = 10 * time.Second
	// uploadProgressTimeout is the time in which an upload must deliver uploadProgressBytes.
	uploadProgressTimeout = time.Minute
	uploadProgressBytes   = 64 << 10
	// maxPinCount bounds the unexpired pins.
	maxPinCount = 100_000
	// uploadBufferSize lets one read from the connection deliver several small objects.
	uploadBufferSize = 64 << 10
)

var errDraining = newUploadError(http.StatusInsufficientStorage, protocol.DrainingMessage)

// uploadError is a refusal with its HTTP status.
type uploadError struct {
	status int
	error
}

func newUploadError(status int, format string, arguments ...any) error {
	return uploadError{status, fmt.Errorf(format, arguments...)}
}

// ServeHTTP serves [protocol.UploadRoute]. It streams the request body.
func (s *Service) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPost {
		response.Header().Set("Allow", http.MethodPost)
		http.Error(response, "an upload requires POST", http.StatusMethodNotAllowed)
		return
	}
	if parameters := request.URL.Query(); parameters.Has(protocol.ProgressParameter) {
		response.Header().Set("Content-Type", "application/cbor")
		_, _ = response.Write(signing.Encode(s.runningUploads.getByteCount(parameters.Get(protocol.ProgressParameter)))) // The publisher asks again.
		return
	}
	controller := http.NewResponseController(response)
	result, err := s.receiveUpload(request.Context(), request.URL.Query(), &uploadBody{source: request.Body, controller: controller})
	_ = controller.SetWriteDeadline(time.Now().Add(uploadProgressTimeout)) // Not every server has deadlines.
	if err != nil {
		status := getUploadStatus(err)
		if status == http.StatusServiceUnavailable {
			response.Header().Set("Retry-After", "1")
			s.logFailure("receive upload", err)
		}
		s.metrics.refusedUploads.Inc()
		http.Error(response, err.Error(), status)
		return
	}
	response.Header().Set("Content-Type", "application/cbor")
	_, _ = response.Write(signing.Encode(result)) // A publisher that gets no answer repeats the upload.
}

func getUploadStatus(err error) int {
	if refusal, ok := errors.AsType[uploadError](err); ok {
		return refusal.status
	}
	switch {
	case errors.Is(err, objectstore.ErrFull):
		return http.StatusInsufficientStorage
	case errors.Is(err, content.ErrMismatch), errors.Is(err, io.ErrUnexpectedEOF):
		return http.StatusBadRequest
	default:
		return http.StatusServiceUnavailable
	}
}

// uploadBody fails an upload that makes too little progress. It counts only the time spent
// waiting for the publisher, so a slow disk on this side does not end the upload.
type uploadBody struct {
	source     io.Reader
	controller *http.ResponseController
	// byteCount and waitDuration are totals since the last uploadProgressBytes arrived.
	byteCount    int
	waitDuration time.Duration
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	start := time.Now()
	_ = b.controller.SetReadDeadline(start.Add(uploadProgressTimeout - b.waitDuration)) // Not every server has deadlines.
	byteCount, err := b.source.Read(buffer)
	b.byteCount, b.waitDuration = b.byteCount+byteCount, b.waitDuration+time.Since(start)
	if b.byteCount >= uploadProgressBytes {
		b.byteCount, b.waitDuration = 0, 0
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = newUploadError(http.StatusBadRequest, "read upload: %w", err)
	}
	return byteCount, err
}

func (s *Service) receiveUpload(ctx context.Context, parameters url.Values, source io.Reader) (protocol.UploadResult, error) {
	body := &countingReader{source: source}
	header, err := protocol.ReadUploadHeader(body)
	if err != nil {
		return protocol.UploadResult{}, uploadError{http.StatusBadRequest, err}
	}
	offer, err := s.admitUpload(header, addsNoCopy(header, parameters))
	if err != nil {
		return protocol.UploadResult{}, err
	}
	queueContext, cancel := context.WithTimeout(ctx, uploadQueueTimeout)
	defer cancel()
	if acquireSlot(queueContext, s.uploadSlots) != nil {
		return protocol.UploadResult{}, fmt.Errorf("server is busy with %d uploads", maxUploadCount)
	}
	defer func() { <-s.uploadSlots }()
	inbound.ReportAdmission(ctx)
	defer s.runningUploads.addBody(parameters.Get(protocol.UploadIDParameter), body)()

	if len(header.Included) == 0 && parameters.Has(protocol.CheckParameter) {
		return s.checkObjects(ctx, offer.Objects)
	}
	if !offer.AllowsPurged {
		purged, err := s.collector.findPurged(offer.Objects)
		if err != nil || len(purged) > 0 {
			return protocol.UploadResult{Purged: purged}, err
		}
	}
	return s.storeOffer(offer, header, parameters, bufio.NewReaderSize(s.config.Inbound.LimitReader(ctx, body), uploadBufferSize))
}

// storeOffer pins the objects of offer, stores those in body, and signs a receipt if none is missing.
func (s *Service) storeOffer(offer protocol.UploadOffer, header protocol.UploadHeader, parameters url.Values, body io.Reader) (result protocol.UploadResult, err error) {
	pin := s.pins.pinOffer(offer)
	defer pin.Close()
	writer := s.newWriter(pin)
	receipt := offer.DescribeReceipt()
	isRenewal := parameters.Has(protocol.RenewParameter) && len(header.Included) == 0 && s.isRenewable(receipt.ObjectsHash, offer.Objects)
	if isRenewal {
		for _, object := range offer.Objects {
			s.recordUpload(object.ID)
		}
	} else {
		result.Missing, err = receiveObjects(writer, offer.Objects, header, body)
	}
	// Complete objects are kept after an error, so that a repeat resumes.
	err = errors.Join(err, writer.commit())
	if !offer.AllowsPurged { // A purge may have been certified during the upload, and may be the cause of err.
		if purged, purgeErr := s.collector.findPurged(offer.Objects); purgeErr != nil || len(purged) > 0 {
			return protocol.UploadResult{Purged: purged}, purgeErr
		}
	}
	if errors.Is(err, objectstore.ErrFull) {
		s.suspended.abortAll()
	}
	if err != nil || len(result.Missing) > 0 {
		if parameters.Has(protocol.ResumeParameter) {
			result.Offsets = s.suspended.findOffsets(offer.Objects, result.Missing)
		}
		return result, err
	}
	if s.refusesUploads() && !addsNoCopy(header, parameters) { // A drain that began during the upload may have finished without these objects.
		return result, errDraining
	}
	s.receipted.add(receipt.ObjectsHash, offer.Objects)
	signature := signing.Sign(s.config.Key, s.config.ArchiveID, receipt).Signature
	s.metrics.receipts.Inc()
	return protocol.UploadResult{Receipt: &signature}, nil
}

// admitUpload checks everything that can be checked before the disk is touched.
func (s *Service) admitUpload(header protocol.UploadHeader, needsNoSpace bool) (protocol.UploadOffer, error) {
	state := s.config.Ledger.Current()
	if !state.Members.IsPublisher(header.Offer.Signer) {
		return protocol.UploadOffer{}, newUploadError(http.StatusForbidden, "key=%s is not a publisher at epoch=%d", header.Offer.Signer, state.Header.Epoch)
	}
	offer, err := header.Verify(s.config.ArchiveID)
	epoch, maxEpoch := state.Header.Epoch, s.config.Policy.MaxReceiptEpoch(state.Header.Epoch)
	switch {
	case errors.Is(err, signing.ErrInvalidSignature):
		err = uploadError{http.StatusForbidden, err}
	case err != nil:
		err = uploadError{http.StatusBadRequest, err}
	case offer.Server != s.config.Key.Public():
		err = newUploadError(http.StatusForbidden, "offer is for server=%s, and this is server=%s", offer.Server, s.config.Key.Public())
	case offer.LastValidEpoch <= epoch || offer.LastValidEpoch > maxEpoch:
		err = newUploadError(http.StatusConflict, "lastValidEpoch=%d must be from %d to %d", offer.LastValidEpoch, epoch+1, maxEpoch)
	case needsNoSpace:
	case s.refusesUploads():
		err = errDraining
	case s.GetRepairBytes() == 0:
		err = fmt.Errorf("%w: availableBytes=0", objectstore.ErrFull)
	case s.store.PinCount() >= maxPinCount:
		err = fmt.Errorf("server has %d unexpired receipts, the limit; publish in larger batches", maxPinCount)
	}
	return offer, err
}

// receiveObjects stores the included objects from body, and returns the indexes of the others
// that the store lacks.
func receiveObjects(writer *writer, objects []content.Object, header protocol.UploadHeader, body io.Reader) (missing []uint32, err error) {
	isSeen := make(map[content.Object]bool, len(objects))
	for _, index := range header.Included {
		object := objects[index]
		if err := receiveObject(writer, object, header.Offsets[index], isSeen[object], body); err != nil {
			return nil, err
		}
		isSeen[object] = true
	}
	if byteCount, _ := body.Read(make([]byte, 1)); byteCount > 0 {
		return nil, newUploadError(http.StatusBadRequest, "upload continues after its %d included objects", len(header.Included))
	}
	for index, object := range objects {
		if isSeen[object] {
			continue
		}
		isSeen[object] = true
		if isStored, err := writer.addStored(object); err != nil {
			return nil, err
		} else if !isStored {
			missing = append(missing, uint32(index))
		}
	}
	return missing, nil
}

// receiveObject skips the bytes of an object that is stored already: it needs no space or sync.
func receiveObject(writer *writer, object content.Object, offset int64, isStored bool, body io.Reader) (err error) {
	if !isStored {
		isStored, err = writer.addStored(object)
		if err != nil {
			return err
		}
	}
	switch {
	case isStored:
		_, err = io.CopyN(io.Discard, body, object.Size-offset)
		return convertEOF(object, err)
	case object.Size >= minResumableSize || offset > 0:
		return writer.addResumable(object, offset, body)
	default:
		return writer.add(object, body)
	}
}

// convertEOF reports the end of the body inside object as unexpected.
func convertEOF(object content.Object, err error) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("read object %s: %w", object.ID, io.ErrUnexpectedEOF)
	}
	return err
}
