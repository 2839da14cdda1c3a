package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// largeAnswerTime is how long a server may take to begin an answer that is not small.
	largeAnswerTime = 250 * time.Millisecond
	// furtherAnswerTimeout bounds the wait for further answers after the first valid one.
	furtherAnswerTimeout = 3 * time.Second
	seedPollInterval     = 10 * time.Millisecond
)

var errNoServer = fmt.Errorf("%w: the archive file lists no server; name one with --server", ErrUnavailable)

// askPlan describes a request to the scheduler.
type askPlan struct {
	// answerCount is the number of servers that are asked at once.
	answerCount int
	// isSettled is set for a poll. While it reports true, the poll asks only seeds and near servers.
	isSettled func() bool
	// isSmall marks a request whose time is about one round trip.
	isSmall bool
	// expectedDuration postpones the hedge of a request that makes the server wait for something.
	expectedDuration time.Duration
	// isRandom starts at any server instead of the nearest.
	isRandom bool
	// isSample asks answerCount random servers, of which at least half are seeds if there are as many, and no other.
	isSample bool
	// waits makes the request wait for servers that are starting or down, as the bytes of a read do.
	waits bool
	// relay is set for the lookup of a read that can use the whole file.
	relay *relayPlan
}

// needsSeeds reports whether the request compares or merges unsigned answers. Those count only if they are
// from distinct servers, and every URL of a holder map may lead to the server that sent the map.
func (p askPlan) needsSeeds() bool { return p.answerCount > 1 && p.isSettled == nil && !p.isSample }

// server is the destination of one request.
type server struct {
	url  string
	call *download.Call
}

// askServers returns the first result of call without an error. It asks another server whenever
// a call fails or is late, so calls overlap. An invalid answer is an error that wraps [ErrVerification].
func askServers[T any](ctx context.Context, c *Client, call func(context.Context, *server) (T, error)) (T, error) {
	return askFirst(ctx, c, askPlan{}, call)
}

// askFirst is askServers with a plan.
func askFirst[T any](ctx context.Context, c *Client, plan askPlan, call func(context.Context, *server) (T, error)) (result T, err error) {
	plan.answerCount = 1
	err = collectAnswers(ctx, c.servers, plan, call, func(value T) int {
		result = value
		return 0
	})
	return result, err
}

// collectAnswers runs call on servers and passes each valid answer to accept, which returns how
// many more it needs. It succeeds with fewer if it has one and no other server answers in time.
func collectAnswers[T any](ctx context.Context, servers *serverList, plan askPlan, call func(context.Context, *server) (T, error), accept func(T) int) error {
	if len(servers.seeds) == 0 {
		return errNoServer
	}
	askContext, cancel := context.WithCancel(ctx)
	defer cancel()
	lookup := servers.planLookup(plan)
	var finishedURLs sync.Map
	if listOthers := lookup.ListOthers; plan.needsSeeds() {
		lookup.ListOthers = func(ctx context.Context) []download.Mirror {
			servers.waitForSeeds(ctx, &finishedURLs)
			return listOthers(ctx)
		}
	}
	send := func(ctx context.Context, request *download.Call) (T, error) {
		defer finishedURLs.Store(request.Mirror.URL, true)
		return call(ctx, &server{url: request.Mirror.URL, call: request})
	}
	var furtherAnswerTimer *time.Timer
	isComplete := false
	err := download.Ask(askContext, servers.downloader, lookup, send, func(value T) int {
		neededCount := accept(value)
		isComplete = neededCount <= 0
		if !isComplete && furtherAnswerTimer == nil {
			furtherAnswerTimer = time.AfterFunc(furtherAnswerTimeout, cancel)
		}
		return neededCount
	})
	if furtherAnswerTimer != nil {
		furtherAnswerTimer.Stop()
	}
	if isComplete || (furtherAnswerTimer != nil && ctx.Err() == nil) {
		return nil
	}
	return err
}

// waitForSeeds returns once each seed is in finishedURLs or is down, and at the latest after furtherAnswerTimeout.
func (l *serverList) waitForSeeds(ctx context.Context, finishedURLs *sync.Map) {
	ctx, cancel := context.WithTimeout(ctx, furtherAnswerTimeout)
	defer cancel()
	isPending := func(seed download.Mirror) bool {
		_, isFinished := finishedURLs.Load(seed.URL)
		return !isFinished && !l.downloader.IsDown(seed.URL)
	}
	for slices.ContainsFunc(l.seeds, isPending) {
		if wakeup.Sleep(ctx, seedPollInterval) != nil {
			return
		}
	}
}
