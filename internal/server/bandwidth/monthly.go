package bandwidth

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
)

const (
	saveInterval = 10 * time.Second
	usageVersion = 1
	monthLayout  = "2006-01"
	// reservedMonthDivisor gives the last part of the cap, which only repair and saves may use.
	reservedMonthDivisor = 10
)

type usage struct {
	Version   int    `json:"version"`
	Month     string `json:"month"`
	ByteCount int64  `json:"byte_count"`
}

// monthlyCap counts the file bytes of a calendar month. The count survives a restart; a crash
// forgets at most the last saveInterval of it. It is safe for concurrent use.
type monthlyCap struct {
	config Config

	mutex     sync.Mutex
	usage     usage
	saveTimer *time.Timer
	// saveMutex orders the writes of UsageFile.
	saveMutex sync.Mutex
}

// newMonthlyCap logs an unreadable UsageFile, and counts it as an unused month.
func newMonthlyCap(config Config) *monthlyCap {
	m := &monthlyCap{config: config}
	if config.BytesPerMonth <= 0 {
		return m
	}
	if err := m.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.usage = usage{}
		config.Logger.Warn("the monthly bandwidth count starts at 0", "file", config.UsageFile, "error", err)
	}
	return m
}

func (m *monthlyCap) load() error {
	data, err := os.ReadFile(m.config.UsageFile)
	if err == nil {
		err = json.Unmarshal(data, &m.usage)
	}
	if err == nil && m.usage.Version != usageVersion {
		err = fmt.Errorf("version=%d, expected %d", m.usage.Version, usageVersion)
	}
	if err == nil && m.usage.ByteCount < 0 {
		err = fmt.Errorf("byte_count=%d must not be negative", m.usage.ByteCount)
	}
	return err
}

// fitsLocked reports whether class may send byteCount more bytes.
func (m *monthlyCap) fitsLocked(class pacing.Class, byteCount int64) bool {
	return byteCount <= m.getRemainingLocked(class)
}

// getRemainingLocked returns the bytes that class may still send, which is negative past its limit.
func (m *monthlyCap) getRemainingLocked(class pacing.Class) int64 {
	m.startMonthLocked()
	limit := m.config.BytesPerMonth
	if class != pacing.Reserved {
		limit -= limit / reservedMonthDivisor
	}
	return limit - m.usage.ByteCount
}

// GetMonthlyBudget returns the file bytes that readers may still get this month, if there is a monthly cap.
func (l *Limiter) GetMonthlyBudget() (remainingBytes int64, isCapped bool) {
	l.month.mutex.Lock()
	defer l.month.mutex.Unlock()
	return max(0, l.month.getRemainingLocked(pacing.Plain)), l.config.BytesPerMonth > 0
}

// check returns a *RefusalError unless class may send byteCount more bytes.
func (m *monthlyCap) check(class pacing.Class, byteCount int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.fitsLocked(class, byteCount) {
		return nil
	}
	now := time.Now().UTC()
	return &RefusalError{Cause: ErrMonthlyCap, RetryAfter: time.Date(now.Year(), now.Month()+1, 1, 0, 0, 0, 0, time.UTC).Sub(now)}
}

// charge counts byteCount, or returns ErrMonthlyCap.
func (m *monthlyCap) charge(class pacing.Class, byteCount int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.fitsLocked(class, byteCount) {
		return ErrMonthlyCap
	}
	m.usage.ByteCount += byteCount
	if m.saveTimer == nil {
		m.saveTimer = time.AfterFunc(saveInterval, m.save)
	}
	return nil
}

func (m *monthlyCap) readUsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startMonthLocked()
	return m.usage.ByteCount
}

func (m *monthlyCap) startMonthLocked() {
	if month := time.Now().UTC().Format(monthLayout); month != m.usage.Month {
		m.usage = usage{Version: usageVersion, Month: month}
	}
}

// save writes the monthly count if it has changed. A failure is logged.
func (m *monthlyCap) save() {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	m.mutex.Lock()
	current, timer := m.usage, m.saveTimer
	m.saveTimer = nil
	m.mutex.Unlock()
	if timer == nil {
		return
	}
	timer.Stop()
	data, err := json.Marshal(current)
	if err == nil {
		err = durable.WriteFile(m.config.UsageFile, data, 0o644)
	}
	if err != nil {
		m.config.Logger.Warn("the monthly bandwidth count was not saved", "file", m.config.UsageFile, "error", err)
	}
}
