package metering

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/appendlog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

const (
	dayFilePrefix, dayFileSuffix = "downloads-", ".tsv"
	// minutePrefix starts the line that adds a counted minute to a day's file.
	minutePrefix = "minute\t"
	// maxStoredBytes bounds the files of past days together.
	maxStoredBytes = 256 << 20
)

// dayCounts is keyed by data set.
type dayCounts map[string]usage.Counts

// appendRow appends a line of a day's file: the downloads and the bytes to add, and the quoted name.
func appendRow(lines []byte, name string, delta usage.Counts) []byte {
	lines = append(strconv.AppendInt(lines, delta.DownloadCount, 10), '\t')
	lines = append(strconv.AppendInt(lines, delta.ByteCount, 10), '\t')
	return append(strconv.AppendQuote(lines, name), '\n')
}

func appendMinute(lines []byte, minute int) []byte {
	return append(strconv.AppendInt(append(lines, minutePrefix...), int64(minute), 10), '\n')
}

func (d dayCounts) encode() (lines []byte) {
	for name, counts := range d {
		lines = appendRow(lines, name, counts)
	}
	return lines
}

func (d dayCounts) add(name string, delta usage.Counts) {
	if d[name] = d[name].Add(delta); d[name] == (usage.Counts{}) {
		delete(d, name)
	}
}

func formatDayPath(directory string, day usage.Day) string {
	return filepath.Join(directory, dayFilePrefix+day.String()+dayFileSuffix)
}

// dayRecord is the content of a day's file. Its counts and its minutes are lost together.
type dayRecord struct {
	counts  dayCounts
	minutes usage.Minutes
}

func (d *dayRecord) encode() []byte {
	lines := d.counts.encode()
	for minute := range d.minutes.All() {
		lines = appendMinute(lines, minute)
	}
	return lines
}

// addFile adds the lines of a day's file. A damaged line may have had the counts of any minute, so none is then added.
func (d *dayRecord) addFile(path string) error {
	lines, err := appendlog.ReadLines(path)
	if err != nil {
		return err
	}
	minutes, isDamaged := d.minutes, false
	for line := range lines {
		if text, isMinute := bytes.CutPrefix(line, []byte(minutePrefix)); isMinute {
			minute, err := strconv.Atoi(string(text))
			minutes.Add(minute)
			isDamaged = isDamaged || err != nil
			continue
		}
		downloadText, rest, _ := bytes.Cut(line, []byte{'\t'})
		byteText, quotedName, _ := bytes.Cut(rest, []byte{'\t'})
		downloadCount, downloadErr := strconv.ParseInt(string(downloadText), 10, 64)
		byteCount, byteErr := strconv.ParseInt(string(byteText), 10, 64)
		if name, err := strconv.Unquote(string(quotedName)); errors.Join(downloadErr, byteErr, err) == nil {
			d.counts.add(name, usage.Counts{DownloadCount: downloadCount, ByteCount: byteCount})
		} else {
			isDamaged = true
		}
	}
	if !isDamaged {
		d.minutes = minutes
	}
	return nil
}

// deleteOldDays deletes the files that are past the limits, and returns the oldest day that remains, or today.
func deleteOldDays(directory string, today usage.Day) (firstDay usage.Day, err error) {
	entries, err := os.ReadDir(directory)
	firstDay, keptCount, storedBytes := today, 0, int64(0)
	for _, entry := range slices.Backward(entries) {
		day, parseErr := usage.ParseDay(strings.TrimSuffix(strings.TrimPrefix(entry.Name(), dayFilePrefix), dayFileSuffix))
		info, statErr := entry.Info()
		if parseErr != nil || statErr != nil || day >= today {
			continue
		}
		// The limit is on the number of files, so a clock that is far ahead deletes nothing.
		if storedBytes += info.Size(); storedBytes <= maxStoredBytes && keptCount < history.RetentionDays {
			firstDay, keptCount = day, keptCount+1
		} else {
			_ = os.Remove(formatDayPath(directory, day)) // The next day tries again.
		}
	}
	return firstDay, err
}
