package usage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// Route returns an encoded [Statement]. Its parameters "from" and "to" are dates, both included.
	Route = "/v1/usage"
	// MaxDayCount bounds the days of a statement.
	MaxDayCount = 31
	// MaxDataSetCount bounds the data sets of a statement.
	MaxDataSetCount = 50_000
	// MaxStatementBytes bounds an encoded statement.
	MaxStatementBytes = 32 << 20
	// maxDailyBytes is a day at 100 Gbit/s, and maxDailyDownloadCount one at a million downloads a second.
	maxDailyBytes, maxDailyDownloadCount = 12_500_000_000 * secondsPerDay, 1_000_000 * secondsPerDay
	// maxFreeBytes is 256 PiB.
	maxFreeBytes  = 1 << 58
	secondsPerDay = 24 * 60 * 60

	// NoDataSet is the name for the files outside every data set. The archive's root, if it is a data set, is ".".
	NoDataSet = ""
)

// Day is a number of days since 1970-01-01, in UTC.
type Day int64

// GetDay returns the day of instant.
func GetDay(instant time.Time) Day { return Day(instant.Unix() / secondsPerDay) }

// ParseDay is the inverse of [Day.String].
func ParseDay(text string) (Day, error) {
	instant, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return 0, fmt.Errorf("date=%.40q must have the form YYYY-MM-DD", text)
	}
	return GetDay(instant), nil
}

// Start returns the first instant of d.
func (d Day) Start() time.Time { return time.Unix(int64(d)*secondsPerDay, 0).UTC() }

func (d Day) String() string { return d.Start().Format(time.DateOnly) }

// Statement is a server's own, unproven account of consecutive days.
type Statement struct {
	Server    signing.PublicKey `cbor:"1,keyasint"`
	FreeBytes int64             `cbor:"2,keyasint"`
	// FirstCountedDay is the oldest day whose counts the server keeps.
	FirstCountedDay Day      `cbor:"3,keyasint"`
	DataSets        []string `cbor:"4,keyasint,omitempty"`
	// Days has, for each day, rows of three LEB128 numbers: an index of DataSets, the downloads and the bytes.
	Days [][]byte `cbor:"5,keyasint"`
	// CountedMinutes has, for each day, the minutes whose reads Days includes. In the others the server did not run, or it has lost their counts.
	CountedMinutes []Minutes `cbor:"6,keyasint"`

	indexes map[string]int
}

// AppendDay adds the next day. The data sets after the first [MaxDataSetCount] count as [NoDataSet].
func (s *Statement) AppendDay(counts map[string]Counts, countedMinutes Minutes) {
	if s.indexes == nil {
		s.DataSets, s.indexes = []string{NoDataSet}, map[string]int{NoDataSet: 0}
	}
	rows := []byte{}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		index, isKnown := s.indexes[name]
		if !isKnown && len(s.DataSets) <= MaxDataSetCount {
			index = len(s.DataSets)
			s.DataSets, s.indexes[name] = append(s.DataSets, name), index
		}
		for _, number := range []int64{int64(index), counts[name].DownloadCount, counts[name].ByteCount} {
			rows = binary.AppendUvarint(rows, uint64(number))
		}
	}
	s.Days, s.CountedMinutes = append(s.Days, rows), append(s.CountedMinutes, countedMinutes)
}

// ParseStatement accepts only a statement of dayCount days whose numbers are possible.
func ParseStatement(encoded []byte, dayCount int) (*Statement, error) {
	s, err := signing.Decode[Statement](encoded)
	if err == nil && (len(s.Days) != dayCount || len(s.CountedMinutes) != dayCount || len(s.DataSets) > MaxDataSetCount+1 || uint64(s.FreeBytes) > maxFreeBytes) {
		err = fmt.Errorf("dayCount=%d, dataSetCount=%d or freeBytes=%d is out of range", len(s.Days), len(s.DataSets), s.FreeBytes)
	}
	for dayIndex := 0; dayIndex < len(s.Days) && err == nil; dayIndex++ {
		err = s.VisitRows(dayIndex, func(int, Counts) {})
	}
	if err != nil {
		return nil, fmt.Errorf("invalid statement: %w", err)
	}
	return &s, nil
}

// VisitRows calls visit for each row of a day. It does not fail on a result of [ParseStatement].
func (s *Statement) VisitRows(dayIndex int, visit func(dataSetIndex int, counts Counts)) error {
	remainders := [3]int64{int64(len(s.DataSets)) - 1, maxDailyDownloadCount, maxDailyBytes}
	for rows := s.Days[dayIndex]; len(rows) > 0; {
		var row [3]int64
		for column := range row {
			number, length := binary.Uvarint(rows)
			if length <= 0 || remainders[column] < 0 || number > uint64(remainders[column]) {
				return fmt.Errorf("dayIndex=%d is malformed, or exceeds maxDownloadCount=%d or maxBytes=%d", dayIndex, int64(maxDailyDownloadCount), int64(maxDailyBytes))
			}
			row[column], rows = int64(number), rows[length:]
		}
		remainders[1], remainders[2] = remainders[1]-row[1], remainders[2]-row[2]
		visit(int(row[0]), Counts{row[1], row[2]})
	}
	return nil
}
