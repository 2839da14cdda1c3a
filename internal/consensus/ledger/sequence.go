package ledger

import (
	"encoding/binary"
	"fmt"
	"sync"
)

// writeSequence detects lost writes that Pebble accepts silently: after damage to the end of its
// MANIFEST file it drops the latest flushes, yet replays the log that followed them.
//
// Write n stores the key n and deletes the key n-1, except that write 1 stores the key 0 instead.
// An intact database therefore has no such key, or the keys 0 and n. If a later write survives a
// lost one, either key 0 is missing or a third key remains.
type writeSequence struct {
	mutex sync.Mutex
	last  uint64
}

func (s *writeSequence) load(db *database) error {
	var numbers []uint64
	err := db.scan([]byte(sequencePrefix), makePrefixEnd(sequencePrefix), func(key, _ []byte) (bool, error) {
		if len(key) != len(sequencePrefix)+8 {
			return false, errTruncatedRecord
		}
		numbers = append(numbers, binary.BigEndian.Uint64(key[len(sequencePrefix):]))
		return len(numbers) <= 2, nil
	})
	if err != nil || len(numbers) == 0 {
		return err
	}
	if len(numbers) != 2 || numbers[0] != 0 {
		return fmt.Errorf("%w: writes were lost: sequence numbers=%v, expected 0 and one other", ErrCorrupt, numbers)
	}
	s.last = numbers[1]
	return nil
}

// commit numbers writes and runs apply, which commits them.
func (s *writeSequence) commit(writes keyWriter, apply func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.last == 0 {
		writes.set(makeEpochKey(sequencePrefix, 0), nil)
	} else {
		writes.delete(makeEpochKey(sequencePrefix, s.last))
	}
	writes.set(makeEpochKey(sequencePrefix, s.last+1), nil)
	err := apply()
	if err == nil {
		s.last++
	}
	return err
}
