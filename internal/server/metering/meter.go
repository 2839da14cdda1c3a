// Package metering counts a server's downloads by data set and day.
//
// Invariants: a read only adds to a map, and attribution and I/O happen later. A full or failing disk stops only
// the files: the counts stay in memory, and are written once the disk recovers.
package metering

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/appendlog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
)

// flushInterval is the most that a crash of the process loses.
const flushInterval = 2 * time.Second

// Config configures a [Meter]. Every field is required.
type Config struct {
	Directory string
	Ledger    *ledger.Ledger
	// Now returns mesh time.
	Now    func() time.Time
	Logger *slog.Logger
}

// Meter is safe for concurrent use.
type Meter struct {
	config  Config
	counter counter

	// mutex guards the rest. No read takes it.
	mutex    sync.Mutex
	dataSets *dataSetIndex
	// openDays has the current day, and the earlier ones whose files lack some of their counts.
	openDays map[usage.Day]*openDay
	firstDay usage.Day
	// flushedAt is the time since which reads are pending, or zero before the first flush.
	flushedAt time.Time
}

type openDay struct {
	writer appendlog.Writer
	// dayRecord includes the file's once isLoaded is set. Until then, a write would lose that.
	dayRecord
	isLoaded, isSaved bool
}

// New returns a meter. It does no I/O.
func New(config Config) *Meter { return &Meter{config: config, openDays: map[usage.Day]*openDay{}} }

// Record is a [usage.RecordFunc].
func (m *Meter) Record(path string, counts usage.Counts) { m.counter.record(path, counts) }

// Run saves the counts until ctx ends, and then once more.
func (m *Meter) Run(ctx context.Context) error {
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for wasFailing := false; ctx.Err() == nil; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		m.mutex.Lock()
		err := m.flushLocked()
		m.mutex.Unlock()
		if err != nil && !wasFailing {
			m.config.Logger.Warn("cannot save the download counts; trying again", "directory", m.config.Directory, "error", err)
		}
		wasFailing = err != nil
	}
	return nil
}

func (m *Meter) flushLocked() error {
	if m.dataSets == nil {
		m.dataSets = loadDataSetIndex(filepath.Join(m.config.Directory, "data-sets.jsonl"))
	}
	now := m.config.Now()
	state, today := m.config.Ledger.Current(), usage.GetDay(now)
	// After a failure, the data sets of the previous epoch apply.
	errs := []error{m.dataSets.update(manifest.Tree{Root: state.Tree.Root, Source: catalog.UncachedPages{Ledger: m.config.Ledger}}, state.Header.Epoch)}
	deltas := dayCounts{}
	for path, counts := range m.counter.takePending() {
		if name, isCounted := m.dataSets.findDataSet(path); isCounted && counts != (usage.Counts{}) {
			deltas[name] = usage.Counts{DownloadCount: deltas[name].DownloadCount + counts.DownloadCount, ByteCount: deltas[name].ByteCount + counts.ByteCount}
		}
	}
	if m.openDays[today] == nil {
		m.openDays[today] = &openDay{writer: appendlog.Writer{Path: formatDayPath(m.config.Directory, today)}, dayRecord: dayRecord{counts: dayCounts{}}}
		firstDay, err := deleteOldDays(m.config.Directory, today)
		m.firstDay, errs = firstDay, append(errs, err)
	}
	// A flush may be late, after a hung disk, and still has every read since the previous one.
	firstMinute := max(0, int(cmp.Or(m.flushedAt, now).Sub(today.Start())/time.Minute))
	m.flushedAt, errs = now, append(errs, m.openDays[today].save(deltas, firstMinute, usage.GetMinute(now)+1))
	for day, open := range m.openDays {
		if day != today && (open.save(nil, 0, 0) == nil || day < today-history.RetentionDays) {
			delete(m.openDays, day)
		} else {
			m.firstDay = min(m.firstDay, day)
		}
	}
	return errors.Join(errs...)
}

// save adds deltas, the counts of the minutes from firstMinute until before endMinute.
func (d *openDay) save(deltas dayCounts, firstMinute, endMinute int) (err error) {
	if !d.isLoaded {
		err = d.addFile(d.writer.Path)
		d.isLoaded = err == nil
	}
	for name, delta := range deltas {
		d.counts.add(name, delta)
	}
	lines := deltas.encode()
	for minute := firstMinute; minute < endMinute; minute++ {
		if d.minutes.Add(minute) {
			lines = appendMinute(lines, minute)
		}
	}
	if err == nil && (len(lines) > 0 || !d.isSaved) {
		err = d.writer.Append(lines, d.encode)
	}
	d.isSaved = err == nil
	return err
}

// buildStatement includes every read so far.
func (m *Meter) buildStatement(from, to usage.Day) (statement usage.Statement, err error) {
	open := map[usage.Day]openDay{}
	m.mutex.Lock()
	_ = m.flushLocked() // Run reports the error.
	for day, current := range m.openDays {
		open[day] = openDay{dayRecord: dayRecord{maps.Clone(current.counts), current.minutes}, isLoaded: current.isLoaded}
	}
	statement.FirstCountedDay = m.firstDay
	m.mutex.Unlock()
	for day := from; day <= to && err == nil; day++ {
		current, isOpen := open[day]
		if !isOpen {
			current.counts = dayCounts{}
		}
		if !current.isLoaded {
			err = current.addFile(formatDayPath(m.config.Directory, day))
		}
		statement.AppendDay(current.counts, current.minutes)
	}
	return statement, err
}
