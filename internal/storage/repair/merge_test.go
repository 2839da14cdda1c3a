package repair

import (
	"bytes"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestMergeCopiesRepairsOneDamagedRangeInEachOfTwoCopies(t *testing.T) {
	expected := bytes.Repeat([]byte("mirror"), 21_800)
	clearRange := func(start, end int) []byte {
		data := bytes.Clone(expected)
		clear(data[start:end])
		return data
	}
	for name, copies := range map[string][][]byte{
		"two pages each":      {clearRange(0, 8192), clearRange(65536, 73728)},
		"adjacent halves":     {clearRange(65536, len(expected)), clearRange(0, 65536)},
		"beside a wrong copy": {clearRange(4096, 20480), make([]byte, len(expected)), clearRange(98304, len(expected))},
	} {
		if actual, isIntact := MergeCopies(content.DescribeBytes(expected), copies); !isIntact || !bytes.Equal(actual, expected) {
			t.Errorf("%s: isIntact=%t byteCount=%d, expected the intact object", name, isIntact, len(actual))
		}
	}
}

func TestMergeCopiesRepairsTenAlternatingPages(t *testing.T) {
	expected := bytes.Repeat([]byte("mirror"), 21_800)
	copies := [][]byte{bytes.Clone(expected), bytes.Clone(expected)}
	for index := range 10 {
		clear(copies[index%2][3*index*4096:][:4096])
	}
	if actual, isIntact := MergeCopies(content.DescribeBytes(expected), copies); !isIntact || !bytes.Equal(actual, expected) {
		t.Errorf("isIntact=%t byteCount=%d, expected the intact object", isIntact, len(actual))
	}
}
