package download

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func formatRawQuery(query BatchQuery) string {
	return strings.TrimPrefix(string(query.AppendTarget(nil)), BatchRoute+"?")
}

func TestBatchLimits(t *testing.T) {
	small := ObjectSpan{content.Object{Size: content.MaxObjectSize}, content.Span{Offset: content.MaxObjectSize / 2, Length: content.GroupSize}}
	large := ObjectSpan{small.Object, content.Span{Length: PieceSize}}
	longest := formatRawQuery(BatchQuery{Spans: slices.Repeat([]ObjectSpan{small}, schedule.MaxBatchPartCount), ReadBytes: 1 << 62, MaxWait: time.Hour})
	if _, err := ParseBatchQuery(longest); err != nil || len(longest) > maxRequiredPathBytes {
		t.Errorf("the longest query has length=%d: %v", len(longest), err)
	}
	for name, spans := range map[string][]ObjectSpan{
		"none": nil, "too many": slices.Repeat([]ObjectSpan{small}, schedule.MaxBatchPartCount+1), "too long": slices.Repeat([]ObjectSpan{large}, 9),
		"unaligned": {{small.Object, content.Span{Offset: 1, Length: content.GroupSize}}},
	} {
		if _, err := ParseBatchQuery(formatRawQuery(BatchQuery{Spans: spans})); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func FuzzParseBatchQuery(f *testing.F) {
	span := ObjectSpan{content.Object{ID: content.ID{1}, Size: 100}, content.Span{Length: 100}}
	f.Add(formatRawQuery(BatchQuery{Spans: []ObjectSpan{span, span}, ReadBytes: 5, MaxWait: time.Second, Token: Token{PurposeRepair, "abc"}}))
	f.Fuzz(func(t *testing.T, rawQuery string) {
		expected, err := ParseBatchQuery(rawQuery)
		if err != nil {
			return
		}
		if expected.Token.Text == "" {
			expected.Token = Token{}
		}
		if actual, err := ParseBatchQuery(formatRawQuery(expected)); err != nil || !reflect.DeepEqual(actual, expected) || actual.MeasureBody() > 2*maxBatchBytes {
			t.Errorf("ParseBatchQuery = %+v, %v, expected %+v", actual, err, expected)
		}
	})
}
