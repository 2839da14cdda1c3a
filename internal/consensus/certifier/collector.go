package certifier

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// collectionTimeout bounds the collection of one certificate.
	collectionTimeout = 1500 * time.Millisecond
	// maxHeaderCount bounds the headers that one collection tries, since epochs may follow each other during it.
	maxHeaderCount = 3
	// maxSignResponseBytes bounds the answer of one voter.
	maxSignResponseBytes = 512
)

// collector asks every voter for its statement.
type collector struct {
	config Config
	source *source
}

func newCollector(config Config, tasks *taskGroup) *collector {
	c := &collector{config: config}
	c.source = newSource(config, tasks, c.collectCertificate)
	return c
}

// collection is one call of [collector.collectCertificate].
type collection struct {
	*collector
	request  certificateRequest
	cancel   context.CancelFunc
	attempts sync.WaitGroup
	// triedEpochs has a key for each header that has been tried.
	triedEpochs sync.Map
	// fallback is the certificate of an epoch that too few voters have stored. It is used only if result stays nil.
	result, fallback atomic.Pointer[Proof]
}

// collectCertificate tries the ledger's header, and after a refusal also the next one. While most voters are still storing a
// large epoch, it prefers that epoch's parent, which every server can serve, for as long as a quorum signs that.
func (c *collector) collectCertificate(ctx context.Context, request certificateRequest) (*Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	run, state := &collection{collector: c, request: request, cancel: cancel}, c.config.Ledger.Current()
	run.tryHeader(ctx, state, state.Header, 1)
	run.attempts.Wait()
	if proof := cmp.Or(run.result.Load(), run.fallback.Load()); proof != nil {
		return proof, nil
	}
	return nil, fmt.Errorf("too few voters sign a freshness statement for epoch=%d", c.config.Ledger.Current().Header.Epoch)
}

// tryHeader asks the voters of state to sign header, which is the collection's headerCount-th in a row.
func (c *collection) tryHeader(ctx context.Context, state *ledger.State, header certificate.Header, headerCount int) {
	if _, isTried := c.triedEpochs.LoadOrStore(header.Epoch, true); isTried || headerCount > maxHeaderCount {
		return
	}
	onRefusal := sync.OnceFunc(func() {
		c.attempts.Go(func() { c.tryLaterHeader(ctx, header.Epoch, headerCount+1) })
	})
	collected := freshness.Certificate{Header: header, ExpiryUnixMilli: c.request.ExpiryUnixMilli, NonceRoot: c.request.Nonce, IsInstant: c.request.IsInstant}
	signatures := c.collectShares(ctx, state.Voters, signRequest{header.Epoch, collected.GetStatement()}, onRefusal)
	if collected.Shares = signatures.shares; len(collected.Shares) < freshness.CountRequiredShares(len(state.Voters)) {
		return
	}
	proof := NewProof(aggregateCertificate(c.config.Ledger.ArchiveID(), state.Checkpoint().VoterKeys, collected, signatures.aggregable))
	if signatures.unstoredCount <= len(state.Voters)-state.Voters.QuorumSize() {
		c.result.CompareAndSwap(nil, proof)
		c.cancel()
		return
	}
	c.fallback.Store(proof)
	time.AfterFunc(hedgeDelay, c.cancel) // A silent voter must not delay it.
	if parent, err := c.config.Ledger.Certificate(header.Epoch - 1); err == nil && parent.Header.NextVoterSetHash == header.NextVoterSetHash {
		c.tryHeader(ctx, state, parent.Header, maxHeaderCount)
	}
}

// tryLaterHeader tries a header after epoch once this server has verified one. It waits for no ledger that is known to be slow.
func (c *collection) tryLaterHeader(ctx context.Context, epoch uint64, headerCount int) {
	state := c.config.Ledger.Current()
	if unstored, ok := c.config.findUnstoredHeader(state); ok && state.Header.Epoch <= epoch {
		c.tryHeader(ctx, state, unstored, headerCount)
	} else if headerCount <= maxHeaderCount && c.config.Ledger.WaitForEpoch(ctx, epoch+1) == nil {
		state = c.config.Ledger.Current()
		c.tryHeader(ctx, state, state.Header, headerCount)
	}
}

// signatureSet holds the answers to one statement.
type signatureSet struct {
	// shares are verified. aggregable has, by voter index, the unverified shares that came with them.
	shares        []freshness.Share
	aggregable    map[uint32]aggregate.Share
	unstoredCount int
}

// collectShares returns once a quorum has signed, or too many have refused. If one signature
// suffices, it then waits as long again for a quorum, which also proves the header to a reader.
func (c *collector) collectShares(ctx context.Context, voters membership.VoterSet, request signRequest, onRefusal func()) signatureSet {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt, set := time.Now(), signatureSet{aggregable: map[uint32]aggregate.Share{}}
	requiredCount, possibleCount := freshness.CountRequiredShares(len(voters)), len(voters)
	for index, response := range callVoters[signResponse](ctx, c.config.Network, voters, MethodSign, request) {
		voter := voters[index]
		if response.Signature == nil {
			c.config.NotifyEpoch(voter, response.LaterEpoch)
			onRefusal()
			if possibleCount--; possibleCount < requiredCount {
				break
			}
			continue
		}
		if _, err := signing.Assemble(voter, request.Statement, *response.Signature).Verify(c.config.Ledger.ArchiveID()); err != nil {
			continue
		}
		set.shares = append(set.shares, freshness.Share{VoterIndex: uint32(index), Signature: *response.Signature})
		if set.aggregable[uint32(index)] = response.Share; response.IsUnstored {
			set.unstoredCount++
		}
		if len(set.shares) == voters.QuorumSize() {
			break
		} else if len(set.shares) == requiredCount {
			time.AfterFunc(time.Since(startedAt), cancel)
		}
	}
	slices.SortFunc(set.shares, func(a, b freshness.Share) int { return cmp.Compare(a.VoterIndex, b.VoterIndex) })
	return set
}

// callVoters calls all voters at once, and yields the index and the response of each that answers before ctx ends.
func callVoters[Response any](ctx context.Context, network transport.Network, voters membership.VoterSet, method string, request any) func(func(int, Response) bool) {
	type result struct {
		index    int
		response Response
		err      error
	}
	return func(yield func(int, Response) bool) {
		var calls sync.WaitGroup
		ctx, cancel := context.WithCancel(ctx)
		defer calls.Wait()
		defer cancel()
		encodedRequest, results := signing.Encode(request), make(chan result, len(voters))
		for index, voter := range voters {
			calls.Go(func() {
				next := result{index: index}
				encoded, err := network.Call(ctx, voter, method, encodedRequest)
				if next.err = err; err == nil {
					next.response, next.err = signing.Decode[Response](encoded[:min(len(encoded), maxSignResponseBytes)])
				}
				results <- next
			})
		}
		for range voters {
			if next := <-results; next.err == nil && !yield(next.index, next.response) {
				return
			}
		}
	}
}
