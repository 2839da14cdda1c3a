package certifier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// A fetch asks up to maxUpstreamCount voters: the next one after a failure, or after hedgeDelay.
	maxUpstreamCount = 3
	hedgeDelay       = slotDuration / 2
	fetchTimeout     = 2 * slotDuration
)

// maxPathLengths bounds the nonce path of a response, by method, so that the trees of later servers keep it within [freshness.MaxNoncePathLength].
var maxPathLengths = map[string]int{MethodCollect: freshness.MaxNonceTreeDepth, MethodRelay: 2 * freshness.MaxNonceTreeDepth}

var errEarlierSlot = errors.New("the certificate is that of an earlier slot")

// fetcher obtains certificates from other servers. A voter asks the collectors of the slot, and any
// other server asks a near voter, so a collector sends each certificate only to the voters.
type fetcher struct {
	config Config
	source *source
	// failureCount counts the fetches since the last successful one, the last of them at failedAt.
	failureCount atomic.Int64
	failedAt     atomic.Pointer[time.Time]
	// relay is the voter that supplied the last certificate.
	relay atomic.Pointer[signing.PublicKey]
	// lastExpiryUnixMilli is that of the last slot that has been requested.
	lastExpiryUnixMilli atomic.Int64
}

func newFetcher(config Config, tasks *taskGroup) *fetcher {
	f := &fetcher{config: config}
	f.source = newSource(config, tasks, f.fetchCertificate)
	return f
}

// isFailing reports whether the fetches of the last slots have failed.
func (f *fetcher) isFailing() bool {
	failedAt := f.failedAt.Load()
	return failedAt != nil && time.Since(*failedAt) < fetchTimeout+slotDuration
}

// fetchCertificate returns the first certificate that satisfies request. With an error it may return
// one that has valid signatures, and an expiry that the local clock did not expect.
func (f *fetcher) fetchCertificate(ctx context.Context, request certificateRequest) (best *Proof, err error) {
	type result struct {
		voter signing.PublicKey
		proof *Proof
		err   error
	}
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer calls.Wait()
	defer cancel()
	method, upstreams, initialCount := f.selectUpstreams(f.config.Ledger.Current(), f.recordRequest(request))
	results, delay := make(chan result, len(upstreams)), hedgeDelay
	if request.hasNonce() {
		delay += nonceBatchInterval // It may wait for a batch.
	}
	for startedCount, finishedCount := 0, 0; finishedCount < len(upstreams); {
		var hedgeTimer <-chan time.Time
		for endCount := min(max(startedCount+1, initialCount), len(upstreams)); startedCount < endCount; {
			voter := upstreams[startedCount]
			startedCount, hedgeTimer = startedCount+1, time.After(delay)
			calls.Go(func() {
				proof, err := f.callUpstream(ctx, voter, method, request)
				results <- result{voter, proof, err}
			})
		}
		select {
		case <-hedgeTimer:
		case next := <-results:
			finishedCount, err = finishedCount+1, next.err
			if err == nil {
				f.relay.Store(&next.voter)
				f.failureCount.Store(0)
				f.failedAt.Store(nil)
				return next.proof, nil
			}
			if next.proof != nil && (best == nil || next.proof.ExpiryUnixMilli > best.ExpiryUnixMilli) {
				best = next.proof
			}
		}
	}
	f.failureCount.Add(1)
	if best == nil { // Otherwise a nonce is tried next.
		f.failedAt.Store(new(time.Now()))
	}
	return best, err
}

// recordRequest reports whether request asks for the first slot after an idle period, so that readers wait for it.
func (f *fetcher) recordRequest(request certificateRequest) (isAwaited bool) {
	return !request.hasNonce() && request.ExpiryUnixMilli-f.lastExpiryUnixMilli.Swap(request.ExpiryUnixMilli) >= freshness.Lifetime.Milliseconds()
}

// selectUpstreams returns the voters to ask, in order, and the first initialCount at once. While fetches fail it returns one, as many as a healthy mesh needs.
func (f *fetcher) selectUpstreams(state *ledger.State, isAwaited bool) (method string, upstreams []signing.PublicKey, initialCount int) {
	self, failureCount := f.config.Key.Public(), int(f.failureCount.Load())
	method, upstreams = MethodCollect, slices.Clone(state.Voters)
	isVoter := slices.Contains(upstreams, self)
	if isVoter {
		// Every voter draws the same order.
		random := rand.New(rand.NewPCG(uint64(f.source.getSlotKey().expiryUnixMilli), 0))
		random.Shuffle(len(upstreams), func(a, b int) { upstreams[a], upstreams[b] = upstreams[b], upstreams[a] })
		if freshness.HasSoleSigner(len(upstreams)) && !f.isFailing() { // Its own statement takes no round trip.
			ownIndex := slices.Index(upstreams, self)
			upstreams[0], upstreams[ownIndex] = self, upstreams[0]
		}
	} else {
		method = MethodRelay
		f.sortRelays(state, upstreams)
	}
	isUnreachable := func(voter signing.PublicKey) bool { return voter != self && !f.config.Network.IsReachable(voter) }
	if reachable := slices.DeleteFunc(slices.Clone(upstreams), isUnreachable); len(reachable) > 0 {
		upstreams = reachable
	}
	switch {
	case !f.isFailing():
		// If the whole mesh was idle, a near collector saves a long round trip. Otherwise the first one already has the certificate.
		initialCount = 1
		if nearIndex := findNearVoter(state, self, upstreams); isVoter && isAwaited && nearIndex > 0 {
			upstreams[1], upstreams[nearIndex], initialCount = upstreams[nearIndex], upstreams[1], 2
		}
		return method, upstreams[:min(len(upstreams), maxUpstreamCount)], initialCount
	case isVoter:
		return method, upstreams[:1], 1
	default:
		return method, upstreams[failureCount%len(upstreams):][:1], 1
	}
}

// findNearVoter returns the index of the first of voters in the region of self, or -1.
func findNearVoter(state *ledger.State, self signing.PublicKey, voters []signing.PublicKey) int {
	findRegion := func(key signing.PublicKey) string {
		if index, isMember := state.Members.FindServer(key); isMember {
			return state.Members.Servers[index].Region
		}
		return ""
	}
	ownRegion := findRegion(self)
	return slices.IndexFunc(voters, func(voter signing.PublicKey) bool { return findRegion(voter) == ownRegion })
}

// sortRelays puts first the last relay, then the voter of this server's operator, then those of its region.
func (f *fetcher) sortRelays(state *ledger.State, voters []signing.PublicKey) {
	members, lastRelay := state.Members, f.relay.Load()
	ownIndex, isMember := members.FindServer(f.config.Key.Public())
	getRank := func(voter signing.PublicKey) int {
		switch index, _ := members.FindServer(voter); {
		case lastRelay != nil && voter == *lastRelay:
			return 0
		case isMember && members.Servers[index].OperatorIndex == members.Servers[ownIndex].OperatorIndex:
			return 1
		case isMember && members.Servers[index].Region == members.Servers[ownIndex].Region:
			return 2
		}
		return 3
	}
	rand.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	slices.SortStableFunc(voters, func(a, b signing.PublicKey) int { return cmp.Compare(getRank(a), getRank(b)) })
}

// callUpstream returns a proof only if its signatures are valid, and an error unless it satisfies request.
func (f *fetcher) callUpstream(ctx context.Context, voter signing.PublicKey, method string, request certificateRequest) (*Proof, error) {
	encoded, err := f.config.Network.Call(ctx, voter, method, signing.Encode(request))
	if err != nil {
		return nil, err
	}
	received, err := freshness.ParseCertificate(encoded)
	if err == nil {
		f.config.NotifyEpoch(voter, received.Header.Epoch)
		err = f.verifyCertificate(ctx, received)
	}
	hasExpiry := !request.hasNonce() || (request.IsInstant && received.ExpiryUnixMilli != 0)
	switch {
	case err != nil:
	case hasExpiry && (len(received.NoncePath) > 0 || received.ExpiryUnixMilli == 0):
		err = fmt.Errorf("%w: it has a nonce that was not requested", freshness.ErrInvalid)
	case hasExpiry:
	case len(received.NoncePath) > maxPathLengths[method]:
		err = fmt.Errorf("%w: noncePathLength=%d exceeds %d", freshness.ErrInvalid, len(received.NoncePath), maxPathLengths[method])
	case request.IsInstant:
		err = received.CheckInstant(request.Nonce)
	default:
		err = received.CheckNonce(request.Nonce)
	}
	if err != nil {
		return nil, fmt.Errorf("%s on server %s: %w", method, voter, err)
	}
	if hasExpiry {
		_, now := f.config.ReadClock()
		if _, err = received.CheckExpiry(now); err == nil && received.ExpiryUnixMilli < request.ExpiryUnixMilli {
			err = errEarlierSlot
		}
	}
	return &Proof{received, encoded}, err
}

// verifyCertificate checks the signatures, and that the ledger does not contradict the header.
func (f *fetcher) verifyCertificate(ctx context.Context, received freshness.Certificate) error {
	header, store := received.Header, f.config.Ledger
	if header.NextVoterSetHash != store.Current().Header.NextVoterSetHash {
		if err := store.WaitForEpoch(ctx, header.Epoch); err != nil {
			return err
		}
	}
	state := store.Current()
	if storedHash, err := state.History.FindHeaderHash(header.Epoch); header.RecordHash != state.Header.RecordHash || (err == nil && storedHash != header.Hash()) {
		return fmt.Errorf("%w: its header of epoch=%d is of another history than the ledger", freshness.ErrInvalid, header.Epoch)
	}
	return received.Verify(store.ArchiveID(), state.Checkpoint().VoterKeys)
}
