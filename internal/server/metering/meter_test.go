package metering

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const today = usage.Day(20_000)

type fixture struct {
	*Meter
	t      testing.TB
	ledger *ledgertest.Ledger
	day    usage.Day
	minute int
}

func newFixture(t testing.TB, paths ...string) *fixture {
	f, files := &fixture{t: t, ledger: ledgertest.Open(t, membershiptest.New(4, 4)), day: today}, map[string][]byte{}
	for _, path := range paths {
		files[path] = []byte(path)
	}
	f.ledger.Publish(files)
	f.Meter = New(Config{Directory: t.TempDir(), Ledger: f.ledger.Ledger, Now: func() time.Time { return f.day.Start().Add(time.Duration(f.minute) * time.Minute) }, Logger: slog.New(slog.DiscardHandler)})
	return f
}

func (f *fixture) download(paths ...string) {
	for _, path := range paths {
		f.Record(path, usage.CountSpan(0, 10))
	}
}

// requireDownloads compares the download counts of day, by data set.
func (f *fixture) requireDownloads(day usage.Day, expected map[string]int64) {
	f.t.Helper()
	statement, err := f.buildStatement(day, day)
	actual := map[string]int64{}
	if err == nil {
		err = statement.VisitRows(0, func(index int, counts usage.Counts) { actual[statement.DataSets[index]] = counts.DownloadCount })
	}
	if err != nil || !maps.Equal(actual, expected) {
		f.t.Fatalf("day=%s: downloads = %v, %v, expected %v", day, actual, err, expected)
	}
}

func TestDownloadsGoToTheInnermostDataSetOfTheirDay(t *testing.T) {
	const odd = "a/\t\"\n"
	f := newFixture(t, "a/CITATION.cff", "a/datacite.json", odd+"/datacite.json")
	f.download("a/x", "a/c/README.md", odd+"/d/x", "ab/x", "x", "a/CITATION.cff", "a/README.md")
	first := map[string]int64{"a": 2, odd: 1, usage.NoDataSet: 2}
	f.requireDownloads(today, first)

	f.day++
	f.ledger.Publish(map[string][]byte{"CITATION.cff": {1}, "a/CITATION.cff": {2}})
	f.ledger.Retire("wrong", odd+"/datacite.json", "a/datacite.json")
	f.requireDownloads(today+1, nil)
	f.ledger.RetireVersion("old", "a/CITATION.cff", 1)
	f.Meter = New(f.config)
	f.download(odd+"/d/x", "x")
	f.requireDownloads(today+1, map[string]int64{"a": 1, ".": 1})
	f.requireDownloads(today, first)
}

func TestRetractionTakesBackOnlyRecentReads(t *testing.T) {
	f, read := newFixture(t, "a/CITATION.cff"), usage.CountSpan(0, 10)
	f.download("a/old", "a/old")
	for range f.counter.retractable {
		f.requireDownloads(today, map[string]int64{"a": 2})
	}
	f.download("a/audited")
	f.requireDownloads(today, map[string]int64{"a": 3})
	for _, path := range []string{"a/audited", "a/audited", "a/old", "a/unread"} {
		f.counter.retract(path, read)
	}
	f.requireDownloads(today, map[string]int64{"a": 2})
	f.Meter = New(f.config)
	f.requireDownloads(today, map[string]int64{"a": 2})
}

func TestCountsOutlastAFailingDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "a/CITATION.cff")
		f.config.Directory = filepath.Join(f.config.Directory, "absent")
		f.download("a/x")
		f.requireDownloads(today, map[string]int64{"a": 1})
		f.day++
		f.requireDownloads(today, map[string]int64{"a": 1})
		require.NoError(t, os.Mkdir(f.config.Directory, 0o755))
		time.Sleep(time.Minute)
		f.requireDownloads(today+1, nil)
		f.Meter = New(f.config)
		f.requireDownloads(today, map[string]int64{"a": 1})
	})
}

func TestOldDaysAreDeleted(t *testing.T) {
	directory := t.TempDir()
	for age := range usage.Day(history.RetentionDays + 5) {
		require.NoError(t, os.WriteFile(formatDayPath(directory, today-age), nil, 0o644))
	}
	actual, err := deleteOldDays(directory, today)
	if entries, _ := os.ReadDir(directory); err != nil || actual != today-history.RetentionDays || len(entries) != history.RetentionDays+1 {
		t.Errorf("firstDay=%s err=%v fileCount=%d", actual, err, len(entries))
	}
}

// BenchmarkCountRead includes the attribution and the file. 66 reads in a flush interval are a server's part of 20,000 a second.
func BenchmarkCountRead(b *testing.B) {
	var descriptions, paths []string
	for index := range 10_000 {
		descriptions = append(descriptions, fmt.Sprintf("surveys/%05d/CITATION.cff", index))
	}
	for index := range 1 << 18 {
		paths = append(paths, fmt.Sprintf("surveys/%05d/raw/2026/%07d.nc", rand.IntN(10_000), index))
	}
	f := newFixture(b, descriptions...)
	for _, readsPerFlush := range []int{66, 10_000} {
		b.Run(fmt.Sprint("readsPerFlush=", readsPerFlush), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if f.Record(paths[index%len(paths)], usage.CountSpan(0, 1<<20)); index%readsPerFlush == 0 {
					require.NoError(b, f.flushLocked())
				}
			}
		})
	}
}

// requireMinutes compares the counted minutes of day.
func (f *fixture) requireMinutes(day usage.Day, expected ...int) {
	f.t.Helper()
	statement, err := f.buildStatement(day, day)
	require.NoError(f.t, err)
	if actual := slices.Collect(statement.CountedMinutes[0].All()); !slices.Equal(actual, expected) {
		f.t.Fatalf("day=%s: counted minutes = %v, expected %v", day, actual, expected)
	}
}

func TestStatementTellsALostDayFromOneWithoutReads(t *testing.T) {
	f := newFixture(t, "a")
	for day := today; day < today+3; day++ {
		f.day = day
		f.requireDownloads(day, nil)
	}
	require.NoError(t, os.Remove(formatDayPath(f.config.Directory, today+1)))
	f.requireMinutes(today - 1)
	f.requireMinutes(today, 0)
	f.requireMinutes(today + 1)
	f.requireMinutes(today+2, 0)
}

func TestCountsLostWithinADayAreReported(t *testing.T) {
	f := newFixture(t, "a")
	path := formatDayPath(f.config.Directory, today)
	f.minute = 2
	f.requireMinutes(today, 2)
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	f.download("a")
	f.minute = 4
	f.requireMinutes(today, 2, 3, 4)
	f.Meter, f.minute = New(f.config), 6
	f.requireMinutes(today, 2, 3, 4, 6)
	for name, test := range map[string]struct {
		lines    []byte
		expected []int
	}{"new disk": {nil, []int{6}}, "backup": {backup, []int{2, 6}}, "damaged row": {slices.Concat(backup, []byte("\x00\x00\n")), []int{6}}} {
		t.Log(name)
		require.NoError(t, os.WriteFile(path, test.lines, 0o644))
		f.Meter = New(f.config)
		f.requireMinutes(today, test.expected...)
	}
}
