package verified

import (
	"io"
	"math"
	"sync/atomic"
	"time"
)

// rateHalfLife is the time in writes after which an earlier write counts half.
const rateHalfLife = 500 * time.Millisecond

// rateMeter is a writer that measures how fast its client accepts bytes. Rates are in bytes a
// second, and are defined after the first write.
type rateMeter struct {
	writer       io.Writer
	firstWriteAt time.Time
	byteCount    int64
	// recentBytes and recentSeconds are decayed sums over the writes.
	recentBytes, recentSeconds float64
	// err is the error of the last write.
	err error
}

func (m *rateMeter) Write(data []byte) (count int, err error) {
	startedAt := time.Now()
	if m.byteCount == 0 {
		m.firstWriteAt = startedAt
	}
	count, m.err = m.writer.Write(data)
	seconds := max(time.Since(startedAt), time.Microsecond).Seconds()
	decay := math.Exp2(-seconds / rateHalfLife.Seconds())
	m.recentBytes = m.recentBytes*decay + float64(count)
	m.recentSeconds = m.recentSeconds*decay + seconds
	m.byteCount += int64(count)
	return count, m.err
}

// computeClientRate leaves out the time between writes.
func (m *rateMeter) computeClientRate() float64 { return m.recentBytes / m.recentSeconds }

// computeDeliveryRate includes the waits for the source.
func (m *rateMeter) computeDeliveryRate() float64 {
	return float64(m.byteCount) / max(time.Since(m.firstWriteAt), time.Microsecond).Seconds()
}

// latencyWriter lowers minimum, which is in nanoseconds or 0, to the time until its first write.
type latencyWriter struct {
	io.Writer
	startedAt time.Time
	minimum   *atomic.Int64
}

func (w *latencyWriter) Write(data []byte) (int, error) {
	latency := int64(time.Since(w.startedAt))
	if known := w.minimum.Load(); known == 0 || latency < known {
		w.minimum.CompareAndSwap(known, latency)
	}
	return w.Writer.Write(data)
}
