package content_test

import (
	"bytes"
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestNarrowedProofEqualsTheProofFromTheTree(t *testing.T) {
	data := make([]byte, 150*content.GroupSize)
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Int64Range(1, 150).Draw(t, "groupCount")*content.GroupSize - rapid.Int64Range(0, 1).Draw(t, "missingBytes")
		drawSpan := func(within content.Span) content.Span {
			offset := within.Offset + content.GroupSize*rapid.Int64Range(0, content.GroupCount(within.Length)-1).Draw(t, "groupIndex")
			groupCount := rapid.Int64Range(1, content.GroupCount(within.End()-offset)).Draw(t, "spanGroupCount")
			return content.AlignSpan(size, offset, groupCount*content.GroupSize)
		}
		outer := drawSpan(content.Span{Length: size})
		inner := drawSpan(outer)
		tree, _ := content.ComputeTree(data[:size])
		outerProof, _ := content.AppendProof(nil, bytes.NewReader(tree), size, outer)
		expected, _ := content.AppendProof(nil, bytes.NewReader(tree), size, inner)
		if actual, err := content.NarrowProof(size, outer, outerProof, inner); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("NarrowProof = %d bytes, %v; expected the tree's %d", len(actual), err, len(expected))
		}
		if _, err := content.NarrowProof(size, inner, expected, outer); inner != outer && !errors.Is(err, content.ErrOutOfRange) {
			t.Fatalf("widening returned %v, expected ErrOutOfRange", err)
		}
	})
}
