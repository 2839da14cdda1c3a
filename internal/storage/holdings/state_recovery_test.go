package holdings_test

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestStoredShardsAreRecoveredWithoutTheStateFileOrAnAssignment(t *testing.T) {
	for name, quotaBytes := range map[string]int64{"full": 4096, "not full": 0} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t).start()
			objects := h.publish(20, 100)
			h.stop()
			require.ErrorIs(t, os.Remove(filepath.Join(h.config.DataDirectory, "holdings.state")), nil)
			lost := objects[0]
			require.ErrorIs(t, os.Remove(h.formatPath("objects", lost)), nil)
			h.config.QuotaBytes = quotaBytes
			h.open()
			var running sync.WaitGroup
			running.Go(func() { _ = h.Run(t.Context()) })
			h.stop = running.Wait
			for _, object := range objects {
				if shard := h.getShard(object); shard != h.getShard(lost) {
					require.WaitUntil(t, waitTimeout, "the shard is occupied", func() bool { return slices.Contains(h.SurplusShards(), shard) })
					h.waitForCoverage(quotaBytes > 0, object)
				}
			}
			require.Equal(t, "coveredCount of the lost object", h.countCovered(lost), 0)
		})
	}
}

// startUnassigned is start without an assignment, which a full or draining server has only for the shards that it claims.
func (h *harness) startUnassigned() {
	h.open()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	service := h.Service
	running.Go(func() { _ = service.Run(ctx) })
	h.stop = func() { cancel(); running.Wait() }
}

func (h *harness) deleteState() {
	h.stop()
	require.ErrorIs(h.t, os.Remove(filepath.Join(h.config.DataDirectory, "holdings.state")), nil)
}

func TestFullServerRecoversAShardThatGainedAFile(t *testing.T) {
	h := newHarness(t).start()
	stored := h.publish(100, 100)
	first := slices.MinFunc(stored, func(a, b content.Object) int { return cmp.Compare(h.getShard(a), h.getShard(b)) })
	h.deleteState()
	added := h.newObjects(1, 100)[0]
	for h.getShard(added) != h.getShard(first) {
		added = h.newObjects(1, 100)[0]
	}
	h.certify(added)
	h.config.QuotaBytes = 4096
	h.startUnassigned()
	h.waitForCoverage(true, stored...)
	require.Equal(t, "coveredCount of the added object", h.countCovered(added), 0)
}

// The server lacks one old file, and more new ones than it tracks by ID.
func TestRecoveredInventoryCoversExactlyTheStoredFiles(t *testing.T) {
	h := newHarness(t).start()
	stored := slices.Concat(h.publish(50, 100), h.publish(50, 100))
	h.deleteState()
	require.ErrorIs(t, os.Remove(h.formatPath("objects", stored[0])), nil)
	absent := h.newObjects(5*attestation.MaxMissingCount, 100)
	h.certify(absent...)
	absent, stored = append(absent, stored[0]), stored[1:]
	h.config.QuotaBytes = 4096
	for range 2 {
		h.startUnassigned()
		require.WaitUntil(t, waitTimeout, "the stored objects are claimed", func() bool {
			require.Equal(t, "coveredCount of the absent objects", h.countCovered(absent...), 0)
			return h.countCovered(stored...) == len(stored)
		})
	}
}

func TestRestartResumesTheRecoveryOfClaims(t *testing.T) {
	h := newHarness(t).start()
	stored := h.publish(20, 100)
	usedBytes, ready := h.Usage().UsedBytes, make(chan struct{})
	h.deleteState()
	h.config.QuotaBytes, h.config.Ready = 4096, ready
	h.startUnassigned()
	require.WaitUntil(t, waitTimeout, "the objects are counted", func() bool { return h.Usage().UsedBytes >= usedBytes })
	time.Sleep(100 * time.Millisecond) // The count ends, and the recovery waits for the ledger.
	h.stop()
	close(ready)
	h.startUnassigned()
	h.waitForCoverage(true, stored...)
}

func TestDrainSurvivesTheLossOfTheStateFile(t *testing.T) {
	h := newHarness(t).start()
	stored := h.publish(20, 100)
	h.requireFinished(h.measureReplicatedDrain(), true)
	h.deleteState()
	h.startUnassigned()
	require.Equal(t, "isDraining", h.IsDraining(), true)
	h.waitForCoverage(true, stored...)
	require.ErrorIs(t, h.SetDraining(false), nil)
	h.deleteState()
	h.open()
	require.Equal(t, "isDraining after the cancellation", h.IsDraining(), false)
}

// The record is older than the state file, as after a failed write.
func TestStateFileCorrectsTheDrainRecord(t *testing.T) {
	for _, expected := range []bool{false, true} {
		h := newHarness(t)
		h.open()
		path := filepath.Join(h.config.DataDirectory, "drain.state")
		require.ErrorIs(t, h.SetDraining(!expected), nil)
		staleRecord, err := os.ReadFile(path)
		require.ErrorIs(t, cmp.Or(err, h.SetDraining(expected), os.WriteFile(path, staleRecord, 0o600)), nil)
		h.open()
		require.Equal(t, "isDraining", h.IsDraining(), expected)
		h.deleteState()
		h.open()
		require.Equal(t, "isDraining without the state file", h.IsDraining(), expected)
	}
}
