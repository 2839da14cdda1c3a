package audit

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestServerWithAGapIsNoHolderOfBytesThatItMayHaveWithdrawn(t *testing.T) {
	retainedID, otherID := content.ID{0, 1}, content.ID{0, 2}
	prefix := attestation.GetIDPrefix(retainedID)
	inventory := attestation.Inventory{Epoch: 9, Shards: attestation.NewShardSet(0), Retained: attestation.EncodeIDRanges([]attestation.IDRange{{First: prefix, Last: prefix}})}
	inventory.SetGaps(map[uint32]attestation.EpochRange{0: {First: 3, Last: 4}})
	snapshot := NewSnapshot(time.Time{}, membershiptest.New(1, 1).Genesis.Members, 1, []*ServerStatus{{State: Verified, Claimed: inventory, Audited: inventory}})
	for name, test := range map[string]struct {
		id             content.ID
		epoch          uint64
		hasEntryEpochs bool
		// expected has the counts of holders, of unknown ones and of claimants.
		expected [3]int
	}{
		"entry before the gap":         {otherID, 2, true, [3]int{1, 0, 1}},
		"entry in the gap":             {otherID, 3, true, [3]int{0, 0, 0}},
		"entry after the gap":          {otherID, 7, true, [3]int{0, 1, 1}},
		"retained entry after the gap": {retainedID, 7, true, [3]int{1, 0, 1}},
		"object after the gap":         {otherID, 7, false, [3]int{1, 0, 1}},
		"object after the inventory":   {otherID, 10, false, [3]int{0, 0, 1}},
	} {
		resolver := NewResolver(t.Context(), snapshot, QueryWaitLimit)
		resolver.HasEntryEpochs = test.hasEntryEpochs
		report := DescribeHolders(resolver, content.Object{ID: test.id}, test.epoch)
		require.Equal(t, name, [3]int{report.OperatorCount, report.UnknownOperatorCount, report.ClaimedOperatorCount}, test.expected)
	}
}
