package repairer

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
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

// The server has no claim of the shard yet. More files are blocked than the failures after which a step skips their shard.
func TestFilesThatAllHoldersBlockHideNoOtherFileOfTheirShard(t *testing.T) {
	t.Parallel()
	policy := membership.DefaultPolicy()
	policy.ShardBits = testShardBits
	f := openFixture(t, membershiptest.NewWithPolicy(7, 7, policy), 0, 0)
	objects := slices.DeleteFunc(f.publish(60<<testShardBits), func(object content.Object) bool { return f.getShard(object) != 0 })
	blocked, others := objects[:maxShardFailureCount+1], objects[maxShardFailureCount+1:]
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = f.holdings.Run(ctx) })
	f.holdings.SetAssignedShards(attestation.NewShardSet(0))
	require.WaitUntil(t, time.Minute, "the shard is incomplete", func() bool { return slices.Contains(f.holdings.IncompleteShards(), 0) })
	for _, isBlockedByAll := range []bool{false, true} {
		f.beforeRead = func(_ context.Context, request download.Request) error {
			if !slices.Contains(blocked, request.Object) {
				return nil
			}
			refusal := &download.Error{}
			for _, mirror := range request.Mirrors {
				status := http.StatusUnavailableForLegalReasons
				if mirror.ID == request.Mirrors[0].ID && !isBlockedByAll {
					status = http.StatusServiceUnavailable
				}
				refusal.Failures = append(refusal.Failures, download.Failure{Mirror: mirror, Err: &download.StatusError{Status: status}})
			}
			return refusal
		}
		f.runJob(t.Context(), &job{tasks: []task{{shard: 0}}})
		require.Equal(t, "isClaimed", f.holdings.Inventory().Shards.Contains(0), isBlockedByAll)
	}
	f.waitUntilStored(others)
	require.Equal(t, "isMissing", new(f.holdings.Inventory()).IsMissing(blocked[0].ID), true)
}
