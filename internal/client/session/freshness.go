package session

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
)

const (
	// MaxCertificateWait bounds the wait for a certificate of a request that can go on without one. It includes
	// a new connection to a distant server, and the second for which a server without readers may hold its answer.
	MaxCertificateWait = 2 * time.Second
	// searchedServerCount servers are asked at once for a certificate, before a request fails for lack of one.
	searchedServerCount = 8
)

// CertificateKey is the key in Client.Lookups of the one query for a certificate alone.
var CertificateKey identity.Hash

// freshnessKeeper runs the requests that a [renewal.State] decides on. Only its queries ask for
// certificates. Each of those makes commands wait, unless it is an instant one.
type freshnessKeeper struct {
	client        *Client
	onUnconfirmed func(model.Epoch)
	search        singleFlight
	// isOneCommand is [model.Options.IsOneCommand].
	isOneCommand bool

	mutex sync.Mutex
	state renewal.State
}

// UseState calls use with exclusive access to the state.
func (k *freshnessKeeper) UseState(use func(state *renewal.State)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	use(&k.state)
}

// StartRead returns the mode of a read that began at startedAt, and starts a renewal if one is due.
// The mode applies to a checkpoint that the caller loads afterwards.
func (k *freshnessKeeper) StartRead(startedAt time.Time) (mode renewal.Mode) {
	var isStarted, isRetry bool
	k.UseState(func(state *renewal.State) {
		mode = state.GetMode(startedAt)
		isStarted, isRetry = state.StartRenewal(time.Now())
	})
	if isStarted {
		k.client.StartBackground(func(ctx context.Context) { k.renewCertificate(ctx, isRetry) })
	}
	return mode
}

// renewCertificate sends one query, whose answer also brings the pages that a new epoch has changed.
func (k *freshnessKeeper) renewCertificate(ctx context.Context, isRetry bool) {
	if _, finish := k.client.Lookups.Join(CertificateKey); finish != nil {
		defer finish()
	}
	pending := k.PrepareQuery(protocol.Query{Fresh: true})
	pending.Plan = AskPlan{IsSmall: true, IsRandom: isRetry}
	_, _ = k.client.AskPending(ctx, pending) // After a failure the certificate expires, and a read reports the cause.
	k.UseState(func(state *renewal.State) { state.FinishRenewal(time.Now()) })
}

// PrepareQuery is [Client.PrepareQuery] for a query whose answer should be fresh. It asks for a certificate unless c has one.
func (k *freshnessKeeper) PrepareQuery(query protocol.Query) *PendingQuery {
	isCovered := k.StartRead(time.Now()) == renewal.Valid
	query.Fresh = query.Fresh || !isCovered
	pending := k.client.PrepareLookup(query)
	pending.isCovered = isCovered
	return pending
}

// PrepareLookup is [Client.PrepareQuery] under the checkpoint, for a query whose answer keeps the cached pages reachable.
func (c *Client) PrepareLookup(query protocol.Query) *PendingQuery {
	query.WithChangedPages = c.hasCachedRoot()
	pending := c.PrepareQuery(query, c.Checkpoint(), nil)
	if !query.Fresh && !query.Newest && len(query.Paths) == 1 {
		pending.query.MissingPage = pending.missingPage
	}
	return pending
}

// addNonce completes a query that asks for a certificate. It requires a nonce unless the clock accepts certificates.
func (k *freshnessKeeper) addNonce(query *protocol.Query) {
	var needsNonce bool
	k.UseState(func(state *renewal.State) { needsNonce = state.NeedsNonce(time.Now()) })
	if needsNonce {
		query.Nonce = freshness.NewNonce()
		return
	}
	query.IsInstant = k.isOneCommand
	_, _ = rand.Read(query.FallbackNonce[:]) // It never fails.
}

// acceptCertificate returns nil if proof covers the answer to query, which was sent at sentAt.
// The checkpoint must have reached the epoch of proof.
func (k *freshnessKeeper) acceptCertificate(proof *freshness.Certificate, query protocol.Query, sentAt time.Time) error {
	now, nonce := time.Now(), query.SelectNonce(proof.ExpiryUnixMilli == 0)
	accepted := *proof
	if query.IsInstant { // The command began before the nonce was created, so an instant certificate covers all of its reads.
		accepted.IsInstant = false
	}
	validUntil, err := renewal.ComputeValidity(accepted, nonce, sentAt, now)
	k.UseState(func(state *renewal.State) {
		if err == nil {
			state.RecordCertificate(now, validUntil)
		} else if errors.Is(err, freshness.ErrClock) {
			state.RecordClockRejection(now)
		}
	})
	return err
}

// RecordMark takes a result that no certificate covers.
func (k *freshnessKeeper) RecordMark() {
	var isFirst bool
	k.UseState(func(state *renewal.State) { isFirst = state.RecordMark(time.Now()) })
	if isFirst && k.onUnconfirmed != nil {
		k.onUnconfirmed(k.client.Epoch())
	}
}

func (k *freshnessKeeper) IsValid() (isValid bool) {
	k.UseState(func(state *renewal.State) { isValid = state.GetMode(time.Now()) == renewal.Valid })
	return isValid
}

func (k *freshnessKeeper) IsMarked() (isMarked bool) {
	k.UseState(func(state *renewal.State) { isMarked = state.IsMarked() })
	return isMarked
}

// SearchCertificate follows a marked answer that the caller cannot use. It reports whether a server in another
// part of the mesh has a certificate, to whose epoch the checkpoint has then advanced.
func (k *freshnessKeeper) SearchCertificate(ctx context.Context) (isFound bool) {
	c, startedAt := k.client, time.Now()
	defer k.search.waitOrStart(ctx)()
	var isStarted bool
	k.UseState(func(state *renewal.State) {
		isFound = state.GetMode(startedAt) == renewal.Valid
		isStarted = !isFound && state.StartSearch(time.Now())
	})
	if !isStarted {
		return isFound
	}
	if len(c.Servers.Seeds) < searchedServerCount {
		c.discoverServers(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, MaxCertificateWait)
	defer cancel()
	pending, neededCount := k.PrepareQuery(protocol.Query{Fresh: true}), searchedServerCount
	call := func(ctx context.Context, target *Server) (*View, error) { return c.SendQuery(ctx, target, pending) }
	_ = CollectAnswers(ctx, c.Servers, AskPlan{AnswerCount: neededCount, isSample: true}, call, func(next *View) int { // The caller has the marked answer.
		neededCount--
		if isFound = next.IsFresh; isFound {
			return 0
		}
		return neededCount
	})
	return isFound
}
