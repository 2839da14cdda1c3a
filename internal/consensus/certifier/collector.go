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

// collectCertificate tries the ledger's header. After a refusal it also tries the next one, once the ledger has that.
func (c *collector) collectCertificate(ctx context.Context, request certificateRequest) (*Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	var attempts sync.WaitGroup
	var result atomic.Pointer[Proof]
	var tryHeader func(headerCount int)
	tryHeader = func(headerCount int) {
		state := c.config.Ledger.Current()
		onRefusal := sync.OnceFunc(func() {
			attempts.Go(func() {
				if headerCount < maxHeaderCount && c.config.Ledger.WaitForEpoch(ctx, state.Header.Epoch+1) == nil {
					tryHeader(headerCount + 1)
				}
			})
		})
		collected := freshness.Certificate{Header: state.Header, ExpiryUnixMilli: request.ExpiryUnixMilli, NonceRoot: request.Nonce, IsInstant: request.IsInstant}
		var aggregable map[uint32]aggregate.Share
		collected.Shares, aggregable = c.collectShares(ctx, state, collected.GetStatement(), onRefusal)
		if len(collected.Shares) >= freshness.CountRequiredShares(len(state.Voters)) {
			result.CompareAndSwap(nil, NewProof(aggregateCertificate(c.config.Ledger.ArchiveID(), state.Checkpoint().VoterKeys, collected, aggregable)))
			cancel()
		}
	}
	tryHeader(1)
	attempts.Wait()
	if proof := result.Load(); proof != nil {
		return proof, nil
	}
	return nil, fmt.Errorf("too few voters sign a freshness statement for epoch=%d", c.config.Ledger.Current().Header.Epoch)
}

// collectShares returns verified signatures, and by voter index the unverified shares that came with them.
// If one signature suffices, it then waits as long again for a quorum, which also proves the header to a reader.
func (c *collector) collectShares(ctx context.Context, state *ledger.State, statement freshness.Statement, onRefusal func()) (shares []freshness.Share, aggregable map[uint32]aggregate.Share) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt, aggregable := time.Now(), map[uint32]aggregate.Share{}
	for index, response := range callVoters[signResponse](ctx, c.config.Network, state.Voters, MethodSign, signRequest{state.Header.Epoch, statement}) {
		voter := state.Voters[index]
		if response.Signature == nil {
			c.config.NotifyEpoch(voter, response.LaterEpoch)
			onRefusal()
			continue
		}
		if _, err := signing.Assemble(voter, statement, *response.Signature).Verify(c.config.Ledger.ArchiveID()); err != nil {
			continue
		}
		shares = append(shares, freshness.Share{VoterIndex: uint32(index), Signature: *response.Signature})
		aggregable[uint32(index)] = response.Share
		if len(shares) == state.Voters.QuorumSize() {
			break
		} else if len(shares) == freshness.CountRequiredShares(len(state.Voters)) {
			time.AfterFunc(time.Since(startedAt), cancel)
		}
	}
	slices.SortFunc(shares, func(a, b freshness.Share) int { return cmp.Compare(a.VoterIndex, b.VoterIndex) })
	return shares, aggregable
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
