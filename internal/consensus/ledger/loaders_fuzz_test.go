package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// openRawDatabase returns an empty database, whose keys a test sets without a write sequence.
func openRawDatabase(t *testing.T) *database {
	db, err := openDatabase("/ledger", Options{FileSystem: vfs.NewMem()}.withDefaults())
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.close() }) // A failed database reports its failure again.
	return db
}

func setRawKey(t *testing.T, db *database, prefix string, suffix, value []byte) {
	require.NoError(t, db.pebble.Set(append([]byte(prefix), suffix...), value, pebble.NoSync))
}

func FuzzShardTableLoadsOneShardOrReportsCorruption(f *testing.F) {
	const shardCount = 16
	seed := packSummary(ShardSummary{FileCount: 3, ByteCount: 1 << 40, LastAddedEpoch: 300, LastAddedTime: time.Unix(1<<31, 0)})
	value := appendNumbers(nil, seed[:]...)
	f.Add([]byte{0, 0, 0, 15}, value)
	f.Add([]byte{0, 0, 0, 16}, value)
	f.Add([]byte{0, 0, 1}, value)
	f.Add([]byte{0, 0, 0, 1}, value[:len(value)-1])
	f.Fuzz(func(t *testing.T, key, value []byte) {
		db := openRawDatabase(t)
		setRawKey(t, db, shardPrefix, key, value)
		expected := make([]packedSummary, shardCount)
		isValid := len(key) == 4 && binary.BigEndian.Uint32(key) < shardCount
		for index, reader := 0, bytes.NewReader(value); isValid && index < len(seed); index++ {
			number, err := binary.ReadUvarint(reader)
			expected[key[3]][index], isValid = number, err == nil
		}
		var table shardTable
		err := table.load(db, shardCount)
		if isValid && (err != nil || !slices.Equal(table.summaries, expected)) {
			t.Errorf("load = %v, %v, expected %v", table.summaries, err, expected)
		} else if !isValid && !errors.Is(err, ErrCorrupt) {
			t.Errorf("load = %v, expected ErrCorrupt", err)
		}
	})
}

func FuzzSequenceAcceptsOnlyAnIntactHistory(f *testing.F) {
	zero, seventh, ninth := make([]byte, 8), binary.BigEndian.AppendUint64(nil, 7), binary.BigEndian.AppendUint64(nil, 9)
	for keyCount := range uint8(4) {
		f.Add(keyCount, zero, seventh, ninth)
	}
	f.Add(uint8(2), seventh, ninth, zero)
	f.Add(uint8(2), zero, seventh[1:], zero)
	f.Fuzz(func(t *testing.T, keyCount uint8, first, second, third []byte) {
		db, keys := openRawDatabase(t), [][]byte{first, second, third}[:keyCount%4]
		for _, key := range keys {
			setRawKey(t, db, sequencePrefix, key, nil)
		}
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
		var sequence writeSequence
		switch err := sequence.load(db); {
		case len(keys) == 0:
			if err != nil || sequence.last != 0 {
				t.Errorf("load without keys = %d, %v, expected 0", sequence.last, err)
			}
		case len(keys) == 2 && bytes.Equal(keys[0], zero) && len(keys[1]) == 8:
			if err != nil || sequence.last != binary.BigEndian.Uint64(keys[1]) {
				t.Errorf("load = %d, %v, expected 0x%x", sequence.last, err, keys[1])
			}
		case !errors.Is(err, ErrCorrupt):
			t.Errorf("load of keys=%x returned %v, expected ErrCorrupt", keys, err)
		}
	})
}
