package ledger

import (
	"bytes"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func FuzzParseObjectRecord(f *testing.F) {
	seed := indexRecord{ObjectRecord: ObjectRecord{Object: content.DescribeBytes([]byte("x")), Path: "a/b", AddedEpoch: 300, RetiredEpoch: 1 << 40, RetiredUnix: 1 << 31}}
	f.Add(seed.Object.ID[:], seed.appendValue(nil))
	f.Add(seed.Object.ID[:], seed.appendValue(nil)[:hashBytes+2])
	f.Add([]byte{1}, seed.appendValue(nil))
	f.Fuzz(func(t *testing.T, id, value []byte) {
		record, err := parseIndexRecord(id, value)
		if err != nil {
			return
		}
		// A varint with padding is accepted, so the encoding may be shorter than value.
		encoded := record.appendValue(nil)
		if !bytes.Equal(record.Object.ID[:], id) || len(encoded) > len(value) || (len(encoded) == len(value) && !bytes.Equal(encoded, value)) {
			t.Errorf("record=%+v encodes to %x, expected id=%x and %x", record, encoded, id, value)
		}
		if actual, err := parseIndexRecord(id, encoded); err != nil || actual != record {
			t.Errorf("round trip = %+v, %v, expected %+v", actual, err, record)
		}
		if _, err := parseIndexRecord(id, value[:len(value)-len(record.Path)-1]); err == nil {
			t.Errorf("value=%x was accepted without the end of its last number", value)
		}
	})
}
