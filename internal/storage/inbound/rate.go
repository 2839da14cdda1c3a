package inbound

import "math"

// GetBytesPerSecond returns the cap, which is infinite for a nil Limiter.
func (l *Limiter) GetBytesPerSecond() float64 {
	if l == nil {
		return math.Inf(1)
	}
	return float64(l.bucket.Limit())
}
