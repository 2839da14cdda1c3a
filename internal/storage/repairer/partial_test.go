package repairer

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestFilesOfALaggingSoleHolderAreCopiedAndClaimed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 10)
	older := f.publish(100)
	shard := f.getShard(older[slices.IndexFunc(older, func(object content.Object) bool { return f.getRank(f.getShard(object), 0) == 7 })])
	isInOtherShard := func(object content.Object) bool { return f.getShard(object) != shard }
	olderEpoch, ranking := f.ledger.Current().Header.Epoch, f.table.RankFirst(shard, 7)
	f.edit(func() { f.epochs[int(ranking[0])] = olderEpoch })
	older, newer := slices.DeleteFunc(older, isInOtherShard), slices.DeleteFunc(f.publish(100), isInOtherShard)
	require.WaitUntil(f.t, time.Minute, "the new files are due", func() bool { return f.Status().FilesByHolderCount[6] > 0 })
	f.edit(func() {
		f.beforeRead = func(ctx context.Context, request download.Request) error {
			if slices.Contains(newer, request.Object) {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		for _, index := range ranking[1:] {
			f.failed[int(index)] = true
		}
	})
	f.waitUntilStored(older)
	inventory := f.holdings.Inventory()
	if len(newer) == 0 || slices.ContainsFunc(newer, func(object content.Object) bool { return !inventory.IsMissing(object.ID) }) {
		t.Errorf("inventory lists %d missing files, expected the %d without a holder", len(inventory.Missing), len(newer))
	}
	f.edit(func() { f.beforeRead = nil })
	f.waitUntilStored(newer)
}
