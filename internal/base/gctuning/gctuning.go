// Package gctuning keeps garbage from doubling the memory of a process that has many connections.
//
// Invariant: the heap may always grow by minGrowthPercent between collections. Unlike with
// GOMEMLIMIT, a process that needs more than the target does not collect continuously.
// See journal/gateway-memory.md.
package gctuning

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// defaultTargetBytes leaves a quarter of 512 MB for the program, the runtime and fragmentation.
	defaultTargetBytes   = 384_000_000
	minGrowthPercent     = 20
	defaultGrowthPercent = 100
)

// targetBytes is 0 for the default.
var targetBytes atomic.Int64

// SetTarget replaces the heap size above which the collector runs more often, from its next cycle.
func SetTarget(byteCount int64) { targetBytes.Store(byteCount) }

// Start adjusts the collector after each of its cycles, unless GOGC is set. Call it once.
func Start() {
	if os.Getenv("GOGC") == "" {
		adjustGrowth(struct{}{})
	}
}

func adjustGrowth(struct{}) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	percent := computeGrowthPercent(int64(samples[0].Value.Uint64() + samples[1].Value.Uint64()))
	if percent != int(samples[2].Value.Uint64()) {
		debug.SetGCPercent(percent) // It stops the world.
	}
	// The next cycle finds this object unreachable. A pointer keeps it out of the tiny allocator's shared blocks.
	runtime.AddCleanup(new(*byte), adjustGrowth, struct{}{})
}

func computeGrowthPercent(liveBytes int64) int {
	percent := 100 * (cmp.Or(targetBytes.Load(), defaultTargetBytes) - liveBytes) / max(liveBytes, 1)
	return int(min(max(percent, minGrowthPercent), defaultGrowthPercent))
}
