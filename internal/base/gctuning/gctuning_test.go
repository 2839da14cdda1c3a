package gctuning

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func waitForGrowthPercent(t *testing.T, expected uint64) {
	t.Helper()
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		runtime.GC()
		metrics.Read(samples)
		if samples[0].Value.Uint64() == expected {
			return
		}
	}
	t.Fatalf("growthPercent=%d, expected %d", samples[0].Value.Uint64(), expected)
}

func TestGrowthIsLimitedOnlyWhileTheHeapIsLarge(t *testing.T) {
	t.Setenv("GOGC", "")
	Start()
	live := make([]byte, defaultTargetBytes)
	waitForGrowthPercent(t, minGrowthPercent)
	runtime.KeepAlive(live)
	waitForGrowthPercent(t, defaultGrowthPercent)
}
