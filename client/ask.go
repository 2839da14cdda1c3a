package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	initialHedgeDelay = 100 * time.Millisecond
	minHedgeDelay     = 10 * time.Millisecond
	maxHedgeDelay     = time.Second
	// largeHedgeDelay is the shortest hedge delay of a request with a large or a slow answer.
	largeHedgeDelay = 250 * time.Millisecond
	// A client hedges early at most one request in requestsPerHedge, after a burst of hedgeBurstCount.
	requestsPerHedge = 10
	hedgeBurstCount  = 16
	// maxReportedFailureCount bounds the servers that an error names.
	maxReportedFailureCount = 8
)

// askPlan says how a request is spread over servers.
type askPlan struct {
	// answerCount is the number of servers that are asked at once.
	answerCount int
	// isSmall marks a request whose time is about one round trip. It is hedged early.
	isSmall bool
	// expectedDuration postpones the hedge of a request that makes the server wait for something.
	expectedDuration time.Duration
	// sweepInterval, if not 0, marks a cheap request that is sent to every server if none responds.
	// isSmall implies lookupSweepInterval.
	sweepInterval time.Duration
	// isRandom skips the preferred server at first.
	isRandom bool
	// first, if set, was asked at startTime.
	first     *server
	startTime time.Time
}

type askResult[T any] struct {
	server *server
	value  T
	err    error
}

// askServers returns the first result of call without an error. It asks another server whenever
// a call fails or is slow, so calls overlap. An invalid answer is an error that wraps [ErrVerification].
func askServers[T any](ctx context.Context, c *Client, call func(context.Context, *server) (T, error)) (T, error) {
	return askFirst(ctx, c, askPlan{}, call)
}

// askFirst calls the first server on the calling goroutine, because most requests end with it.
// Other servers are asked if that call fails or is late.
func askFirst[T any](ctx context.Context, c *Client, plan askPlan, call func(context.Context, *server) (T, error)) (T, error) {
	pool, startTime := c.servers, time.Now()
	var winner askResult[T]
	first := pool.selectNext(nil, !plan.isRandom)
	if first == nil {
		return winner.value, &askError{}
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	firstFailed, othersDone := make(chan struct{}), make(chan struct{})
	plan.answerCount, plan.first, plan.startTime = 1, first, startTime
	askOthers := func() {
		defer close(othersDone)
		callOther := func(ctx context.Context, other *server) (askResult[T], error) {
			value, err := call(ctx, other)
			return askResult[T]{server: other, value: value}, err
		}
		winner.err = collectAnswers(callContext, pool, plan, callOther, func(result askResult[T]) int {
			winner = result
			pool.preferred.Store(result.server) // Before the end of a sweep wakes the other requests.
			cancel()
			return 0
		})
	}
	timer := time.AfterFunc(pool.computeHedgeDelay(plan), func() {
		if !pool.takeHedgeToken() {
			waitWithoutHedge(callContext, first, startTime, firstFailed)
		}
		askOthers()
	})
	value, err := call(callContext, first)
	isHedged := !timer.Stop()
	if err == nil {
		pool.recordWinner(plan, first, time.Since(startTime))
		return value, nil
	}
	if callContext.Err() == nil {
		first.markFailed()
	}
	close(firstFailed)
	if !isHedged {
		askOthers()
	}
	<-othersDone
	if ctx.Err() != nil {
		return value, ctx.Err()
	}
	first.markFailed()
	if others, ok := errors.AsType[*askError](winner.err); ok {
		others.failures = append([]serverFailure{{first.url, err}}, others.failures...)
		pool.recordFailure(others)
		return value, others
	}
	if winner.err == nil {
		pool.recordWinner(plan, winner.server, time.Since(startTime))
	}
	return winner.value, winner.err
}

// waitWithoutHedge delays a hedge that is over the budget. The delay ends early if another request
// has overtaken first and first has sent nothing since startTime: it is then silent, not overloaded.
func waitWithoutHedge(ctx context.Context, first *server, startTime time.Time, firstFailed <-chan struct{}) {
	timeout := time.After(maxHedgeDelay)
	for {
		overtaken := first.watchFailure()
		if failedAt := first.failedAt.Load(); failedAt != nil && failedAt.After(startTime) && !first.hasRespondedSince(startTime) {
			return
		}
		select {
		case <-overtaken:
			continue
		case <-firstFailed:
		case <-ctx.Done():
		case <-timeout:
		}
		return
	}
}

type serverFailure struct {
	url string
	err error
}

// askError reports that every server failed. It matches [ErrVerification] or [ErrUnavailable].
type askError struct {
	failures    []serverFailure
	hasAskedAll bool
}

// isRefusal reports whether err came from a server that was reached.
func isRefusal(err error) bool {
	_, isStatus := errors.AsType[*statusError](err)
	return isStatus || errors.Is(err, ErrVerification)
}

func (e *askError) Error() string {
	if len(e.failures) == 0 {
		return "unavailable: the archive file lists no server; name one with --server"
	}
	var causes []string
	for _, failure := range e.failures[:min(len(e.failures), maxReportedFailureCount)] {
		causes = append(causes, fmt.Sprintf("server %s: %v", failure.url, failure.err))
	}
	if omittedCount := len(e.failures) - len(causes); omittedCount > 0 {
		causes = append(causes, fmt.Sprintf("and %d more", omittedCount))
	}
	return fmt.Sprintf("%v: %s", e.Unwrap(), strings.Join(causes, "; "))
}

func (e *askError) Unwrap() error {
	if slices.ContainsFunc(e.failures, func(failure serverFailure) bool { return errors.Is(failure.err, ErrVerification) }) {
		return ErrVerification
	}
	return ErrUnavailable
}
