package sitecache

import (
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

func FuzzParseSpans(f *testing.F) {
	f.Add(formatSpans([]Span{{Path: "a", AddedEpoch: 1, Size: 1 << 30, Offset: 1 << 20, Length: maxSpanBytes}, {Size: 1, Length: 1}}))
	f.Fuzz(func(t *testing.T, text string) {
		if spans, err := ParseSpans(text); err == nil {
			if again, err := ParseSpans(formatSpans(spans)); err != nil || !slices.Equal(again, spans) {
				t.Errorf("spans=%v are parsed again as %v, %v", spans, again, err)
			}
		}
	})
}

func TestRequestBeyondALimitIsRefused(t *testing.T) {
	for name, spans := range map[string][]Span{
		"unaligned":  {{Size: 1 << 30, Offset: 1, Length: content.GroupSize}},
		"empty":      {{}},
		"long":       {{Size: 1 << 30, Length: 2 << 20}},
		"many spans": slices.Repeat([]Span{{Size: 1, Length: 1}}, maxSpanCount+1),
		"many bytes": slices.Repeat([]Span{{Size: 1 << 20, Length: 1 << 20}}, 5),
	} {
		if _, err := ParseSpans(formatSpans(spans)); err == nil {
			t.Errorf("%s: err=nil, expected an error", name)
		}
	}
}

func TestEveryBatchIsAcceptedAndFitsInAHeader(t *testing.T) {
	for _, pathBytes := range []int{0, 30, 300, manifest.MaxPathBytes} {
		for _, length := range []int64{content.GroupSize, maxSpanBytes} {
			span := Span{Path: strings.Repeat("a", pathBytes), AddedEpoch: 1 << 60, Size: content.MaxObjectSize, Offset: 1 << 40, Length: length}
			batch := (&Queue{waiting: slices.Repeat([]waitingSpan{{Span: span}}, 1000)}).takeBatch()
			text := formatSpans(slices.Repeat([]Span{span}, len(batch)))
			if _, err := ParseSpans(text); err != nil || len(text) > 30<<10 {
				t.Errorf("pathBytes=%d length=%d: listBytes=%d err=%v, expected at most 30 KiB", pathBytes, length, len(text), err)
			}
		}
	}
}
