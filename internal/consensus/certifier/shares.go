package certifier

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// A share takes about 1 ms, so each collector gets sharesPerSecond, and shareBurstCount at once.
// A correct one asks for up to 5 in a slot in which it collects, times maxHeaderCount.
const sharesPerSecond, shareBurstCount = 5, 15

// cachedShareCount exceeds the statements of the slots whose requests can still arrive.
const cachedShareCount = 64

// shareSigner signs statements with the voter's aggregation key.
type shareSigner struct {
	config Config
	// limiters holds a *[rate.Limiter] for each voter that has asked.
	limiters sync.Map
	// recentShares computes each share once, since all collectors of a slot ask for the same one.
	recentShares *lru.Cache[freshness.Statement, func() aggregate.Share]
}

func newShareSigner(config Config) *shareSigner {
	recentShares, _ := lru.New[freshness.Statement, func() aggregate.Share](cachedShareCount) // The size is positive.
	return &shareSigner{config: config, recentShares: recentShares}
}

// signShare returns nil if this voter has no aggregation key, or collector is no voter or exceeds its rate.
// An instant statement gets none either: few servers verify its certificate, and every voter would pay for it.
func (s *shareSigner) signShare(collector signing.PublicKey, statement freshness.Statement) aggregate.Share {
	keys := s.config.Ledger.Current().Checkpoint().VoterKeys
	if statement.IsInstant || !keys.HasAggregationKey(s.config.Key.Public()) || !slices.Contains(keys.Voters, collector) {
		return nil
	}
	if limiter, _ := s.limiters.LoadOrStore(collector, rate.NewLimiter(sharesPerSecond, shareBurstCount)); !limiter.(*rate.Limiter).Allow() {
		return nil
	}
	computeShare := sync.OnceValue(func() aggregate.Share {
		return aggregate.DeriveKey(s.config.Key).Sign(s.config.Ledger.ArchiveID(), statement)
	})
	if cached, isCached, _ := s.recentShares.PeekOrAdd(statement, computeShare); isCached {
		return cached()
	}
	return computeShare()
}

// aggregateCertificate replaces each signature of collected whose voter has a valid one in shares.
func aggregateCertificate(archiveID signing.Hash, keys membership.VoterKeys, collected freshness.Certificate, shares map[uint32]aggregate.Share) freshness.Certificate {
	collected.Aggregate = aggregate.Combine(archiveID, keys.AggregationKeys, collected.GetStatement(), shares)
	collected.Shares = slices.DeleteFunc(collected.Shares, func(share freshness.Share) bool { return collected.Aggregate.HasSigner(share.VoterIndex) })
	return collected
}
