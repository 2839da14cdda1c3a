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
	minHedgeDelay     = 2 * time.Millisecond
	maxHedgeDelay     = time.Second
	// largeHedgeDelay is the shortest hedge delay of a request with a large or a slow answer.
	largeHedgeDelay = 250 * time.Millisecond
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
	// isRandom skips the preferred server.
	isRandom bool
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

func askFirst[T any](ctx context.Context, c *Client, plan askPlan, call func(context.Context, *server) (T, error)) (first T, err error) {
	plan.answerCount = 1
	err = collectAnswers(ctx, c.servers, plan, call, func(value T) int {
		first = value
		return 0
	})
	return first, err
}

// collectAnswers runs call on servers and passes each valid answer to accept, which returns how
// many more it needs. It succeeds with fewer if it has one and no other server answers in time.
func collectAnswers[T any](ctx context.Context, pool *serverPool, plan askPlan, call func(context.Context, *server) (T, error), accept func(T) int) error {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan askResult[T], maxAskCount)
	var tried, running []*server
	startCall := func() bool {
		next := pool.selectNext(tried, !plan.isRandom)
		if next == nil || len(tried) == maxAskCount {
			return false
		}
		tried, running = append(tried, next), append(running, next)
		go func() {
			value, err := call(callContext, next)
			results <- askResult[T]{next, value, err}
		}()
		return true
	}
	startTime, hedgeDelay := time.Now(), pool.computeHedgeDelay()
	if !plan.isSmall {
		hedgeDelay = max(hedgeDelay, largeHedgeDelay)
	}
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	var furtherAnswerDeadline <-chan time.Time
	var failures []serverFailure
	for neededCount, hedgeCount := plan.answerCount, 0; ; {
		for len(running) < neededCount+hedgeCount {
			if !startCall() {
				break
			}
		}
		if len(running) == 0 && furtherAnswerDeadline != nil {
			return nil
		} else if len(running) == 0 {
			return &askError{failures}
		}
		select {
		case <-hedgeTimer.C:
			hedgeCount++
			hedgeTimer.Reset(hedgeDelay << min(hedgeCount, 5))
		case <-furtherAnswerDeadline:
			return nil
		case result := <-results:
			if ctx.Err() != nil {
				return ctx.Err()
			}
			position := slices.Index(running, result.server)
			running = slices.Delete(running, position, position+1)
			if result.err != nil {
				result.server.markFailed()
				failures = append(failures, serverFailure{result.server.url, result.err})
				continue
			}
			if neededCount = accept(result.value); neededCount == 0 {
				pool.recordWinner(plan, result.server, running[:position], time.Since(startTime))
				return nil
			}
			if furtherAnswerDeadline == nil {
				furtherAnswerDeadline = time.After(furtherAnswerTimeout)
			}
		}
	}
}

// recordWinner notes the outcome of a request for one answer. overtaken lists the servers that
// were asked before winner and have not answered.
func (p *serverPool) recordWinner(plan askPlan, winner *server, overtaken []*server, elapsed time.Duration) {
	if plan.answerCount != 1 {
		return
	}
	for _, slow := range overtaken {
		slow.markFailed()
	}
	if !plan.isRandom {
		p.preferred.Store(winner)
	}
	if plan.isSmall {
		p.recordLatency(elapsed)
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
