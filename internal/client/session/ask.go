package session

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// largeAnswerTime is how long a server may take to begin an answer that is not small.
	largeAnswerTime = 250 * time.Millisecond
	// FurtherAnswerTimeout bounds the wait for further answers after the first valid one.
	FurtherAnswerTimeout = 3 * time.Second
	seedPollInterval     = 10 * time.Millisecond
)

var errNoServer = fmt.Errorf("%w: the archive file lists no server; name one with --server", model.ErrUnavailable)

// AskPlan describes a request to the scheduler.
type AskPlan struct {
	// AnswerCount is the number of servers that are asked at once.
	AnswerCount int
	// HasSignedAnswer is set for a poll. While it reports true, the poll asks only seeds and near servers.
	HasSignedAnswer func() bool
	// IsSmall marks a request whose time is about one round trip.
	IsSmall bool
	// ExpectedDuration postpones the hedge of a request that makes the server wait for something.
	ExpectedDuration time.Duration
	// IsRandom starts at any server instead of the nearest.
	IsRandom bool
	// isSample asks AnswerCount random servers, of which at least half are seeds if there are as many, and no other.
	isSample bool
	// Waits makes the request wait for servers that are starting or down, as the bytes of a read do.
	Waits bool
	// relayLifetime is set for the lookup of a read that can use the whole file.
	relayLifetime context.Context
	// Preferred, if set, is asked first, unless the user has named a server.
	Preferred *download.Mirror
}

// needsSeeds reports whether the request compares or merges unsigned answers. Those count only if they are
// from distinct servers, and every URL of a holder map may lead to the server that sent the map.
func (p AskPlan) needsSeeds() bool {
	return p.AnswerCount > 1 && p.HasSignedAnswer == nil && !p.isSample
}

// Server is the destination of one request.
type Server struct {
	URL  string
	Call *download.Call
}

// AskServers returns the first result of call without an error. It asks another server whenever
// a call fails or is late, so calls overlap. An invalid answer is an error that wraps [model.ErrVerification].
func AskServers[T any](ctx context.Context, c *Client, call func(context.Context, *Server) (T, error)) (T, error) {
	return AskFirst(ctx, c, AskPlan{}, call)
}

// AskFirst is AskServers with a plan.
func AskFirst[T any](ctx context.Context, c *Client, plan AskPlan, call func(context.Context, *Server) (T, error)) (result T, err error) {
	plan.AnswerCount = 1
	err = CollectAnswers(ctx, c.Servers, plan, call, func(value T) int {
		result = value
		return 0
	})
	return result, err
}

// CollectAnswers runs call on servers and passes each valid answer to accept, which returns how
// many more it needs. It succeeds with fewer if it has one and no other server answers in time.
func CollectAnswers[T any](ctx context.Context, servers *serverList, plan AskPlan, call func(context.Context, *Server) (T, error), accept func(T) int) error {
	if len(servers.Seeds) == 0 {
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
		return call(ctx, &Server{URL: request.Mirror.URL, Call: request})
	}
	var furtherAnswerTimer *time.Timer
	isComplete := false
	err := download.Ask(askContext, servers.Downloader, lookup, send, func(value T) int {
		neededCount := accept(value)
		isComplete = neededCount <= 0
		if !isComplete && furtherAnswerTimer == nil {
			furtherAnswerTimer = time.AfterFunc(FurtherAnswerTimeout, cancel)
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

// waitForSeeds returns once each seed is in finishedURLs or is down, and at the latest after FurtherAnswerTimeout.
func (l *serverList) waitForSeeds(ctx context.Context, finishedURLs *sync.Map) {
	ctx, cancel := context.WithTimeout(ctx, FurtherAnswerTimeout)
	defer cancel()
	isPending := func(seed download.Mirror) bool {
		_, isFinished := finishedURLs.Load(seed.URL)
		return !isFinished && !l.Downloader.IsDown(seed.URL)
	}
	for slices.ContainsFunc(l.Seeds, isPending) {
		if wakeup.Sleep(ctx, seedPollInterval) != nil {
			return
		}
	}
}
