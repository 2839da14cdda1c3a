package bandwidth

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
)

const (
	saveInterval       = 10 * time.Second
	usageVersion       = 1
	monthLayout        = "2006-01"
	maxOtherMonthCount = 4
	// reservedMonthDivisor gives the last part of the cap, which only repair and saves may use.
	reservedMonthDivisor = 10
)

type usage struct {
	Version   int    `json:"version"`
	Month     string `json:"month"`
	ByteCount int64  `json:"byte_count"`
	// OtherMonths has the counts of other months, to which a wrong clock returns once it is corrected. It is never modified.
	OtherMonths map[string]int64 `json:"other_months,omitempty"`
}

// moveTo returns the usage of month. Past maxOtherMonthCount it forgets the earliest other month, but not that of u.
func (u usage) moveTo(month string) usage {
	counts := map[string]int64{}
	maps.Copy(counts, u.OtherMonths)
	if u.ByteCount > 0 {
		counts[u.Month] = u.ByteCount
	}
	byteCount := max(0, counts[month])
	delete(counts, month)
	for _, other := range slices.Sorted(maps.Keys(counts)) {
		if len(counts) > maxOtherMonthCount && other != u.Month {
			delete(counts, other)
		}
	}
	return usage{Version: usageVersion, Month: month, ByteCount: byteCount, OtherMonths: counts}
}

// monthlyCap counts the file bytes of a calendar month. The count survives a restart; a crash
// forgets at most the last saveInterval of it. It is safe for concurrent use.
type monthlyCap struct {
	config   Config
	readFile func(string) ([]byte, error)

	mutex     sync.Mutex
	usage     usage
	saveTimer *time.Timer
	// isLoadPending is set while usage lacks the count in UsageFile, which must then not be overwritten.
	isLoadPending bool
	// saveMutex orders the writes of UsageFile.
	saveMutex sync.Mutex
}

func newMonthlyCap(config Config, readFile func(string) ([]byte, error)) *monthlyCap {
	m := &monthlyCap{config: config, readFile: readFile, isLoadPending: config.BytesPerMonth > 0}
	m.startMonthLocked()
	return m
}

// loadLocked adds the saved count of this month. It logs an unreadable UsageFile, and counts it
// as an unused month, unless the read only lacked a resource.
func (m *monthlyCap) loadLocked() {
	saved, err := m.readUsage()
	m.isLoadPending = err != nil && durable.ClassifyReadError(err) == durable.ReadPostponed
	if err == nil {
		saved = saved.moveTo(m.usage.Month)
		saved.ByteCount += min(m.usage.ByteCount, math.MaxInt64-saved.ByteCount)
		m.usage = saved
	} else if !m.isLoadPending && !errors.Is(err, fs.ErrNotExist) {
		m.config.Logger.Warn("the monthly bandwidth count starts at 0", "file", m.config.UsageFile, "error", err)
	}
}

func (m *monthlyCap) readUsage() (saved usage, err error) {
	var data []byte
	err = durable.RetryRead(func() (err error) {
		data, err = m.readFile(m.config.UsageFile)
		return err
	})
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err == nil && saved.Version != usageVersion {
		err = fmt.Errorf("version=%d, expected %d", saved.Version, usageVersion)
	}
	if err == nil && saved.ByteCount < 0 {
		err = fmt.Errorf("byte_count=%d must not be negative", saved.ByteCount)
	}
	return saved, err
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
		m.usage = m.usage.moveTo(month)
	}
	if m.isLoadPending {
		m.loadLocked()
	}
}

// save writes the monthly count if it has changed. A failure is logged.
func (m *monthlyCap) save() {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	m.mutex.Lock()
	if m.isLoadPending {
		m.startMonthLocked()
	}
	if m.isLoadPending {
		m.saveTimer = nil // The next charge sets another.
		m.mutex.Unlock()
		return
	}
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
