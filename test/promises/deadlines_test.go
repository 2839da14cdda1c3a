package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history/recorder"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// The faults of [schedule.runCycle] end before the checker's deadlines, which do not shrink with the acceleration.
func TestDeadlinesHoldUnderLastingFaults(t *testing.T) {
	// faultDuration exceeds the 150 s in which a repair must finish, after the failed holders have stopped counting.
	const faultDuration = 170 * time.Second
	network := startNetwork(t, testnet.Topology{Seed: *seed, OperatorCount: 10, ServerCount: 18, Acceleration: 10}, "")
	recording := startRecording(t, network, "record.jsonl", recorder.Options{
		Seed: *seed, ReadsPerSecond: 10, WritesPerSecond: 1, FileCount: 256, ObserverCount: 8,
	})
	faults := newSchedule(t, network)
	for range 2 {
		faults.startCheat(t.Context(), 2)
	}
	faults.applyFault(t.Context(), "kill", network.Kill, faults.selectServers(3, 4), 0)
	require.NoError(t, testnet.Sleep(t.Context(), faultDuration))
	require.NoError(t, faults.checkProcesses())
	_, report := recording.stopAndRequireNoViolation(t)
	// P4 need not have a case: repairs can finish before any count falls below 4.
	for _, promise := range []string{history.PromiseExclusion, history.PromiseCheats, history.PromiseHolderCredit} {
		if slices.Contains(report.ListUnexercised(), promise) {
			t.Errorf("the faults did not exercise %q", promise)
		}
	}
}
