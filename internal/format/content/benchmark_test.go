package content_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"lukechampine.com/blake3/bao"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// BenchmarkVerify checks a whole object with its proof, beside the library's Bao decoder.
func BenchmarkVerify(b *testing.B) {
	for _, size := range []int64{1 << 10, 4 << 10, 8 << 10, 10_000, 16 << 10, 64 << 10, 1 << 20, 8 << 20} {
		f := newFixture(size)
		span := content.AlignSpan(size, 0, size)
		proof, data := f.proveSpan(b, span), slices.Grow(f.data, group)
		b.Run(fmt.Sprintf("span/size=%d", size), func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				require.NoError(b, f.verifySpan(span, proof, data))
			}
		})
		b.Run(fmt.Sprintf("bao/size=%d", size), func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				if ok, err := bao.Decode(io.Discard, bytes.NewReader(data), bytes.NewReader(f.tree), baoGroupLog, f.id); !ok {
					b.Fatal("rejected", err)
				}
			}
		})
	}
}

func BenchmarkDescribe(b *testing.B) {
	f := newFixture(16 << 20)
	b.SetBytes(f.size)
	for b.Loop() {
		if object, err := content.Describe(bytes.NewReader(f.data)); err != nil || object.ID != f.id {
			b.Fatal(object, err)
		}
	}
}
