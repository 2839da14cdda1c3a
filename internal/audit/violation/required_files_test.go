package violation

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestCommitOfAStageExcusesNoReceipt(t *testing.T) {
	object := content.DescribeBytes([]byte("staged"))
	staged, published := ledger.ObjectRecord{Object: object, AddedEpoch: 5}, ledger.ObjectRecord{Object: object, AddedEpoch: 5, Path: "file"}
	committed := ledger.ObjectRecord{Object: object, AddedEpoch: 7, Path: "file"}
	for name, test := range map[string]struct {
		atDraw, atCheck ledger.ObjectRecord
		expectedCount   int
	}{
		"committed after the draw":  {staged, committed, 1},
		"committed before the draw": {committed, committed, 1},
		"discarded":                 {staged, ledger.ObjectRecord{Object: object, AddedEpoch: 5, RetiredEpoch: 7}, 0},
		"retired and added again":   {published, committed, 0},
		"purged and added again":    {staged, ledger.ObjectRecord{Object: object, AddedEpoch: 8, PurgedEpoch: 7, Path: "file"}, 0},
	} {
		policy, record, now := membership.DefaultPolicy(), test.atDraw, time.Now()
		evaluator := Evaluator{Policy: &policy, LookupID: func(content.ID) (ledger.ObjectRecord, bool, error) { return record, true, nil }}
		var required Record
		evaluator.RequireReceiptedFile(&required, object.ID, 5, signing.Incarnation{}, now)
		record = test.atCheck
		// The gap withdraws the committed file, although it would cover the epoch of the batch.
		shard := content.Shard(object.ID, policy.ShardBits)
		statement := &attestation.Statement{Epoch: 9, Inventory: attestation.Inventory{Epoch: 9, Shards: attestation.NewShardSet(shard)}}
		statement.Inventory.SetGaps(map[uint32]attestation.EpochRange{shard: {First: 5 + uint64(2*test.expectedCount), Last: 9}})
		check := evaluator.planFileCheck(&required.Receipts, statement, now.Add(policy.ReceiptGracePeriod))
		require.Equal(t, name+": challenged files", len(check.Objects), test.expectedCount)
	}
}
