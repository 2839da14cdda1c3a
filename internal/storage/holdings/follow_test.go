package holdings_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// scanCountingLedger counts the scans of all changed entries.
type scanCountingLedger struct {
	holdings.Ledger
	scanCount atomic.Int64
}

func (l *scanCountingLedger) ScanAdded(afterEpoch uint64, isSelected func(content.ID) bool, visit func(ledger.ObjectRecord) bool) error {
	l.scanCount.Add(1)
	return l.Ledger.ScanAdded(afterEpoch, isSelected, visit)
}

func TestHolderOfFewShardsFollowsACommitByItsOwnShards(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.ShardBits = 5 })
	counting := &scanCountingLedger{Ledger: h.ledger}
	h.config.Ledger = counting
	h.start().SetAssignedShards(attestation.NewShardSet(0))
	objects := h.newObjects(600, 10)
	own := slices.DeleteFunc(slices.Clone(objects), func(object content.Object) bool { return h.getShard(object) != 0 })
	h.upload(own[1:]...)
	h.certify(own[1])
	h.waitForCoverage(true, own[1])
	var operations []changeset.Operation
	for _, object := range slices.DeleteFunc(objects, func(object content.Object) bool { return object == own[1] }) {
		operations = append(operations, changeset.Operation{Kind: changeset.Add, Path: object.ID.String(), Object: object})
	}
	requireExactInventory := func(step string) {
		require.WaitUntil(t, waitTimeout, "the inventory has followed the "+step, func() bool {
			return h.Inventory().Epoch == h.ledger.Current().Header.Epoch && h.countCovered(own[1:]...) == len(own)-1
		})
		require.Equal(t, "covered absent objects after the "+step, h.countCovered(own[0]), 0)
	}
	commit := h.ledger.Stage("stage", operations...)
	requireExactInventory("batch")
	counting.scanCount.Store(0)
	h.ledger.Advance(h.ledger.SignStageChange(commit))
	requireExactInventory("commit")
	require.Equal(t, "scanCount", counting.scanCount.Load(), 0)
}
