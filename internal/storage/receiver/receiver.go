// Package receiver answers the uploads of publishers: it admits an offer, streams its objects to
// the storage from the publisher or from other holders, and signs the receipt. docs/design/uploads.md describes the exchange.
//
// Invariant: a receipt is signed only after each of its objects is checked, synced and pinned.
package receiver

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/lowpriority"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/relay"
)

const (
	// maxUploadCount bounds the authenticated uploads in progress, and apart from them the short ones. Others wait for uploadQueueTimeout.
	maxUploadCount     = 32
	uploadQueueTimeout = 10 * time.Second
	// A short upload starts a job, or has up to maxShortObjectCount objects, each within its share of maxShortBytes.
	maxShortObjectCount, maxShortBytes = 8, 1 << 20
	// uploadProgressTimeout is the time in which an upload must deliver uploadProgressBytes.
	uploadProgressTimeout = time.Minute
	uploadProgressBytes   = 64 << 10
	// uploadBufferSize lets one read from the connection deliver several small objects.
	uploadBufferSize = 64 << 10
)

// Ledger is the certified state. [*ledger.Ledger] implements it.
type Ledger interface {
	Current() *ledger.State
	LookupID(id content.ID) (ledger.ObjectRecord, bool, error)
}

// Storage keeps the uploaded objects. [*holdings.Service] implements it.
type Storage interface {
	CheckUploadSpace() error
	RefusesUploads() bool
	IsFull() bool
	Usage() objectstore.Usage
	FindPurged(objects []content.Object) (indexes []uint32, err error)
	CheckOwnCopy(object content.Object) (isIntact bool, err error)
	BeginUpload(offer protocol.UploadOffer) *holdings.Upload
}

// Config configures a [Receiver]. Inbound, Logger and Metrics may be nil, and so may Fetcher if no offer has sources.
type Config struct {
	ArchiveID signing.Hash
	// Key signs receipts.
	Key     signing.PrivateKey
	Policy  membership.Policy
	Ledger  Ledger
	Storage Storage
	// Inbound caps the rate of uploads.
	Inbound *inbound.Limiter
	Fetcher *relay.Fetcher
	// SlowJobTimeout is the time for which a job with certified objects, or an expired offer, may be slow. Zero selects 15 s.
	SlowJobTimeout time.Duration
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Receiver serves [protocol.UploadRoute]. It is safe for concurrent use.
type Receiver struct {
	// Offers has the objects that other holders may fetch from this server.
	Offers relay.OfferTable

	config                   Config
	jobs                     jobTable
	slots, shortSlots        *semaphore.Weighted
	runningUploads           uploadRegistry
	receipted                receiptedLists
	receipts, refusedUploads prometheus.Counter
}

// New returns a receiver. The caller calls [Receiver.Close] before it closes the storage.
func New(config Config) *Receiver {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	factory := promauto.With(config.Metrics)
	return &Receiver{
		config: config, slots: semaphore.NewWeighted(maxUploadCount), shortSlots: semaphore.NewWeighted(maxUploadCount),
		receipts:       factory.NewCounter(prometheus.CounterOpts{Name: "mirrormesh_storage_receipts_total", Help: "Storage receipts signed."}),
		refusedUploads: factory.NewCounter(prometheus.CounterOpts{Name: "mirrormesh_storage_refused_uploads_total", Help: "Uploads that were refused or failed."}),
	}
}

// Close ends the uploads that are fetched from other holders, and refuses further ones.
func (r *Receiver) Close() { r.jobs.close() }

var errDraining = newUploadError(http.StatusInsufficientStorage, protocol.DrainingMessage)

// uploadError is a refusal with its HTTP status.
type uploadError struct {
	status int
	error
}

func (e uploadError) Unwrap() error { return e.error }

func newUploadError(status int, format string, arguments ...any) error {
	return uploadError{status, publicerror.Errorf(format, arguments...)}
}

// ServeHTTP streams the request body.
func (r *Receiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPost {
		response.Header().Set("Allow", http.MethodPost)
		http.Error(response, "an upload requires POST", http.StatusMethodNotAllowed)
		return
	}
	if parameters := request.URL.Query(); parameters.Has(protocol.ProgressParameter) {
		response.Header().Set("Content-Type", "application/cbor")
		_, _ = response.Write(signing.Encode(r.runningUploads.getByteCount(parameters.Get(protocol.ProgressParameter)))) // The publisher asks again.
		return
	}
	controller := http.NewResponseController(response)
	result, err := r.receiveUpload(request.Context(), request.URL.Query(), &uploadBody{source: request.Body, controller: controller})
	_ = controller.SetWriteDeadline(time.Now().Add(uploadProgressTimeout)) // Not every server has deadlines.
	if err != nil {
		status, message := getUploadStatus(err), err.Error()
		if status == http.StatusServiceUnavailable {
			response.Header().Set("Retry-After", "1")
			message = publicerror.Describe(err, r.config.Logger)
		} else if errors.As(err, new(syscall.Errno)) { // The text of a full disk's error names a local path.
			message = publicerror.DescribeSystemError(err)
		}
		r.refusedUploads.Inc()
		http.Error(response, message, status)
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
	case errors.Is(err, holdings.ErrPartLost):
		return http.StatusConflict
	case errors.Is(err, content.ErrMismatch), errors.Is(err, io.ErrUnexpectedEOF):
		return http.StatusBadRequest
	default:
		return http.StatusServiceUnavailable
	}
}

func (r *Receiver) receiveUpload(ctx context.Context, parameters url.Values, source io.Reader) (protocol.UploadResult, error) {
	if parameters.Has(protocol.JobParameter) {
		id := parameters.Get(protocol.JobParameter)
		r.jobs.stopJobs(func(running *job) bool { return running.id == id && parameters.Has(protocol.CancelParameter) })
		return r.jobs.pollJob(ctx, id)
	}
	body := &countingReader{source: source}
	header, err := protocol.ReadUploadHeader(body)
	if err != nil {
		return protocol.UploadResult{}, uploadError{http.StatusBadRequest, err}
	}
	lowpriority.Yield()
	offer, err := r.admitUpload(header, addsNoCopy(header, parameters))
	if err != nil {
		return protocol.UploadResult{}, err
	}
	queueContext, cancel := context.WithTimeout(ctx, uploadQueueTimeout)
	defer cancel()
	slots := r.selectSlots(offer)
	if slots.Acquire(queueContext, 1) != nil {
		return protocol.UploadResult{}, newUploadError(http.StatusServiceUnavailable, "server is busy with %d uploads", maxUploadCount)
	}
	defer slots.Release(1)
	inbound.ReportAdmission(ctx)
	defer r.runningUploads.addBody(parameters.Get(protocol.UploadIDParameter), body)()

	if len(header.Included) == 0 && parameters.Has(protocol.CheckParameter) {
		return r.checkObjects(ctx, offer.Objects, parameters)
	}
	if !offer.AllowsPurged {
		purged, err := r.config.Storage.FindPurged(offer.Objects)
		if err != nil || len(purged) > 0 {
			return protocol.UploadResult{Purged: purged}, err
		}
	}
	// A repeated offer continues where the job of the earlier one stops.
	objectsHash := changeset.HashObjects(offer.Objects)
	r.jobs.stopJobs(func(running *job) bool { return running.objectsHash == objectsHash })
	if len(offer.Sources) > 0 {
		return protocol.UploadResult{ReceivedBytes: new(int64)}, r.startJob(parameters.Get(protocol.UploadIDParameter), objectsHash, offer)
	}
	isRenewal := parameters.Has(protocol.RenewParameter) && len(header.Included) == 0 && r.receipted.contains(objectsHash)
	return r.storeOffer(offer, addsNoCopy(header, parameters), func(upload *holdings.Upload) ([]uint32, error) {
		if isRenewal && upload.Renew() {
			return nil, nil
		}
		return receiveObjects(upload, offer.Objects, header, bufio.NewReaderSize(r.config.Inbound.LimitReader(ctx, body), uploadBufferSize))
	})
}

// selectSlots keeps a small save from waiting behind bulk uploads.
func (r *Receiver) selectSlots(offer protocol.UploadOffer) *semaphore.Weighted {
	isLarge := func(object content.Object) bool { return object.Size > maxShortBytes/int64(len(offer.Objects)) }
	if len(offer.Sources) > 0 || (len(offer.Objects) <= maxShortObjectCount && !slices.ContainsFunc(offer.Objects, isLarge)) {
		return r.shortSlots
	}
	return r.slots
}

// startJob stores the objects of offer from its sources, in the background.
func (r *Receiver) startJob(id string, objectsHash signing.Hash, offer protocol.UploadOffer) error {
	if id == "" || len(id) > protocol.MaxUploadIDLength {
		return newUploadError(http.StatusBadRequest, "an offer with sources needs the parameter %s, of 1 to %d bytes", protocol.UploadIDParameter, protocol.MaxUploadIDLength)
	}
	return r.jobs.startJob(id, objectsHash, func(ctx context.Context, progress *relay.Progress) (protocol.UploadResult, error) {
		return r.storeOffer(offer, false, func(upload *holdings.Upload) ([]uint32, error) {
			ctx, stop := requireRepairRate(ctx, &r.config, offer, progress)
			defer stop()
			return r.config.Fetcher.Fetch(ctx, upload, offer, progress)
		})
	})
}

// storeOffer pins the objects of offer, lets receive store them, and signs a receipt if it reports none missing.
func (r *Receiver) storeOffer(offer protocol.UploadOffer, addsNoCopy bool, receive func(*holdings.Upload) (missing []uint32, _ error)) (result protocol.UploadResult, err error) {
	upload := r.config.Storage.BeginUpload(offer)
	defer func() { upload.Close(result.Receipt != nil) }()
	if !addsNoCopy {
		defer r.Offers.AddOffer(offer.Objects)()
	}
	result.Missing, err = receive(upload)
	// Complete objects are kept after an error, so that a repeat resumes.
	err = errors.Join(err, upload.Commit())
	if !offer.AllowsPurged { // A purge may have been certified during the upload, and may be the cause of err.
		if purged, purgeErr := r.config.Storage.FindPurged(offer.Objects); purgeErr != nil || len(purged) > 0 {
			return protocol.UploadResult{Purged: purged}, purgeErr
		}
	}
	if errors.Is(err, objectstore.ErrFull) {
		upload.DiscardParts()
	}
	if err != nil || len(result.Missing) > 0 {
		result.Offsets = upload.FindOffsets(result.Missing)
		return result, err
	}
	if r.config.Storage.RefusesUploads() && !addsNoCopy { // A drain that began during the upload may have finished without these objects.
		return result, errDraining
	}
	receipt := offer.DescribeReceipt()
	r.receipted.add(receipt.ObjectsHash, offer.Objects)
	signature := signing.Sign(r.config.Key, r.config.ArchiveID, receipt).Signature
	r.receipts.Inc()
	return protocol.UploadResult{Receipt: &signature}, nil
}

// admitUpload checks everything that can be checked before the disk is touched.
func (r *Receiver) admitUpload(header protocol.UploadHeader, needsNoSpace bool) (protocol.UploadOffer, error) {
	state := r.config.Ledger.Current()
	if !state.Members.IsPublisher(header.Offer.Signer) {
		return protocol.UploadOffer{}, newUploadError(http.StatusForbidden, "key=%s is not a publisher at epoch=%d", header.Offer.Signer, state.Header.Epoch)
	}
	offer, err := header.Verify(r.config.ArchiveID)
	epoch, maxEpoch := state.Header.Epoch, r.config.Policy.MaxReceiptEpoch(state.Header.Epoch)
	switch {
	case errors.Is(err, signing.ErrInvalidSignature):
		err = uploadError{http.StatusForbidden, err}
	case err != nil:
		err = uploadError{http.StatusBadRequest, err}
	case offer.Server != r.config.Key.Public():
		err = newUploadError(http.StatusForbidden, "offer is for server=%s, and this is server=%s", offer.Server, r.config.Key.Public())
	case offer.LastValidEpoch <= epoch || offer.LastValidEpoch > maxEpoch:
		err = newUploadError(http.StatusConflict, "lastValidEpoch=%d must be from %d to %d", offer.LastValidEpoch, epoch+1, maxEpoch)
	case needsNoSpace && len(offer.Sources) == 0:
	case r.config.Storage.RefusesUploads():
		err = errDraining
	default:
		err = r.config.Storage.CheckUploadSpace()
	}
	return offer, err
}

// receiveObjects stores the included objects from body, and returns the indexes of the others
// that the store lacks.
func receiveObjects(upload *holdings.Upload, objects []content.Object, header protocol.UploadHeader, body io.Reader) (missing []uint32, err error) {
	for _, index := range header.Included {
		if err := upload.Receive(objects[index], header.Offsets[index], body); err != nil {
			return nil, err
		}
	}
	if byteCount, _ := body.Read(make([]byte, 1)); byteCount > 0 {
		return nil, newUploadError(http.StatusBadRequest, "upload continues after its %d included objects", len(header.Included))
	}
	return findMissing(objects, upload.AddStored)
}
