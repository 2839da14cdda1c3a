package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	minStatusInterval = 500 * time.Millisecond
	// burstPollCount polls follow each new exclusion a second apart at most, to time its propagation.
	burstPollCount = 3
)

// epochAnswer and statusAnswer hold the documented fields of /v1/epochs/N and /v1/status.
type epochAnswer struct {
	Epoch       uint64 `json:"epoch"`
	Root        string `json:"manifest_root"`
	Header      string `json:"header_hash"`
	Parent      string `json:"parent_hash"`
	SignerCount int    `json:"signer_count"`
	VoterCount  int    `json:"voter_count"`
}

type statusAnswer struct {
	epochAnswer
	ServerCounts map[string]int `json:"server_counts"`
	Repair       struct {
		IsStarting bool `json:"starting"`
		Shards     []struct {
			Shard         int `json:"shard"`
			HolderCount   int `json:"holder_count"`
			RepairerCount int `json:"repairer_count"`
		} `json:"shards_at_risk"`
	} `json:"repair"`
}

// runStatusPolls polls the status of every server, and one past epoch, until ctx ends.
func (r *recorder) runStatusPolls(ctx context.Context, interval time.Duration) {
	var group sync.WaitGroup
	defer group.Wait()
	isPolling, random := make([]atomic.Bool, len(r.state.Servers)), r.newRandom(1)
	var lastPollTime time.Time
	var excludedCount int64
	for burstCount := 0; ctx.Err() == nil; _ = testnet.Sleep(ctx, minStatusInterval) {
		if count := r.excludedCount.Load(); count > excludedCount {
			excludedCount, burstCount = count, burstPollCount
		}
		if elapsed := time.Since(lastPollTime); elapsed >= interval || (burstCount > 0 && elapsed >= time.Second) {
			lastPollTime, burstCount = time.Now(), max(0, burstCount-1)
			group.Go(func() { r.pollStatuses(ctx, isPolling) })
		}
		server := r.selectHonestServer(random)
		group.Go(func() { r.pollEpoch(ctx, server) })
	}
}

// pollStatuses records one event for each group of equal answers that arrived at about one time.
// It skips a server that has not answered the previous poll yet.
func (r *recorder) pollStatuses(ctx context.Context, isPolling []atomic.Bool) {
	const groupMillis = 250
	var group sync.WaitGroup
	var mutex sync.Mutex
	events, start := map[string]*history.Event{}, readClock()
	for server := range isPolling {
		if r.isCheat[server].Load() || isPolling[server].Swap(true) {
			continue
		}
		group.Go(func() {
			defer isPolling[server].Store(false)
			var answer statusAnswer
			if !r.fetchJSON(ctx, server, "/v1/status", &answer) {
				return
			}
			status := history.Status{Epoch: answer.Epoch, Root: shortenHash(answer.Root), VoterCount: answer.VoterCount, ExcludedCount: answer.ServerCounts["excluded"]}
			raiseMaximum(&r.newestEpoch, int64(status.Epoch))
			raiseMaximum(&r.excludedCount, int64(status.ExcludedCount))
			mutex.Lock()
			defer mutex.Unlock()
			end := readClock()
			key := fmt.Sprint(status, (end-start)/groupMillis)
			if events[key] == nil {
				events[key] = &history.Event{Start: start, Status: &status}
			}
			events[key].End, events[key].Status.Servers = end, append(events[key].Status.Servers, server)
		})
	}
	group.Wait()
	for _, event := range events {
		slices.Sort(event.Status.Servers)
		r.emit(event)
	}
}

func raiseMaximum(maximum *atomic.Int64, value int64) {
	for current := maximum.Load(); value > current && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}

// pollEpoch asks server for a recent epoch or, one time in four, for any epoch.
func (r *recorder) pollEpoch(ctx context.Context, server int) {
	newest := r.newestEpoch.Load()
	number := max(0, newest-rand.Int64N(4))
	if rand.IntN(4) == 0 {
		number = rand.Int64N(newest + 1)
	}
	var answer epochAnswer
	if start := readClock(); r.fetchJSON(ctx, server, fmt.Sprint("/v1/epochs/", number), &answer) {
		r.emit(history.Event{Start: start, End: readClock(), Epoch: &history.Epoch{
			Server: server, Number: uint64(number), Root: shortenHash(answer.Root), Header: shortenHash(answer.Header),
			Parent: shortenHash(answer.Parent), SignerCount: answer.SignerCount, VoterCount: answer.VoterCount,
		}})
	}
}
