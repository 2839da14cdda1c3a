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
	// furtherAnswerTimeout bounds the wait for further answers after the first valid one.
	furtherAnswerTimeout = 3 * time.Second
	// maxAskCount bounds the servers that one request is sent to.
	maxAskCount = 32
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
	// isRandom skips the preferred server.
	isRandom bool
	// first, if set, has already been asked.
	first *server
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
	plan.answerCount, plan.first = 1, first
	askOthers := func() {
		defer close(othersDone)
		callOther := func(ctx context.Context, other *server) (askResult[T], error) {
			value, err := call(ctx, other)
			return askResult[T]{server: other, value: value}, err
		}
		winner.err = collectAnswers(callContext, pool, plan, callOther, func(result askResult[T]) int {
			winner = result
			cancel()
			return 0
		})
	}
	timer := time.AfterFunc(pool.computeHedgeDelay(plan), func() {
		if !pool.takeHedgeToken() {
			select {
			case <-firstFailed:
			case <-callContext.Done():
			case <-time.After(maxHedgeDelay):
			}
		}
		askOthers()
	})
	value, err := call(callContext, first)
	isHedged := !timer.Stop()
	if err == nil {
		pool.recordWinner(plan, first, time.Since(startTime))
		return value, nil
	}
	if close(firstFailed); !isHedged {
		askOthers()
	}
	<-othersDone
	if ctx.Err() != nil {
		return value, ctx.Err()
	}
	first.markFailed()
	if others, ok := errors.AsType[*askError](winner.err); ok {
		return value, &askError{append([]serverFailure{{first.url, err}}, others.failures...)}
	}
	if winner.err == nil {
		pool.recordWinner(plan, winner.server, time.Since(startTime))
	}
	return winner.value, winner.err
}

// collectAnswers runs call on servers and passes each valid answer to accept, which returns how
// many more it needs. It succeeds with fewer if it has one and no other server answers in time.
func collectAnswers[T any](ctx context.Context, pool *serverPool, plan askPlan, call func(context.Context, *server) (T, error), accept func(T) int) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan askResult[T], maxAskCount)
	var tried []*server
	if plan.first != nil {
		tried = append(tried, plan.first)
	}
	runningCount := 0
	startCall := func() bool {
		next := pool.selectNext(tried, !plan.isRandom)
		if next == nil || len(tried) == maxAskCount {
			return false
		}
		tried = append(tried, next)
		runningCount++
		go func() {
			value, err := call(callContext, next)
			results <- askResult[T]{next, value, err}
		}()
		return true
	}
	hedgeDelay := pool.computeHedgeDelay(plan)
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	var furtherAnswerDeadline <-chan time.Time
	var failures []serverFailure
	for neededCount, hedgeCount := plan.answerCount, 0; ; {
		for runningCount < neededCount+hedgeCount {
			if !startCall() {
				break
			}
		}
		if runningCount == 0 && furtherAnswerDeadline != nil {
			return nil
		} else if runningCount == 0 {
			return &askError{failures}
		}
		select {
		case <-hedgeTimer.C:
			if hedgeDelay >= maxHedgeDelay || pool.takeHedgeToken() {
				hedgeCount++
			}
			hedgeDelay = min(2*hedgeDelay, furtherAnswerTimeout)
			hedgeTimer.Reset(hedgeDelay)
		case <-furtherAnswerDeadline:
			return nil
		case result := <-results:
			if ctx.Err() != nil {
				return ctx.Err()
			}
			runningCount--
			if result.err != nil {
				result.server.markFailed()
				failures = append(failures, serverFailure{result.server.url, result.err})
				continue
			}
			if neededCount = accept(result.value); neededCount == 0 {
				return nil
			}
			if furtherAnswerDeadline == nil {
				furtherAnswerDeadline = time.After(furtherAnswerTimeout)
			}
		}
	}
}

type serverFailure struct {
	url string
	err error
}

// askError reports that every server failed. It matches [ErrVerification] or [ErrUnavailable].
type askError struct{ failures []serverFailure }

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
