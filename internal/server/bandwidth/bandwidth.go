// Package bandwidth shares a server's link and its buffer memory between public responses.
//
// Invariant: the bytes that flows acquire exceed neither the monthly cap nor, by more than one
// burst, the lowest of the configured, certified and estimated rates. Audit reads are the exception.
// Package pacing makes the decisions; this one adds the clock, the sockets and the disk.
package bandwidth

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
)

// payloadBytesPerMbit is 92% of a link's rate. Packet headers take up to 6%, and the rest is
// left for audits, votes and gossip.
const payloadBytesPerMbit = 115_000

var (
	// ErrMonthlyCap means that the calendar month's bytes, in UTC, are used up.
	ErrMonthlyCap = errors.New("this server has reached its monthly bandwidth cap")
	// ErrBusy means that the response would wait too long for the link.
	ErrBusy = errors.New("this server's link is busy")
)

// RefusalError is the error of Admit.
type RefusalError struct {
	// Cause is ErrMonthlyCap or ErrBusy.
	Cause      error
	RetryAfter time.Duration
}

func (e *RefusalError) Error() string { return e.Cause.Error() + ": use another server" }
func (e *RefusalError) Unwrap() error { return e.Cause }

// Config configures a Limiter. A cap of 0 is no cap, and the zero value is usable.
type Config struct {
	BytesPerSecond, BytesPerMonth int64
	// UsageFile holds the month's count. It is used only with BytesPerMonth.
	UsageFile string
	// LinkMbit, if set, returns the certified link rate in Mbit/s, or 0.
	LinkMbit func() int
	// ProbeDelay, if set, reports whether round trips to most peers are delayed. It must not block.
	// Without it, the link's capacity is not estimated.
	ProbeDelay func() bool
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// Limiter paces the responses of one link. It is safe for concurrent use.
type Limiter struct {
	config  Config
	month   *monthlyCap
	sockets socketSet

	mutex          sync.Mutex
	queue          pacing.Queue[*Flow]
	bytesPerSecond int64
	// timer calls grantLocked at timerDeadline, unless that is zero.
	timer         *time.Timer
	timerDeadline time.Time
}

// New returns a Limiter, whose rate follows the link while Run runs.
func New(config Config) *Limiter {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	l := &Limiter{config: config, month: newMonthlyCap(config, os.ReadFile)}
	l.sockets = socketSet{sending: map[*Socket]struct{}{}, activity: make(chan struct{}, 1)}
	l.timer = time.AfterFunc(time.Hour, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.timerDeadline = time.Time{}
		l.grantLocked(time.Now())
	})
	l.timer.Stop()
	l.updateRate(0)

	register := func(name, help string, getValue func() int64) {
		promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	register("mirrormesh_bandwidth_paced_bytes_per_second", "The rate at which public responses are paced, or 0.", l.Rate)
	register("mirrormesh_bandwidth_cap_bytes_per_second", "The configured rate cap, or 0.", func() int64 { return config.BytesPerSecond })
	register("mirrormesh_bandwidth_monthly_cap_bytes", "The configured monthly cap, or 0.", func() int64 { return config.BytesPerMonth })
	register("mirrormesh_bandwidth_monthly_used_bytes", "Bytes counted against the monthly cap.", l.MonthlyBytes)
	return l
}

// updateRate applies the lowest of the known rates. estimatedRate is 0 if it is unknown.
func (l *Limiter) updateRate(estimatedRate int64) {
	var rate, certifiedRate int64
	if l.config.LinkMbit != nil {
		certifiedRate = int64(l.config.LinkMbit()) * payloadBytesPerMbit
	}
	for _, limit := range []int64{l.config.BytesPerSecond, certifiedRate, estimatedRate} {
		if limit > 0 && (rate == 0 || limit < rate) {
			rate = limit
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bytesPerSecond = rate
	l.queue.SetRate(rate)
	l.sockets.maxUnsentBytes.Store(computeMaxUnsentBytes(l.queue.QuantumBytes()))
}

// Rate returns the bytes per second at which responses are paced, or 0.
func (l *Limiter) Rate() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bytesPerSecond
}

// FreeRate returns the recently unused part of Rate: at least 1, or 0 without a rate.
func (l *Limiter) FreeRate() int64 {
	const typicalReadBytes = 1 << 20
	if l.config.BytesPerMonth > 0 && l.month.check(pacing.Plain, typicalReadBytes) != nil {
		return 1 // The monthly cap leaves nothing for readers, and 0 would mean unknown.
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queue.FreeRate(time.Now())
}

// MonthlyBytes returns the bytes counted against the current month's cap.
func (l *Limiter) MonthlyBytes() int64 { return l.month.readUsedBytes() }

// grantLocked delivers the grants that are due, and sets the timer for the next.
func (l *Limiter) grantLocked(now time.Time) {
	for {
		flow, byteCount := l.queue.Grant(now)
		if flow == nil {
			break
		}
		flow.Owner.grants <- byteCount
	}
	if next, isQueued := l.queue.NextGrantTime(); isQueued && !next.Equal(l.timerDeadline) {
		l.timerDeadline = next
		l.timer.Reset(next.Sub(now))
	}
}
