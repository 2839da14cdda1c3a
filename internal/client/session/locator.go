package session

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// directoryRenewalTimeout bounds a search's wait for a new directory if it has an expired one.
	directoryRenewalTimeout = time.Second
	// IndependentSeedCount is the number of seeds whose answers include a true one if one server lies.
	IndependentSeedCount = 2
	// maxCandidateLookupCount bounds the concurrent lookups of mirrors. When many reads are late, most end before their turn.
	maxCandidateLookupCount = 32
)

var (
	_ download.HintLocator   = (*locator)(nil)
	_ download.RemoteLocator = (*locator)(nil)
)

// locator is the download.Locator of a client. It names the servers that a read asks when the
// mirrors that it started with have failed or are late.
type locator struct {
	client *Client
	// lookupSlots has maxCandidateLookupCount slots.
	lookupSlots *semaphore.Weighted

	mutex     sync.Mutex
	directory []download.Mirror
	fetchedAt time.Time
	renewal   singleFlight
}

// FindCandidates returns the mirrors that one server names now. Unlike the holder map, they
// include unverified servers and those that placement ranks.
// The client's first map ends the lookup, and the wait for a slot, if it names any.
func (l *locator) FindCandidates(ctx context.Context, object content.Object) []download.Mirror {
	c := l.client
	if c.Holders.Load() != nil {
		return lookUpMirrors(ctx, l, object)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.refresher.firstAttempt, func() {
		if len(c.FindCachedMirrors(object.ID)) > 0 {
			cancel()
		}
	})()
	if mirrors := lookUpMirrors(ctx, l, object); len(mirrors) > 0 {
		return mirrors
	}
	return c.FindCachedMirrors(object.ID)
}

func lookUpMirrors(ctx context.Context, l *locator, object content.Object) []download.Mirror {
	if l.lookupSlots.Acquire(ctx, 1) != nil {
		return nil
	}
	defer l.lookupSlots.Release(1)
	query := protocol.Query{Digest: &protocol.Digest{Hash: object.ID}, WithMirrors: true}
	pending := l.client.PrepareQuery(query, l.client.Checkpoint(), nil)
	// The nearest server may be the one whose list has just failed.
	result, err := AskFirst(ctx, l.client, AskPlan{IsSmall: true, IsRandom: true, Waits: true}, func(ctx context.Context, target *Server) (*View, error) {
		return l.client.SendQuery(ctx, target, pending)
	})
	if err != nil {
		return nil // The search follows.
	}
	return ConvertMirrors(result.Answer.Mirrors, protocol.MaxMirrorCount)
}

// FindIndependentCandidates returns the mirrors that IndependentSeedCount seeds name now.
func (l *locator) FindIndependentCandidates(ctx context.Context, object content.Object) (mirrors []download.Mirror) {
	if l.lookupSlots.Acquire(ctx, 1) != nil {
		return nil
	}
	defer l.lookupSlots.Release(1)
	pending := l.client.PrepareQuery(protocol.Query{Digest: &protocol.Digest{Hash: object.ID}, WithMirrors: true}, l.client.Checkpoint(), nil)
	neededCount := IndependentSeedCount
	call := func(ctx context.Context, target *Server) (*View, error) {
		return l.client.SendQuery(ctx, target, pending)
	}
	// After a failure the read keeps waiting for the busy mirrors.
	_ = CollectAnswers(ctx, l.client.Servers, AskPlan{AnswerCount: neededCount, IsSmall: true, Waits: true}, call, func(result *View) int {
		mirrors = append(mirrors, ConvertMirrors(result.Answer.Mirrors, protocol.MaxMirrorCount)...)
		neededCount--
		return neededCount
	})
	return mirrors
}

// ListServers is ListKnownServers after the renewal of an expired or missing directory.
func (l *locator) ListServers(ctx context.Context, object content.Object) []download.Mirror {
	if renewed, hasDirectory := l.renewDirectory(); renewed != nil {
		var timeout <-chan time.Time
		if hasDirectory {
			timeout = time.After(directoryRenewalTimeout)
		}
		select {
		case <-renewed:
		case <-timeout:
		case <-ctx.Done():
		case <-l.client.Lifetime.Done():
		}
	}
	return l.ListKnownServers(object.ID)
}

// ListKnownServers returns the active members at the URLs of the directory and of the holder map, and then the
// seeds. Both lists are unsigned, so each may name only one URL for a member. The servers that placement ranks come first,
// so that a search finds a holder in its first batch without any other server's view of the audits.
func (l *locator) ListKnownServers(id content.ID) []download.Mirror {
	members, isURLListed := l.client.Members.Load(), map[string]bool{}
	var servers []download.Mirror
	for _, reported := range [][]download.Mirror{l.loadDirectory(), l.client.ListMappedMirrors()} {
		isIDListed := make([]bool, len(members.Servers))
		for _, server := range reported {
			index, isMember := members.FindServer(server.ID)
			if !isMember || members.Servers[index].State != membership.ServerActive || isIDListed[index] {
				continue
			}
			isIDListed[index] = true
			if !isURLListed[server.URL] {
				isURLListed[server.URL], servers = true, append(servers, server)
			}
		}
	}
	sortByRank(servers, members, l.client.Genesis.Policy.ShardBits, id)
	for _, seed := range l.client.Servers.Seeds {
		if !isURLListed[seed.URL] {
			servers = append(servers, seed)
		}
	}
	return servers
}

// sortByRank moves the best server of each operator to the front, in the order of placement for id.
func sortByRank(servers []download.Mirror, members *membership.Membership, shardBits int, id identity.Hash) {
	priorities := map[identity.PublicKey]int{}
	ranking := placement.New(members, shardBits).RankAll(content.Shard(id, shardBits))
	for rank, index := range ranking {
		priorities[members.Servers[index].Key] = len(ranking) - rank
	}
	slices.SortStableFunc(servers, func(a, b download.Mirror) int { return priorities[b.ID] - priorities[a.ID] })
}

// loadDirectory returns the last directory, which the caller must not modify.
func (l *locator) loadDirectory() []download.Mirror {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.directory
}

// renewDirectory starts a fetch unless the directory is recent, in which case renewed is nil.
// The fetch outlives the read that caused it, since other reads wait for it too.
func (l *locator) renewDirectory() (renewed <-chan struct{}, hasDirectory bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.fetchedAt) <= DirectoryLifetime {
		return nil, l.directory != nil
	}
	renewed, finish := l.renewal.join()
	if finish != nil {
		l.client.StartBackground(func(ctx context.Context) {
			defer finish()
			l.updateDirectory(ctx)
		})
	}
	return renewed, l.directory != nil
}

// updateDirectory keeps the last known directory and membership after a failure.
func (l *locator) updateDirectory(ctx context.Context) {
	directory, err := l.client.FetchDirectory(ctx)
	if err != nil {
		return
	}
	_, _ = l.client.FetchMembership(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.directory, l.fetchedAt = slices.Collect(maps.Values(directory)), time.Now()
}
