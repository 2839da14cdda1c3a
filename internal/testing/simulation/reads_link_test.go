//go:build !race

package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	scheduling "github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// One machine of the reference network has machineReaderCount readers, which ask for about 170 MB/s.
	machineReaderCount    = 9
	machineReadsPerSecond = 150
	machineDemandMbit     = 1350
	machineLoadDuration   = 40 * time.Second
)

// slowMachine is a reader's machine that is impaired from its first read.
type slowMachine struct {
	linkImpairment
	// capacityRatio is the rate of the link over the mean demand, while the machine runs.
	capacityRatio float64
	// isStalling stops the machine for half of the time, for 50 to 250 ms at once.
	isStalling bool
}

var slowMachines = map[string]slowMachine{
	"healthy":           {capacityRatio: 3},
	"delayed":           {linkImpairment{maxAddedDelay: 250 * time.Millisecond}, 3, false},
	"stalling":          {linkImpairment{maxAddedDelay: 100 * time.Millisecond}, 4, true},
	"delayed-near-full": {linkImpairment{maxAddedDelay: 250 * time.Millisecond}, 1.15, false},
	"delayed-full":      {linkImpairment{maxAddedDelay: 250 * time.Millisecond}, 0.8, false},
	"deep-near-full":    {capacityRatio: 1.15},
	"deep-full":         {capacityRatio: 0.9},
	"deep-half":         {capacityRatio: 0.5},
	"shallow-near-full": {linkImpairment{bufferTime: 25 * time.Millisecond}, 1.15, false},
	"shallow-full":      {linkImpairment{bufferTime: 25 * time.Millisecond}, 0.9, false},
}

// slowMachineResult describes the reads of one machine.
type slowMachineResult struct {
	all, small readSummary
	// remoteShare of the received bytes came from other regions.
	remoteShare, sentRatio float64
}

func (r slowMachineResult) String() string {
	return fmt.Sprintf("all: %v; small: %v; remoteShare=%.3f sentRatio=%.3f", r.all, r.small, r.remoteShare, r.sentRatio)
}

// runSlowMachine runs the readers of one machine in eu against the reference network, with its faults and no other load.
func runSlowMachine(seed uint64, machine slowMachine) slowMachineResult {
	l := newReferenceLoad(seed, 38, 0.9, machineLoadDuration)
	link := &readerLink{linkRate: machine.capacityRatio * machineDemandMbit * bytesPerMegabit, linkImpairment: machine.linkImpairment}
	drawInterval := func() time.Duration { return time.Duration(50+l.random.IntN(200)) * time.Millisecond }
	for end := time.Duration(0); machine.isStalling && end < 2*machineLoadDuration; {
		start := end + drawInterval()
		end = start + drawInterval()
		link.stalls.starts, link.stalls.ends = append(link.stalls.starts, start), append(link.stalls.ends, end)
	}
	l.readers, l.oneShotShare = l.readers[:machineReaderCount], 0
	for _, warm := range l.readers {
		warm.readerLink = link
	}
	var remoteBytes, receivedBytes int64
	l.onRead = func(_ readRecord, _ content.Object, traces []scheduling.RequestTrace) {
		for _, trace := range traces {
			if receivedBytes += trace.ReceivedBytes; trace.Mirror.Region != testnet.RegionNames[0] {
				remoteBytes += trace.ReceivedBytes
			}
		}
	}
	l.runPoisson(machineReadsPerSecond, 0, machineLoadDuration, func() { l.startRead(l.drawFile()) })
	l.runUntil(time.Hour)
	return slowMachineResult{
		all: l.summarizeReads(selectAll), small: l.summarizeReads(func(r readRecord) bool { return r.size <= 256<<10 }),
		remoteShare: float64(remoteBytes) / float64(receivedBytes), sentRatio: l.computeSentRatio(),
	}
}

func TestSlowMachineDelaysOnlyWhatItCannotCarry(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]struct{ p99, smallP99 time.Duration }{
		"delayed-near-full": {3 * time.Second, 2 * time.Second},
		"delayed-full":      {readTimeout, 4 * time.Second},
		"deep-half":         {time.Minute, 2500 * time.Millisecond},
	} {
		result := runSlowMachine(2, slowMachines[name])
		if result.all.failedCount > 0 || result.all.p99 > limit.p99 || result.small.p99 > limit.smallP99 || result.sentRatio > 1.05 || result.remoteShare > 0.3 {
			t.Errorf("%s: %v, expected no failure, at most %+v, a sentRatio of at most 1.05 and a remoteShare of at most 0.3", name, result, limit)
		}
	}
}

// BenchmarkSlowMachine reports simulated latencies. Its own duration means nothing.
func BenchmarkSlowMachine(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(slowMachines)) {
		for seed := range uint64(3) {
			b.Run(fmt.Sprint(name, "/", seed), func(b *testing.B) {
				for b.Loop() {
					result := runSlowMachine(seed, slowMachines[name])
					for unit, value := range map[string]float64{
						"p50": float64(result.all.p50.Milliseconds()), "p99": float64(result.all.p99.Milliseconds()), "p99-small": float64(result.small.p99.Milliseconds()),
						"%late": 100 * float64(result.all.lateCount) / float64(result.all.readCount), "%remote": 100 * result.remoteShare, "sent": result.sentRatio,
					} {
						b.ReportMetric(value, unit)
					}
				}
			})
		}
	}
}
