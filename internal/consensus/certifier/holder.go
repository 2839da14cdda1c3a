package certifier

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// demandSlotCount is the number of slots without a read after which renewals end.
	demandSlotCount = 10
	// maxReadDelay bounds a read's wait for a renewal and for its epoch.
	maxReadDelay = time.Second
	// maxSparseReadDelay bounds the fetch for one sparse read. It outlasts one silent voter.
	maxSparseReadDelay = 1500 * time.Millisecond
	// Reads of the server's own answers are sparse up to sparseBurstCount at once, and then sparseReadCount
	// in an audit interval. Its auditors make about 2 such reads, which look like any other, and more while its claim changes.
	sparseBurstCount, sparseReadCount = 8, 20
)

// heldProof is a proof with its period of validity on this server.
type heldProof struct {
	// Proof is the one to pass on to clients if it has an expiry, which this server's clock may have rejected.
	*Proof
	// epoch is the earliest that is fresh until validUntil.
	epoch                  uint64
	receivedAt, validUntil time.Time
}

// isValidAt also compares wall clocks, since the monotonic one stops on a suspended machine.
func (h *heldProof) isValidAt(now time.Time) bool {
	return now.Before(h.validUntil) && now.Round(0).Before(h.validUntil.Round(0))
}

// demand is set by each read, and cleared in each slot. started wakes the idle renewal loop.
type demand struct {
	isSet   atomic.Bool
	started chan struct{}
}

func (d *demand) record() {
	if !d.isSet.Load() && !d.isSet.Swap(true) {
		wakeup.Signal(d.started)
	}
}

// Holder keeps a valid certificate while the server has readers.
type Holder struct {
	config  Config
	tasks   *taskGroup
	fetcher *fetcher
	// renewals has the flight that installs the certificate of a slot.
	renewals    flightCache[slotKey, struct{}]
	demand      demand
	sparseReads *rate.Limiter

	// mutex serializes the writers of held, which is in the order of validUntil.
	mutex sync.Mutex
	held  atomic.Pointer[[]*heldProof]

	renewalCounts *prometheus.CounterVec
	markedCount   prometheus.Counter
}

func newHolder(config Config, tasks *taskGroup, fetcher *fetcher) *Holder {
	metrics := promauto.With(config.Metrics)
	h := &Holder{
		config: config, tasks: tasks, fetcher: fetcher, demand: demand{started: make(chan struct{}, 1)},
		sparseReads: rate.NewLimiter(rate.Every(config.AuditInterval/sparseReadCount), sparseBurstCount),
		renewalCounts: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "mirrormesh_freshness_renewals_total", Help: "Renewals of the freshness certificate, by outcome: expiry, nonce, instant or failed.",
		}, []string{"outcome"}),
		markedCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "mirrormesh_freshness_unavailable_total", Help: "Lookups for which this server had no freshness certificate.",
		}),
	}
	for _, outcome := range []string{"expiry", "nonce", "instant", "failed"} {
		h.renewalCounts.WithLabelValues(outcome) // Each series starts at 0.
	}
	h.held.Store(new([]*heldProof))
	return h
}

// FindProof returns a certificate with an expiry for a client, or nil. The ledger has its epoch unless the import is slow.
//
// It costs no peer call. It waits only while a renewal is in progress that has not followed a failure.
func (h *Holder) FindProof(ctx context.Context) *Proof {
	startedAt := time.Now()
	if held := h.finishLookup(ctx, h.replaceEndingProof(h.demandProof(ctx)), startedAt); held != nil && held.ExpiryUnixMilli != 0 {
		return held.Proof
	}
	return nil
}

// replaceEndingProof returns the newest proof if held ends within a slot, and a slow ledger lacks the epoch of the later ones.
// A client then looks for another server while its own certificate lasts.
func (h *Holder) replaceEndingProof(held *heldProof) *heldProof {
	if held == nil || time.Until(held.validUntil) >= slotDuration {
		return held
	}
	all := *h.held.Load()
	if _, _, isSlow := h.config.FindUnstoredHeader(); isSlow && len(all) > 0 && all[len(all)-1].Header.NextVoterSetHash == held.Header.NextVoterSetHash {
		return all[len(all)-1]
	}
	return held
}

// FindFreshEpoch returns the earliest epoch from which the server's own answer to a request that has already arrived is fresh.
// It is like [Holder.FindProof], except that a sparse read starts no renewals, and so makes no command wait. It may take one fetch.
func (h *Holder) FindFreshEpoch(ctx context.Context) (epoch uint64, ok bool) {
	startedAt := time.Now()
	var held *heldProof
	if h.demand.isSet.Load() || h.fetcher.isFailing() || !h.sparseReads.Allow() {
		held = h.demandProof(ctx)
	} else if held = h.selectProof(startedAt); held == nil && h.config.CheckHalted() == nil {
		held, startedAt = h.fetchInstantProof(ctx), time.Now()
	}
	if h.finishLookup(ctx, held, startedAt) == nil {
		return 0, false
	}
	return held.epoch, true
}

// fetchNonceProof returns a certificate that includes nonce. With isInstant it may also be an instant one, or have an expiry.
func fetchNonceProof(ctx context.Context, upstream *source, nonce signing.Hash, isInstant bool) (*Proof, error) {
	if isInstant {
		// After ErrClock the voters are renewing for other servers, so commands wait anyway.
		if proof, err := upstream.instants.proveNonce(ctx, nonce); !errors.Is(err, freshness.ErrClock) {
			return proof, err
		}
	}
	return upstream.nonces.proveNonce(ctx, nonce)
}

// fetchInstantProof returns a proof that is valid for the caller, or nil.
func (h *Holder) fetchInstantProof(ctx context.Context) *heldProof {
	ctx, cancel := context.WithTimeout(ctx, maxSparseReadDelay)
	defer cancel()
	proof, err := fetchNonceProof(ctx, h.fetcher.source, freshness.NewNonce(), true)
	switch {
	case err != nil:
		return nil
	case proof.ExpiryUnixMilli != 0:
		h.addExpiringProof(proof)
		return h.selectProof(time.Now())
	default:
		h.renewalCounts.WithLabelValues("instant").Inc()
		return &heldProof{Proof: proof, epoch: proof.Header.Epoch, receivedAt: time.Now()}
	}
}

// demandProof keeps the renewals running, and returns a valid proof or nil.
func (h *Holder) demandProof(ctx context.Context) *heldProof {
	h.demand.record()
	if held := h.selectProof(time.Now()); held != nil || h.fetcher.isFailing() {
		return held
	}
	ctx, cancel := context.WithTimeout(ctx, maxReadDelay)
	defer cancel()
	_, _ = h.joinRenewal().waitForResult(ctx) // After a failure there is no proof.
	return h.selectProof(time.Now())
}

// finishLookup returns held, which may be nil, once the ledger has its epochs or the time for that has passed.
func (h *Holder) finishLookup(ctx context.Context, held *heldProof, startedAt time.Time) *heldProof {
	if held == nil {
		h.markedCount.Inc()
	} else if lastEpoch := max(held.epoch, held.Header.Epoch); lastEpoch > h.config.Ledger.Current().Header.Epoch {
		h.waitForImport(ctx, lastEpoch, maxReadDelay-max(time.Since(startedAt), time.Since(held.receivedAt)))
	}
	return held
}

func (h *Holder) waitForImport(ctx context.Context, epoch uint64, timeout time.Duration) {
	if _, behindSince, ok := h.config.FindUnstoredHeader(); ok { // After that long, the ledger is storing a large epoch.
		timeout = min(timeout, maxReadDelay-time.Since(behindSince))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = h.config.Ledger.WaitForEpoch(ctx, epoch) // Whoever gets the proof compares the epochs.
}

// ProveNonce returns a certificate that includes nonce, or nil. It waits for the voters unless renewals fail.
// With isInstant it makes no command wait, and may return an instant certificate or one with an expiry.
func (h *Holder) ProveNonce(ctx context.Context, nonce signing.Hash, isInstant bool) *Proof {
	startedAt := time.Now()
	held := h.selectProof(startedAt)
	if isInstant && held != nil && held.ExpiryUnixMilli != 0 {
		return h.finishLookup(ctx, held, startedAt).Proof
	}
	if h.config.CheckHalted() == nil && (!h.fetcher.isFailing() || held != nil) {
		if proof, err := fetchNonceProof(ctx, h.fetcher.source, nonce, isInstant); err == nil {
			h.waitForImport(ctx, proof.Header.Epoch, maxReadDelay)
			return proof
		}
	}
	h.demand.record() // Renewals detect the end of a failure.
	h.markedCount.Inc()
	return nil
}

// selectProof returns the newest valid proof whose epoch the ledger has, or else the oldest valid one.
func (h *Holder) selectProof(now time.Time) (selected *heldProof) {
	header := &h.config.Ledger.Current().Header
	if h.config.CheckHalted() != nil {
		return nil
	}
	for _, held := range *h.held.Load() {
		if held.isValidAt(now) && held.Header.NextVoterSetHash == header.NextVoterSetHash && (selected == nil || held.epoch <= header.Epoch) {
			selected = held
		}
	}
	return selected
}

// renewOnDemand starts a renewal at the start of each slot. It does not wait for the previous one.
func (h *Holder) renewOnDemand(ctx context.Context) {
	for idleSlotCount := demandSlotCount; ctx.Err() == nil; idleSlotCount++ {
		if h.demand.isSet.Swap(false) {
			idleSlotCount = 0
		} else if idleSlotCount >= demandSlotCount {
			select {
			case <-h.demand.started:
			case <-ctx.Done():
			}
			continue
		}
		h.joinRenewal()
		now, _ := h.config.ReadClock()
		_ = wakeup.Sleep(ctx, computeSlotDelay(now, computeSlotExpiry(now.Add(slotDuration))))
	}
}

func (h *Holder) joinRenewal() *flight[struct{}] {
	return h.renewals.joinFlight(h.tasks, h.fetcher.source.getSlotKey(), func(ctx context.Context) (struct{}, error) {
		h.renewalCounts.WithLabelValues(h.renewProof(ctx)).Inc()
		return struct{}{}, nil
	})
}

// renewProof returns the label of its outcome. It uses a nonce if the voters sign no expiry, or the local clock rejects theirs.
func (h *Holder) renewProof(ctx context.Context) (outcome string) {
	var expiring *Proof
	if !h.config.hasSoleSigner() {
		var err error
		if expiring, err = h.fetcher.source.joinSlot().waitForResult(ctx); expiring == nil {
			return "failed"
		} else if err == nil && h.addExpiringProof(expiring) {
			return "expiry"
		}
	}
	startedAt := time.Now()
	ownProof, err := h.fetcher.source.nonces.proveNonce(ctx, freshness.NewNonce())
	if err != nil {
		return "failed"
	}
	h.addProof(&heldProof{Proof: cmp.Or(expiring, ownProof), epoch: ownProof.Header.Epoch, validUntil: startedAt.Add(freshness.NonceLifetime)})
	return "nonce"
}

// addExpiringProof reports whether the local clock accepts proof.
func (h *Holder) addExpiringProof(proof *Proof) bool {
	checkedAt := time.Now()
	_, now := h.config.ReadClock()
	remaining, err := proof.CheckExpiry(now)
	if err == nil {
		h.addProof(&heldProof{Proof: proof, epoch: proof.Header.Epoch, validUntil: checkedAt.Add(remaining)})
	}
	return err == nil
}

func (h *Holder) addProof(added *heldProof) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	added.receivedAt = time.Now()
	held := slices.DeleteFunc(slices.Clone(*h.held.Load()), func(held *heldProof) bool { return !held.isValidAt(added.receivedAt) })
	held = append(held, added)
	slices.SortStableFunc(held, func(a, b *heldProof) int { return a.validUntil.Compare(b.validUntil) })
	h.held.Store(&held)
}
