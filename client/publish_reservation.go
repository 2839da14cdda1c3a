package client

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// reservationTimeoutFactor covers one attempt of an update on a slow link, which no timeout ends while it progresses.
const reservationTimeoutFactor = 10

// reservation asks other calls to postpone their changes of an update's paths. A precondition also covers excluded paths and those
// between source paths, so their writers could otherwise refuse every attempt. It only ends contention, and protects nothing.
type reservation struct {
	// endIntent is nil until the paths are reserved.
	endIntent func(isReleased bool)
}

// reservePaths reserves the paths of p, unless r has. operation is one of the update.
func (r *reservation) reservePaths(ctx context.Context, p *publication, operation changeset.Operation) error {
	if r.endIntent != nil || (len(p.files) == 0 && p.options.Directory == "") { // Only a false answer refuses the precondition of such a plan.
		return nil
	}
	paths, err := p.computeCoveringRange()
	if err != nil {
		return err
	}
	p.hasReservation.Store(true)
	_, r.endIntent, err = p.holdIntent(ctx, protocol.IntentRequest{
		Action: protocol.RegisterIntent, LastValidEpoch: p.computeLastValidEpoch(), Paths: paths,
		PublicationHash: signing.HashBytes("reservation/1", []byte(rand.Text())), Operation: operation, IsReservation: true,
	})
	return err
}

func (r *reservation) releasePaths() {
	if r.endIntent != nil {
		r.endIntent(true)
	}
}

// computeContentionTimeout bounds the time that a call spends on the reservations of others.
func (p *publication) computeContentionTimeout() time.Duration {
	return max(p.Timeout, reservationTimeoutFactor*p.Timeout) // The product may overflow.
}

// waitForReservations repeats request, a registration with result, while a running call reserves its paths, for at most reservationTimeoutFactor times p.Timeout.
// A call that has a reservation waits for none, so no two wait for each other.
func (p *publication) waitForReservations(ctx context.Context, request protocol.IntentRequest, result protocol.IntentResult) error {
	waitContext, cancel := context.WithTimeout(ctx, p.computeContentionTimeout())
	defer cancel()
	isRenewed := func(intent undecidedIntent) bool { return time.Since(intent.renewalTime) < maxIntentAge }
	// No failure stops the save.
	if len(result.Intents) > 1 && p.hasReservation.Load() && !p.isContended.Load() {
		reservations, _ := p.selectUndecidedIntents(waitContext, p.client.members.Load(), request.Paths, result)
		p.isContended.Store(len(reservations) > 1) // One is that of p.
	}
	for len(result.Intents) > 0 && !p.hasReservation.Load() {
		reservations, _ := p.selectUndecidedIntents(waitContext, p.client.members.Load(), request.Paths, result)
		if !slices.ContainsFunc(slices.Collect(maps.Values(reservations)), isRenewed) || wakeup.Sleep(waitContext, firstRetryDelay) != nil {
			break
		}
		result, _ = p.sendIntentRequest(waitContext, request)
	}
	return context.Cause(ctx)
}
