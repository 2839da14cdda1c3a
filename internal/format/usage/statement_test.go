package usage

import (
	"maps"
	"math"
	"strconv"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func encodeDay(counts map[string]Counts) []byte {
	var statement Statement
	statement.AppendDay(counts, Minutes{})
	return signing.Encode(statement)
}

func TestStatementKeepsItsCounts(t *testing.T) {
	expected, actual := map[string]Counts{NoDataSet: {1, 2}, "a\tb": {3, maxDailyBytes - 2}}, map[string]Counts{}
	statement, err := ParseStatement(encodeDay(expected), 1)
	if err == nil {
		err = statement.VisitRows(0, func(index int, counts Counts) { actual[statement.DataSets[index]] = counts })
	}
	if err != nil || !maps.Equal(actual, expected) {
		t.Errorf("counts = %v, %v, expected %v", actual, err, expected)
	}
}

func TestImpossibleStatementIsRefused(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"negative count":      encodeDay(map[string]Counts{"a": {-1, 0}}),
		"sum above the limit": encodeDay(map[string]Counts{"a": {0, maxDailyBytes}, "b": {0, 1}}),
		"no days":             signing.Encode(Statement{Days: [][]byte{}}),
		"no minutes":          signing.Encode(Statement{Days: [][]byte{{}}}),
		"negative free space": signing.Encode(Statement{CountedMinutes: []Minutes{{}}, Days: [][]byte{{}}, FreeBytes: -1}),
		"unknown index":       signing.Encode(Statement{CountedMinutes: []Minutes{{}}, Days: [][]byte{{0, 1, 1}}}),
		"short row":           signing.Encode(Statement{CountedMinutes: []Minutes{{}}, Days: [][]byte{{0, 1}}, DataSets: []string{"a"}}),
	} {
		if _, err := ParseStatement(encoded, 1); err == nil {
			t.Errorf("%s: the statement was accepted", name)
		}
	}
}

func TestSumsSaturate(t *testing.T) {
	if actual, expected := (Counts{5, 5}).Add(Counts{math.MaxInt64, math.MinInt64}), (Counts{math.MaxInt64, 0}); actual != expected {
		t.Errorf("sum = %v, expected %v", actual, expected)
	}
}

func FuzzParseStatement(f *testing.F) {
	f.Add(encodeDay(map[string]Counts{"a": {1, 2}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if statement, err := ParseStatement(encoded, 1); err == nil {
			_ = statement.VisitRows(0, func(index int, counts Counts) {
				if index >= len(statement.DataSets) || min(counts.DownloadCount, counts.ByteCount) < 0 {
					t.Errorf("index=%d counts=%v", index, counts)
				}
			})
		}
	})
}

func TestDataSetsPastTheLimitCountAsNone(t *testing.T) {
	var statement Statement
	counts := map[string]Counts{}
	for index := range 50_002 {
		counts[strconv.Itoa(index)] = Counts{DownloadCount: 1}
	}
	statement.AppendDay(counts, Minutes{})
	parsed, err := ParseStatement(signing.Encode(statement), 1)
	require.NoError(t, err)
	actual := map[string]int64{}
	err = parsed.VisitRows(0, func(index int, counts Counts) { actual[parsed.DataSets[index]] += counts.DownloadCount })
	if err != nil || len(actual) != 50_001 || actual[NoDataSet] != 2 {
		t.Errorf("nameCount=%d, and %d downloads in no data set, expected 50001 and 2: %v", len(actual), actual[NoDataSet], err)
	}
}
