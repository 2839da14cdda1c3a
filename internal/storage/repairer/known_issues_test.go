package repairer

import (
	"context"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// Every shard has 4 MiB, and the cap leaves 5 MiB.
func TestKnownIssueCappedHolderCountsForMoreThanItCanSend(t *testing.T) {
	archive := membershiptest.New(1, 1)
	s := &Service{config: Config{
		Policy: archive.Genesis.Policy, Ledger: uniformLedger{ledgertest.Open(t, archive)},
		GetMonthlyBudget: func() (int64, bool) { return 5 << 20, true },
	}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s.trackRefusals(ctx)
	ownCount := s.config.Policy.ShardCount() - s.MarkRefusedShards(attestation.ShardFlags{}).Linked.Len()
	knownissue.ExpectFailure(t, ownCount <= 1, "the holder counts as an own copy of shardCount=%d, and can send 1", ownCount)
}
