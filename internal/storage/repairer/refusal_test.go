package repairer

import (
	"context"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

type claimingHoldings struct {
	Holdings
	claimed attestation.ShardSet
}

func (h claimingHoldings) Inventory() attestation.Inventory {
	return attestation.Inventory{Shards: h.claimed}
}

// Every shard has 4 MiB, and the cap leaves 5 MiB.
func TestCappedHolderCountsForNoMoreThanItCanSend(t *testing.T) {
	archive := membershiptest.New(1, 1)
	s := &Service{config: Config{
		Policy: archive.Genesis.Policy, Ledger: uniformLedger{ledgertest.Open(t, archive)},
		Holdings:         claimingHoldings{claimed: attestation.NewShardSet(0, 1, 2, 3)},
		GetMonthlyBudget: func() (int64, bool) { return 5 << 20, true },
	}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s.trackRefusals(ctx)
	if ownCount := s.config.Holdings.Inventory().Shards.Subtract(s.MarkRefusedShards(attestation.ShardFlags{}).Linked).Len(); ownCount != 1 {
		t.Errorf("the holder counts as an own copy of shardCount=%d, and can send 1", ownCount)
	}
}
