package metering

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const today = usage.Day(20_000)

type fixture struct {
	*Meter
	t      testing.TB
	ledger *ledgertest.Ledger
	day    usage.Day
}

func newFixture(t testing.TB, paths ...string) *fixture {
	f, files := &fixture{t: t, ledger: ledgertest.Open(t, membershiptest.New(4, 4)), day: today}, map[string][]byte{}
	for _, path := range paths {
		files[path] = []byte(path)
	}
	f.ledger.Publish(files)
	f.Meter = New(Config{Directory: t.TempDir(), Ledger: f.ledger.Ledger, Now: func() time.Time { return f.day.Start() }, Logger: slog.New(slog.DiscardHandler)})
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

func TestStatementTellsALostDayFromOneWithoutReads(t *testing.T) {
	f := newFixture(t, "a")
	for day := today; day < today+3; day++ {
		f.day = day
		f.requireDownloads(day, nil)
	}
	require.NoError(t, os.Remove(formatDayPath(f.config.Directory, today+1)))
	if actual, err := f.buildStatement(today-1, today+2); err != nil || actual.UnrecordedDays != 0b0101 {
		t.Errorf("UnrecordedDays = %04b, %v, expected 0101", actual.UnrecordedDays, err)
	}
}

func TestKnownIssueCountsLostWithinADayAreNotReported(t *testing.T) {
	f := newFixture(t, "a")
	f.download("a")
	f.requireDownloads(today, map[string]int64{usage.NoDataSet: 1})
	f.config.Directory = t.TempDir() // A new disk.
	actual, err := New(f.config).buildStatement(today, today)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, actual.UnrecordedDays != 0, "the day counts as recorded, with rows=%x", actual.Days[0])
}
