package usage

import (
	"iter"
	"time"
)

const minutesPerDay = secondsPerDay / 60

// Minutes is a set of the minutes of a day. Bit n%8 of byte n/8 stands for minute n.
type Minutes [minutesPerDay / 8]byte

// GetMinute returns the minute of instant in its day.
func GetMinute(instant time.Time) int { return int(instant.Unix() % secondsPerDay / 60) }

// Add reports whether minute was absent. It ignores one that no day has.
func (m *Minutes) Add(minute int) (isNew bool) {
	if isNew = uint(minute) < minutesPerDay && !m.has(minute); isNew {
		m[minute/8] |= 1 << (minute % 8)
	}
	return isNew
}

func (m *Minutes) has(minute int) bool { return m[minute/8]>>(minute%8)&1 != 0 }

// All yields the minutes in ascending order.
func (m *Minutes) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for minute := range minutesPerDay {
			if m.has(minute) && !yield(minute) {
				return
			}
		}
	}
}

// ListGaps yields the start and the end of each longest period of day that has none of the minutes.
func (m *Minutes) ListGaps(day Day) iter.Seq2[time.Time, time.Time] {
	return func(yield func(start, end time.Time) bool) {
		start := day.Start()
		for minute := range m.All() {
			end := day.Start().Add(time.Duration(minute) * time.Minute)
			if end.After(start) && !yield(start, end) {
				return
			}
			start = end.Add(time.Minute)
		}
		if end := (day + 1).Start(); end.After(start) {
			yield(start, end)
		}
	}
}
