package client

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// maxIntentAge is the time without a renewal after which a publication is cancelled.
	maxIntentAge = 4 * intentRenewalInterval
	// runningRenewalCount renewals prove that a call is still running. One may have waited in a paused server's socket.
	runningRenewalCount = 2
	// intentListTimeout bounds the wait for a listing. A cancellation then replaces it.
	intentListTimeout, minIntentListTimeout = 10 * time.Second, 2 * time.Second
	// maxIntentWait bounds the wait for intents whose ages, which are unsigned, never settle it.
	maxIntentWait = (runningRenewalCount + 1) * maxIntentAge
)

// undecidedIntent is a verified intent whose publication a later epoch can still have.
type undecidedIntent struct {
	lastValidEpoch uint64
	// renewalTime is the latest possible time of the last renewal, since its age was measured before the answer arrived.
	renewalTime time.Time
	// renewalCount counts the renewals that resolveIntents has seen.
	renewalCount int
}

// resolveIntents is cancelAbandonedChanges for the calls of every machine. It returns nil once each publication
// that was registered for paths is decided in the newest verified epoch, or its call is proven to be running.
func (p *Publisher) resolveIntents(ctx context.Context, members *membership.Membership, paths manifest.PathRange) error {
	if !members.HasFormat(3) {
		return nil
	}
	cancelledEpoch, err := p.waitForIntents(ctx, members, paths)
	if err != nil || cancelledEpoch == 0 {
		return err
	}
	if _, err := p.cancelPublications(ctx, members, cancelledEpoch); err != nil {
		return fmt.Errorf("cancel the undecided changes of earlier commands: %w", err)
	}
	return nil
}

// waitForIntents returns the last valid epoch up to which publications must be cancelled, or 0.
func (p *Publisher) waitForIntents(ctx context.Context, members *membership.Membership, paths manifest.PathRange) (cancelledEpoch uint64, _ error) {
	request := protocol.IntentRequest{Action: protocol.ListIntents, LastValidEpoch: p.computeLastValidEpoch(), Paths: paths}
	var waiting map[Hash]undecidedIntent
	for startTime := time.Now(); ; {
		requestTime := time.Now()
		result, err := p.retryIntentRequest(ctx, request, min(intentListTimeout, max(minIntentListTimeout, p.Timeout/2)), func() {})
		if err != nil {
			return request.LastValidEpoch, context.Cause(ctx)
		}
		listed, err := p.selectUndecidedIntents(ctx, members, request.Paths, result)
		if err != nil {
			return 0, err
		}
		maxAnswerDelay := time.Since(requestTime)
		if waiting == nil { // A later registration is that of a concurrent call.
			waiting = maps.Clone(listed)
			// So is one with a later last valid epoch, unless it is of a lost history.
			maps.DeleteFunc(waiting, func(_ Hash, intent undecidedIntent) bool { return intent.lastValidEpoch > request.LastValidEpoch })
		}
		for hash, previous := range waiting {
			current, isUndecided := listed[hash]
			earliestTime := current.renewalTime.Add(-maxAnswerDelay)
			if earliestTime.After(startTime) && earliestTime.Sub(previous.renewalTime) > intentRenewalInterval/2 {
				current.renewalCount = previous.renewalCount + 1
				waiting[hash] = current
			}
			if !isUndecided || current.renewalCount >= runningRenewalCount {
				delete(waiting, hash)
			} else if time.Since(current.renewalTime) >= maxIntentAge || time.Since(startTime) >= maxIntentWait {
				cancelledEpoch = max(cancelledEpoch, current.lastValidEpoch)
			}
		}
		maps.DeleteFunc(waiting, func(_ Hash, intent undecidedIntent) bool { return intent.lastValidEpoch <= cancelledEpoch })
		if len(waiting) == 0 {
			return cancelledEpoch, nil
		}
		if err := wakeup.Sleep(ctx, firstRetryDelay); err != nil {
			return 0, err
		}
	}
}

// selectUndecidedIntents verifies result, and returns its undecided intents for paths by the hash of their publications.
func (p *Publisher) selectUndecidedIntents(ctx context.Context, members *membership.Membership, paths manifest.PathRange, result protocol.IntentResult) (map[Hash]undecidedIntent, error) {
	c, listTime := p.client, time.Now()
	if result.Epoch > c.Epoch().Number {
		if _, err := retryUnavailable(ctx, p.Timeout, c.Refresh); err != nil {
			return nil, err
		}
	}
	undecided := map[Hash]undecidedIntent{}
	var requests []protocol.IntentRequest
	var keys []manifest.Key
	for _, intent := range result.Intents {
		registered, err := intent.Request.Verify(c.archiveID)
		if err != nil || registered.Action != protocol.RegisterIntent || !members.IsPublisher(intent.Request.Signer) || !registered.Overlaps(paths) ||
			registered.IsExpired(c.Epoch().Number, members.CancelledLastValidEpoch) {
			continue
		}
		// Voters may have stored different renewals of one intent.
		if renewalTime := listTime.Add(-time.Duration(intent.AgeMilli) * time.Millisecond); renewalTime.After(undecided[registered.PublicationHash].renewalTime) {
			undecided[registered.PublicationHash] = undecidedIntent{lastValidEpoch: registered.LastValidEpoch, renewalTime: renewalTime}
		}
		requests, keys = append(requests, registered), append(keys, manifest.Key{Path: registered.Operation.Path, AddedEpoch: registered.Operation.LookupEpoch()})
	}
	if len(keys) == 0 {
		return undecided, nil
	}
	entries, err := p.lookupVersionsWithRetry(ctx, keys)
	if err != nil {
		return nil, err
	}
	for index, entry := range entries {
		if requests[index].IsDecidedIn(entry) {
			delete(undecided, requests[index].PublicationHash)
		}
	}
	return undecided, nil
}
