package changeset_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// repeatItem returns a CBOR array of count copies of item, for a count above 65,535.
func repeatItem(item []byte, count uint32) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0x9a}, count), bytes.Repeat(item, int(count))...)
}

// A receipt takes 136 bytes of memory, and an empty map in its position only 1 byte of input.
func TestMalformedSetAllocatesInProportionToItsLength(t *testing.T) {
	for name, receipt := range map[string][]byte{"empty map": {0xa0}, "null": {0xf6}, "integer": {0}} {
		change := slices.Concat([]byte{0xa1, 1, 0xa1, 2}, repeatItem(receipt, 1<<18))
		data := append([]byte{0x84}, bytes.Repeat(change, 4)...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := signing.Decode[changeset.Set](data)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, signing.ErrMalformed) || allocatedBytes > uint64(len(data)) {
			t.Errorf("%s: Decode of %d bytes allocated %d and returned %v, expected at most as many and ErrMalformed", name, len(data), allocatedBytes, err)
		}
	}
}
