package repairer

import (
	"context"
	"slices"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// unreadableLedger fails every scan.
type unreadableLedger struct{ Ledger }

func (unreadableLedger) ScanShard(uint32, func(ledger.ObjectRecord) bool) error { return syscall.EIO }

func TestRefusalsAreAttestedBeforeTheFirstScanSucceeds(t *testing.T) {
	archive := membershiptest.New(1, 1)
	blocked, err := blocklist.Parse([]string{"data/"})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for name, test := range map[string]struct {
		blocked                *blocklist.List
		isCapped, isRefusedAll bool
	}{"block": {blocked, false, true}, "cap": {nil, true, true}, "neither": {}} {
		s := &Service{config: Config{
			Policy: archive.Genesis.Policy, Ledger: unreadableLedger{uniformLedger{ledgertest.Open(t, archive)}},
			GetMonthlyBudget: func() (int64, bool) { return 0, test.isCapped },
		}}
		s.SetBlocked(test.blocked)
		expected := map[bool]int{true: s.config.Policy.ShardCount()}[test.isRefusedAll]
		for scanCount := range 2 {
			if actual := s.MarkRefusedShards(attestation.ShardFlags{}).Linked.Len(); actual != expected {
				t.Errorf("%s: refusedCount=%d after scanCount=%d, expected %d", name, actual, scanCount, expected)
			}
			s.trackRefusals(ctx)
		}
	}
}

func TestBlockEntriesThatNameNoFileAreListed(t *testing.T) {
	source := ledgertest.Open(t, membershiptest.New(1, 1))
	source.Publish(map[string][]byte{"data/site notes.txt": {1}})
	matched := []string{"data", "data/site notes.txt", "/files/data/site%20notes.txt", "blake3:" + content.DescribeBytes([]byte{1}).ID.String()}
	expected := []string{"dat", "data/site%20notes.txt", "Data/", "blake3:" + content.ID{1}.String()}
	blocked, err := blocklist.Parse(slices.Concat(matched, expected))
	require.NoError(t, err)
	s := &Service{config: Config{Ledger: source}}
	s.SetBlocked(blocked)
	if actual := s.ListUnmatchedBlocks(); !slices.Equal(actual, expected) {
		t.Errorf("unmatched=%q, expected %q", actual, expected)
	}
}
