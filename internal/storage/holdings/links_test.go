package holdings_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestCopiesOfLinksLeaveSpaceForUploads(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.ShardBits, policy.EpochInterval = 1, time.Hour })
	root := t.TempDir()
	objects := slices.DeleteFunc(h.newObjects(60, 100_000), func(object content.Object) bool { return h.getShard(object) != 0 })[:12]
	for _, object := range objects {
		require.ErrorIs(t, os.WriteFile(filepath.Join(root, object.ID.String()), h.contents[object.ID], 0o644), nil)
	}
	h.certify(objects...)
	h.config.AdoptDirectories, h.config.QuotaBytes = []string{root}, 1_000_000
	h.start().waitForCoverage(true, objects...)
	requireOutcome := func(description string, urgent attestation.ShardSet, expectedCopyCount int) {
		t.Helper()
		require.WaitUntil(t, waitTimeout, description, func() bool {
			h.SetOwnCopyShards(h.getAllShards(), urgent)
			flags := h.ShardFlags()
			return flags.Oversized.Contains(0) == (expectedCopyCount == 0) && flags.Linked.Contains(0) == (expectedCopyCount == 0)
		})
		copies := slices.DeleteFunc(slices.Clone(objects), func(object content.Object) bool {
			_, err := os.Readlink(h.formatPath("objects", object))
			return err == nil
		})
		require.Equal(t, "copyCount", len(copies), expectedCopyCount)
		require.Equal(t, "isFull", h.IsFull(), false)
	}
	requireOutcome("a shard above the quota is declined", h.getAllShards(), 0)

	for _, object := range objects[8:] {
		h.ledger.Retire("test", object.ID.String())
	}
	objects = objects[:8]
	requireOutcome("a shard that needs the headroom is declined", attestation.ShardSet{}, 0)
	requireOutcome("an urgent shard is copied", h.getAllShards(), 8)
}

func TestFirstCopiesPrecedeOthersAndKeepTheirSpace(t *testing.T) {
	for name, first := range map[string][]uint32{"first": {1}, "reserved": nil} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, func(policy *membership.Policy) { policy.ShardBits, policy.EpochInterval = 2, time.Hour })
			root := t.TempDir()
			// The quota holds shard 0 or shard 1, and shard 2 in addition.
			remainingCounts := map[uint32]int{0: 5, 1: 5, 2: 1}
			objects := slices.DeleteFunc(h.newObjects(120, 100_000), func(object content.Object) bool {
				remainingCounts[h.getShard(object)]--
				return remainingCounts[h.getShard(object)] < 0
			})
			for _, object := range objects {
				require.ErrorIs(t, os.WriteFile(filepath.Join(root, object.ID.String()), h.contents[object.ID], 0o644), nil)
			}
			h.certify(objects...)
			h.config.AdoptDirectories, h.config.QuotaBytes = []string{root}, 1_100_000
			h.start().waitForCoverage(true, objects...)
			waitForCopy := func(shard uint32, first []uint32) {
				t.Helper()
				h.SetFirstCopyShards(first, attestation.NewShardSet(1))
				require.WaitUntil(t, waitTimeout, "the shard is copied or declined", func() bool {
					h.SetOwnCopyShards(h.getAllShards(), attestation.ShardSet{})
					flags := h.ShardFlags()
					return !flags.Linked.Contains(shard) || flags.Oversized.Contains(shard)
				})
			}
			waitForCopy(2, first)
			waitForCopy(1, []uint32{1})
			require.Equal(t, "linked shards", h.ShardFlags().Linked.Equal(attestation.NewShardSet(0)), true)
		})
	}
}
