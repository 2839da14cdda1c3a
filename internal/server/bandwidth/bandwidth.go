// Package bandwidth caps the bytes that a server sends to readers.
//
// Invariant: the bytes that Wait has allowed exceed neither the monthly cap nor
// the rate by more than one burst. The monthly count survives a restart; a crash
// forgets at most the last 10 seconds of it.
package bandwidth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

const (
	saveInterval = 10 * time.Second
	usageVersion = 1
	monthLayout  = "2006-01"
)

// ErrMonthlyCap means that the calendar month's bytes, in UTC, are used up.
var ErrMonthlyCap = errors.New("this server has reached its monthly bandwidth cap")

// ErrRateCap means that too many readers already share the rate.
var ErrRateCap = errors.New("this server has reached its bandwidth cap")

// Config configures a Limiter. A cap of 0 is no cap.
type Config struct {
	BytesPerSecond, BytesPerMonth int64
	// UsageFile holds the month's count. It is used only with BytesPerMonth.
	UsageFile string
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

type usage struct {
	Version   int    `json:"version"`
	Month     string `json:"month"`
	ByteCount int64  `json:"byte_count"`
}

// Limiter is safe for concurrent use.
type Limiter struct {
	config Config
	// rate is nil without BytesPerSecond.
	rate      *rate.Limiter
	chunkSize int64

	mutex     sync.Mutex
	usage     usage
	saveTimer *time.Timer
	// saveMutex orders the writes of UsageFile.
	saveMutex sync.Mutex
}

// New returns a Limiter, or nil if config has no cap. An unreadable UsageFile is
// logged and counts as an unused month.
func New(config Config) *Limiter {
	if config.BytesPerSecond <= 0 && config.BytesPerMonth <= 0 {
		return nil
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	l := &Limiter{config: config, chunkSize: 256 << 10}
	if config.BytesPerSecond > 0 {
		l.chunkSize = min(max(config.BytesPerSecond/50, 4<<10), l.chunkSize)
		l.rate = rate.NewLimiter(rate.Limit(config.BytesPerSecond), int(max(config.BytesPerSecond/10, l.chunkSize)))
	}
	if config.BytesPerMonth > 0 {
		if err := l.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			l.usage = usage{}
			config.Logger.Warn("the monthly bandwidth count starts at 0", "file", config.UsageFile, "error", err)
		}
	}
	l.registerMetrics()
	return l
}

func (l *Limiter) registerMetrics() {
	register := func(name, help string, getValue func() int64) {
		promauto.With(l.config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	register("mirrormesh_bandwidth_cap_bytes_per_second", "The configured rate cap, or 0.", func() int64 { return l.config.BytesPerSecond })
	register("mirrormesh_bandwidth_monthly_cap_bytes", "The configured monthly cap, or 0.", func() int64 { return l.config.BytesPerMonth })
	register("mirrormesh_bandwidth_monthly_used_bytes", "Bytes counted against the monthly cap.", l.MonthlyBytes)
}

func (l *Limiter) load() error {
	data, err := os.ReadFile(l.config.UsageFile)
	if err == nil {
		err = json.Unmarshal(data, &l.usage)
	}
	if err == nil && l.usage.Version != usageVersion {
		err = fmt.Errorf("version=%d, expected %d", l.usage.Version, usageVersion)
	}
	if err == nil && l.usage.ByteCount < 0 {
		err = fmt.Errorf("byte_count=%d must not be negative", l.usage.ByteCount)
	}
	return err
}

// ChunkSize is the most that one call of Wait may ask for.
func (l *Limiter) ChunkSize() int64 { return l.chunkSize }

// Admit decides whether a response of length bytes may start. It refuses one
// whose first chunk would wait longer than maxDelay, and says when to try again.
func (l *Limiter) Admit(length int64, maxDelay time.Duration) (retryAfter time.Duration, err error) {
	now := time.Now().UTC()
	if l.config.BytesPerMonth > 0 && length > l.config.BytesPerMonth-l.MonthlyBytes() {
		return time.Date(now.Year(), now.Month()+1, 1, 0, 0, 0, 0, time.UTC).Sub(now), ErrMonthlyCap
	}
	if l.rate != nil {
		if delay := time.Duration(-l.rate.TokensAt(now) / float64(l.config.BytesPerSecond) * float64(time.Second)); delay > maxDelay {
			return delay, ErrRateCap
		}
	}
	return 0, nil
}

// Wait returns when byteCount more bytes may be sent, and counts them.
func (l *Limiter) Wait(ctx context.Context, byteCount int64) error {
	if l.rate != nil {
		if err := l.rate.WaitN(ctx, int(byteCount)); err != nil {
			return err
		}
	}
	if l.config.BytesPerMonth <= 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startMonthLocked()
	if byteCount > l.config.BytesPerMonth-l.usage.ByteCount {
		return ErrMonthlyCap
	}
	l.usage.ByteCount += byteCount
	if l.saveTimer == nil {
		l.saveTimer = time.AfterFunc(saveInterval, l.Save)
	}
	return nil
}

// MonthlyBytes returns the count of the current month.
func (l *Limiter) MonthlyBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startMonthLocked()
	return l.usage.ByteCount
}

func (l *Limiter) startMonthLocked() {
	if month := time.Now().UTC().Format(monthLayout); month != l.usage.Month {
		l.usage = usage{Version: usageVersion, Month: month}
	}
}

// Save writes the monthly count if it has changed. A failure is logged.
func (l *Limiter) Save() {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	l.mutex.Lock()
	current, timer := l.usage, l.saveTimer
	l.saveTimer = nil
	l.mutex.Unlock()
	if timer == nil {
		return
	}
	timer.Stop()
	data, err := json.Marshal(current)
	if err == nil {
		err = durable.WriteFile(l.config.UsageFile, data, 0o644)
	}
	if err != nil {
		l.config.Logger.Warn("the monthly bandwidth count was not saved", "file", l.config.UsageFile, "error", err)
	}
}
