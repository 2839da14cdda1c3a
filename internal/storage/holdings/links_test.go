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
)

func TestCopiesOfLinksLeaveSpaceForUploads(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) { policy.ShardBits, policy.EpochInterval = 1, time.Hour })
	root := t.TempDir()
	objects := slices.DeleteFunc(h.newObjects(60, 100_000), func(object content.Object) bool { return h.getShard(object) != 0 })[:12]
	for _, object := range objects {
		requireError(t, os.WriteFile(filepath.Join(root, object.ID.String()), h.contents[object.ID], 0o644), nil)
	}
	h.certify(objects...)
	h.config.AdoptDirectories, h.config.QuotaBytes = []string{root}, 1_000_000
	h.start().waitForCoverage(true, objects...)
	requireOutcome := func(description string, urgent attestation.ShardSet, expectedCopyCount int) {
		t.Helper()
		waitUntil(t, description, func() bool {
			h.SetOwnCopyShards(h.getAllShards(), urgent)
			flags := h.ShardFlags()
			return flags.Oversized.Contains(0) == (expectedCopyCount == 0) && flags.Linked.Contains(0) == (expectedCopyCount == 0)
		})
		copies := slices.DeleteFunc(slices.Clone(objects), func(object content.Object) bool {
			_, err := os.Readlink(h.formatPath("objects", object))
			return err == nil
		})
		requireEqual(t, "copyCount", len(copies), expectedCopyCount)
		requireEqual(t, "isFull", h.IsFull(), false)
	}
	requireOutcome("a shard above the quota is declined", h.getAllShards(), 0)

	for _, object := range objects[8:] {
		h.ledger.Retire("test", object.ID.String())
	}
	objects = objects[:8]
	requireOutcome("a shard that needs the headroom is declined", attestation.ShardSet{}, 0)
	requireOutcome("an urgent shard is copied", h.getAllShards(), 8)
}
