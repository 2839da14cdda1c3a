package simulation

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// These reproduce the times to a header, and of a piece, on virtual machines whose hosts take a sixth of their CPU time.
const (
	// A machine runs for meanRunTime between stalls. Their lengths, and the factor by which machines differ, are log-normal.
	meanRunTime, medianStallTime = 60 * time.Millisecond, 4 * time.Millisecond
	stallSigma, machineSigma     = 1.4, 0.8
	// No scheduler can hide a long stall of the reader itself, so those are left out.
	maxMirrorStallTime, maxReaderStallTime = time.Second, 60 * time.Millisecond
	// The median mirror loses a packet in every lossIntervalBytes, which slows one response only.
	lossIntervalBytes  = 30 << 20
	medianRecoveryRate = 2 << 20
	recoverySigma      = 0.8
)

// machineStalls holds the intervals in which a machine neither computes nor uses its link. The zero value has none.
type machineStalls struct {
	starts, ends []time.Duration
	factor       float64
}

func drawLogNormal(random *rand.Rand, median, sigma float64) float64 {
	return median * math.Exp(sigma*random.NormFloat64())
}

func drawStalls(random *rand.Rand, duration, maxStallTime time.Duration) (m machineStalls) {
	m.factor = drawLogNormal(random, 1, machineSigma)
	for end := time.Duration(0); end < duration; {
		start := end + time.Duration(random.ExpFloat64()*float64(meanRunTime))
		end = start + min(time.Duration(drawLogNormal(random, m.factor*float64(medianStallTime), stallSigma)), maxStallTime)
		m.starts, m.ends = append(m.starts, start), append(m.ends, end)
	}
	return m
}

// findRunTime returns the earliest time from at on at which the machine runs.
func (m *machineStalls) findRunTime(at time.Duration) time.Duration {
	if index := sort.Search(len(m.ends), func(index int) bool { return m.ends[index] > at }); index < len(m.ends) && m.starts[index] <= at {
		return m.ends[index]
	}
	return at
}

// drawLoss returns the rate of a response of byteCount in bytes a second, or 0 unless its connection has had a loss.
func (m *machineStalls) drawLoss(random *rand.Rand, byteCount int64) (recoveryRate float64) {
	if m.factor == 0 || random.Float64()*lossIntervalBytes >= m.factor*float64(byteCount) {
		return 0
	}
	return drawLogNormal(random, medianRecoveryRate, recoverySigma)
}

// runOnMachine calls action after delay, or at the end of the stall that link's machine is then in.
func (w *readWorld) runOnMachine(link *readerLink, delay time.Duration, action func()) {
	w.runAfter(link.stalls.findRunTime(w.now+delay)-w.now, action)
}
