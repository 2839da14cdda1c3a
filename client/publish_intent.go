package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// intentRenewalInterval separates the renewals that show that a call still waits for its publication.
	intentRenewalInterval = 2 * time.Second
	// intentReleaseTimeout bounds a release. A lost one costs a later call a wait and a cancellation.
	intentReleaseTimeout = time.Second
)

// registerIntent returns once the voters can name publication to any later call, also on another machine. It precedes
// the submission, and closeIntent takes its result. Before format 3 nothing could cancel the publication, so it does nothing.
func (p *publication) registerIntent(ctx context.Context, publication changeset.Publication, payload []byte) (closeIntent func(error), _ error) {
	if !p.client.members.Load().HasFormat(3) {
		return func(error) {}, nil
	}
	paths := listPaths(publication.Operations)
	request := protocol.IntentRequest{
		Action: protocol.RegisterIntent, LastValidEpoch: publication.LastValidEpoch, Paths: manifest.NewPathRange(slices.Min(paths), slices.Max(paths)),
		PublicationHash: signing.HashBytes("publication/1", payload), Operation: publication.Operations[0],
	}
	result, endIntent, err := p.holdIntent(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := p.waitForReservations(ctx, request, result); err != nil {
		endIntent(true)
		return nil, err
	}
	return func(err error) {
		// After these errors the prior of request.Operation may still match. A false precondition stays false.
		endIntent((err != nil && isDecided(err)) || isPreconditionRejection(err))
	}, nil
}

// holdIntent registers request, and renews it until endIntent is called.
func (p *publication) holdIntent(ctx context.Context, request protocol.IntentRequest) (_ protocol.IntentResult, endIntent func(isReleased bool), _ error) {
	result, err := p.retryIntentRequest(ctx, request, p.Timeout, func() { p.submissionRetryCount.Add(1) })
	if err != nil {
		return result, nil, err
	}
	var renewals sync.WaitGroup
	renewalContext, stopRenewals := context.WithCancel(ctx)
	renewals.Go(func() {
		for wakeup.Sleep(renewalContext, intentRenewalInterval) == nil {
			request.RenewalCount++
			_, _ = p.sendIntentRequest(renewalContext, request) // At worst another call cancels the publication, which is then signed again.
		}
	})
	return result, func(isReleased bool) {
		stopRenewals()
		renewals.Wait()
		if isReleased {
			releaseContext, cancel := context.WithTimeout(ctx, intentReleaseTimeout)
			defer cancel()
			request.Action = protocol.ReleaseIntent
			_, _ = p.sendIntentRequest(releaseContext, request)
		}
	}, nil
}

// retryIntentRequest is sendIntentRequest with retries for timeout, and calls onFailure before each.
func (p *Publisher) retryIntentRequest(ctx context.Context, request protocol.IntentRequest, timeout time.Duration, onFailure func()) (protocol.IntentResult, error) {
	requestContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for retryCount := 0; ; retryCount++ {
		result, err := p.sendIntentRequest(requestContext, request)
		if err == nil {
			return result, nil
		}
		onFailure()
		if wakeup.Sleep(requestContext, backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)) != nil {
			if ctx.Err() != nil {
				return result, context.Cause(ctx)
			}
			return result, fmt.Errorf("%w: the change was not certified, since no server reached the voters within timeout=%v; `mirrormesh status` says whether the mesh has a quorum", ErrUnavailable, timeout)
		}
	}
}

// sendIntentRequest returns an empty result if every server that answers lacks the route, or refuses the key, which a submission then reports.
func (p *Publisher) sendIntentRequest(ctx context.Context, request protocol.IntentRequest) (result protocol.IntentResult, _ error) {
	c := p.client
	body := signing.Encode(signing.Sign(p.key, c.archiveID, request))
	// waitingCount counts the servers that may have the route, and wait for the voters.
	var waitingCount atomic.Int32
	call := func(ctx context.Context, target *server) (*protocol.IntentResult, error) {
		waitingCount.Add(1)
		data, err := c.callTarget(ctx, target, http.MethodPost, protocol.IntentsRoute, body, protocol.MaxIntentResultBytes)
		refusal, isRefusal := errors.AsType[*download.StatusError](err)
		if ctx.Err() == nil && (!isRefusal || refusal.Status != http.StatusServiceUnavailable) {
			waitingCount.Add(-1)
		}
		if err == nil {
			answer, err := signing.Decode[protocol.IntentResult](data)
			return &answer, err
		}
		if isRefusal && slices.Contains([]int{http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed}, refusal.Status) {
			err = nil
		}
		return nil, err
	}
	hasAnswer, hasResult := false, false
	err := collectAnswers(ctx, c.servers, askPlan{answerCount: 1}, call, func(answer *protocol.IntentResult) (neededCount int) {
		if hasAnswer = true; answer == nil {
			return 1
		}
		result, hasResult = *answer, true
		return 0
	})
	if hasAnswer && errors.Is(ctx.Err(), context.DeadlineExceeded) { // The deadline has only ended the search for a server with the route.
		err = nil
	}
	if count := waitingCount.Load(); err == nil && !hasResult && count > 0 && request.Action == protocol.ListIntents {
		err = fmt.Errorf("%w: waitingCount=%d servers have not listed the intents", ErrUnavailable, count)
	}
	return result, err
}
