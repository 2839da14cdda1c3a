package objectstore

import (
	"bytes"
	"cmp"
	"maps"
	"strconv"
	"strings"
	"time"
)

// parseConditionLength returns the length of the condition in the named pin, or 0.
func parseConditionLength(name string) int {
	fields := strings.SplitAfterN(strings.TrimSuffix(name, unsyncedSuffix), "-", 4)
	if len(fields) < 4 {
		return 0
	}
	length, _ := strconv.Atoi(strings.TrimPrefix("-"+fields[3], conditionPrefix)) // It is 0 for other text.
	return max(0, length)
}

// splitCondition divides the data of the named pin.
func splitCondition(name string, data []byte) (ids, condition []byte) {
	end := max(0, len(data)-parseConditionLength(name))
	return data[:end], data[end:]
}

// EndPins makes each pin count as expired once hasEnded has been true of its condition for gracePeriod.
// hasEnded must stay true once it is. The result is not stored, so a restart begins the period again.
func (s *Store) EndPins(gracePeriod time.Duration, hasEnded func(condition []byte) (bool, error)) (firstErr error) {
	s.pins.mutex.Lock()
	entries := maps.Clone(s.pins.entries)
	s.pins.mutex.Unlock()
	for name, entry := range entries {
		s.pins.mutex.Lock()
		entry.hasEnded = !entry.endedAt.IsZero() && time.Since(entry.endedAt) >= gracePeriod
		isUndecided, condition := entry.endedAt.IsZero() && entry.openCount == 0, entry.condition
		s.pins.mutex.Unlock()
		if !isUndecided || parseConditionLength(name) == 0 {
			continue
		}
		if condition == nil {
			data, err := s.home.readRecord(formatPinPath(name))
			if err != nil {
				continue // The pin lasts until its epoch, and each deletion reports the error.
			}
			_, condition = splitCondition(name, data)
			condition = bytes.Clone(condition)
		}
		isEnded, err := hasEnded(condition)
		firstErr = cmp.Or(firstErr, err)
		s.pins.mutex.Lock()
		entry.condition = condition
		if isEnded && err == nil && entry.openCount == 0 {
			entry.endedAt = time.Now()
		}
		s.pins.mutex.Unlock()
	}
	return firstErr
}
