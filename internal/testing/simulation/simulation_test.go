//go:build !race

package simulation

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func getEnvironmentNumber(t *testing.T, name string, fallback uint64) uint64 {
	t.Helper()
	text := os.Getenv(name)
	if text == "" {
		return fallback
	}
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		t.Fatalf("%s=%q must be a non-negative integer", name, text)
	}
	return number
}

// runSchedules runs SCHEDULES seeds from FIRST_SEED on every core, or traces the one in SEED.
// It reports the first violation of each property, and requires each named counter to be positive.
// It stops early at a violation of the property in STOP_AT.
func runSchedules(t *testing.T, defaultCount uint64, run func(*Simulator, uint64) error, expectedCounters ...string) {
	t.Helper()
	if os.Getenv("SEED") != "" {
		simulator := NewSimulator(new(Memo))
		simulator.Trace = t.Output()
		require.NoError(t, run(simulator, getEnvironmentNumber(t, "SEED", 0)))
		return
	}
	firstSeed, scheduleCount := getEnvironmentNumber(t, "FIRST_SEED", 0), getEnvironmentNumber(t, "SCHEDULES", defaultCount)
	var (
		memo            Memo
		workers         sync.WaitGroup
		startedCount    atomic.Uint64
		mutex           sync.Mutex
		totals          = Counters{}
		violationCounts = map[Property]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			simulator := NewSimulator(&memo)
			for offset := startedCount.Add(1) - 1; offset < scheduleCount; offset = startedCount.Add(1) - 1 {
				if violation, ok := errors.AsType[*Violation](run(simulator, firstSeed+offset)); ok {
					mutex.Lock()
					violationCounts[violation.Property]++
					if violationCounts[violation.Property] == 1 {
						t.Error(violation)
					}
					if string(violation.Property) == os.Getenv("STOP_AT") {
						startedCount.Store(scheduleCount)
					}
					mutex.Unlock()
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range simulator.Counters {
				totals[name] += count
			}
		})
	}
	workers.Wait()
	t.Logf("scheduleCount=%d violations=%v", scheduleCount, violationCounts)
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[name], name)
	}
	for _, name := range expectedCounters {
		if totals[name] == 0 && scheduleCount >= defaultCount {
			t.Errorf("no schedule exercised %q", name)
		}
	}
}

func TestEpochSchedulesAreSafeAndLive(t *testing.T) {
	runSchedules(t, 1000, (*Simulator).RunEpochSchedule,
		"epochs after a round change", "crash", "unsynced write lost", "power loss of the whole mesh", "pause", "partition",
		"one-way partition", "clock jump", "empty disk", "old disk", "ledger discarded", "second copy of a key",
		"file saved", "vote claimed", "operator admitted", "operator removed", "server excluded",
		"split vote", "saved file omitted", "lock hidden", "certificate withheld", "forged certificate refused", "invalid signature",
		"aggregated quorums", "partly aggregated quorums")
}

func TestCorruptionSchedulesAreSafeAndLive(t *testing.T) {
	var expectedCounters []string
	for kind := epoch.KindProposal; kind <= epoch.KindObserved; kind++ {
		for _, field := range reflect.VisibleFields(reflect.TypeFor[epoch.Message]()) {
			expectedCounters = append(expectedCounters, formatCorruptionCounter(kind, field.Name))
		}
	}
	runSchedules(t, 1000, (*Simulator).RunCorruptionSchedule, expectedCounters...)
}

func TestGrowthSchedulesAreSafeAndLive(t *testing.T) {
	runSchedules(t, 300, (*Simulator).RunGrowthSchedule, "founder restored", "former quorum restored", "empty disk", "old disk", "ledger discarded")
}

func TestLostStateSchedulesAreSafeAndLive(t *testing.T) {
	runSchedules(t, 1000, (*Simulator).RunLostStateSchedule,
		"data directory restored", "backup without an anchor", "machine snapshot", "crash before the anchor", "witnesses appointed", "vote claimed")
}

func TestSlowSchedulesAreSafeAndLive(t *testing.T) {
	runSchedules(t, 300, (*Simulator).RunSlowSchedule, "slow build or check", "power loss of the whole mesh", "empty disk", "lock hidden")
}

func TestOutageSchedulesResumeWithTheQuorum(t *testing.T) {
	runSchedules(t, 300, (*Simulator).RunOutageSchedule, "quorum cut off", "quorum stopped")
}

func TestOverloadSchedulesResumeWithIdleVoters(t *testing.T) {
	runSchedules(t, 300, (*Simulator).RunOverloadSchedule, "epochs after a round change", "crash")
}

func TestBulkSchedulesResumeWithTheQuorum(t *testing.T) {
	runSchedules(t, 24, (*Simulator).RunBulkSchedule, "quorum cut off", "proposer stopped", "slow build or check")
}

func TestRecoverySchedulesLoseNoHistoryUnattended(t *testing.T) {
	runSchedules(t, 300, (*Simulator).RunRecoverySchedule, "machines restored", "recovery", "recovery without the log",
		"decision: import", "decision: follow", "decision: await acceptance", "decision: halt")
}

func TestStorageSchedulesAreSafeAndRecover(t *testing.T) {
	runSchedules(t, 16, (*Simulator).RunStorageSchedule, "holder killed", "emergency repair", "audit loss")
}

func TestDisplacementSchedulesKeepTheThreshold(t *testing.T) {
	runSchedules(t, 16, (*Simulator).RunDisplacementSchedule, "copy displaced", "copy displaced after a pause", "holder killed", "restart")
}

func TestSeedDeterminesTheTraceWhateverIsMemoized(t *testing.T) {
	warm := NewSimulator(new(Memo))
	for seed := range uint64(12) {
		run := (*Simulator).RunEpochSchedule
		if seed == 0 {
			run = (*Simulator).RunStorageSchedule
		}
		var traces [2]bytes.Buffer
		for index, simulator := range []*Simulator{NewSimulator(new(Memo)), warm} {
			simulator.Trace = &traces[index]
			require.NoError(t, run(simulator, seed))
		}
		if traces[0].Len() == 0 || !bytes.Equal(traces[0].Bytes(), traces[1].Bytes()) {
			t.Errorf("seed=%d: the traces differ or are empty: %d and %d bytes", seed, traces[0].Len(), traces[1].Len())
		}
	}
}

// The proposal of round 16 is lost for one of three voters, after a build of many seconds.
func TestLostSlowProposalAfterManyStalledRoundsEndsItsRound(t *testing.T) {
	if err := NewSimulator(new(Memo)).RunSlowSchedule(8574); err != nil {
		t.Error(err)
	}
}
