package scale

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

func TestMergedReportCountsFailuresAsLate(t *testing.T) {
	var sum Report
	for generator := range 2 {
		report := Report{StartTime: time.Unix(1, 0)}
		for index := range 2000 {
			record := load.Record{LatencyMicroseconds: 1000}
			if generator == 1 && index >= 1950 {
				record.Error = "refused"
			}
			report.addRead(load.Request{Offset: time.Duration(index) * 10 * time.Millisecond, Reference: "a"}, 100, record)
		}
		report.addRead(load.Request{}, 5e6, load.Record{LatencyMicroseconds: 1_400_000}) // Within 500 ms plus 1 s.
		require.NoError(t, sum.Merge(report))
	}
	actual := sum.Summarize(0, 100)
	for _, expected := range []string{"n=4002 p50=1.0 p99=10", "failed=50 late=50", "worst 10 s, from 10 s"} {
		if !strings.Contains(actual, expected) {
			t.Errorf("expected %q in:\n%s", expected, actual)
		}
	}
	if expected := []string{"at 19.5 s: reference=a latency_ms=1 start_delay_ms=0: refused"}; !slices.Equal(sum.Errors, expected) {
		t.Errorf("Errors = %q, expected %q", sum.Errors, expected)
	}
	if sum.Merge(Report{StartTime: time.Unix(2, 0)}) == nil {
		t.Error("reports of different runs were merged")
	}
}

func TestPopularityHasAHeadAndATail(t *testing.T) {
	archive, random, counts := Archive{FileCount: 2_000_000}, rand.New(rand.NewPCG(1, 1)), map[int]int{}
	for range 100_000 {
		counts[archive.drawIndex(random)]++
	}
	if counts[0] < 4000 || counts[0] > 5500 || len(counts) < 35_000 {
		t.Errorf("the first rank has %d of 100,000 draws, and %d files were drawn", counts[0], len(counts))
	}
}
