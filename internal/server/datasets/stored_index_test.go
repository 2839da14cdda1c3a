package datasets

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// countingHistory counts the changes that it visits.
type countingHistory struct {
	lookup.History
	changeCount *atomic.Int64
}

func (h countingHistory) ScanChanges(ctx context.Context, fromEpoch, toEpoch uint64, visit func(lookup.Change)) error {
	return h.History.ScanChanges(ctx, fromEpoch, toEpoch, func(change lookup.Change) { h.changeCount.Add(1); visit(change) })
}

// readIndexFiles returns the bytes of all files of the stored index.
func (f *fixture) readIndexFiles(t *testing.T) (text string) {
	paths, err := filepath.Glob(filepath.Join(f.site.config.IndexDirectory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		text += string(data)
	}
	return text
}

func TestFirstSearchAfterARestartReadsOnlyTheChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, files := newFixture(t), map[string]string{}
		for index := range 5000 { // They fill several blocks.
			files[fmt.Sprintf("polar/ice/data/thickness-of-the-week-%06d.nc", index)] = ""
		}
		f.publish(files)
		time.Sleep(time.Hour)
		f.publish(map[string]string{"polar/ice/data/thickness-of-the-week-002500-corrected.nc": "", "desert/CITATION.cff": "title: Dunes"})
		time.Sleep(time.Hour)
		require.Equal(t, "readCount", f.readCount.Load(), 3)
		f.publish(map[string]string{"polar/ice/data/latest.nc": ""})
		var changeCount atomic.Int64
		f.stopSite()
		config := f.site.config
		config.History = countingHistory{config.History, &changeCount}
		f.startSite(t, config)
		f.checkPage(t, "/search?q=arctic+freeboard", http.StatusOK, "Data sets: 1", "Müller")
		f.checkPage(t, "/search?q=dunes", http.StatusOK, "Data sets: 1")
		for _, name := range []string{"week-000000.nc", "002500-corrected.nc", "week-004999.nc", "latest.nc"} {
			f.checkPage(t, "/search?q="+name, http.StatusOK, "polar/ice/data/", name+"</")
		}
		if f.readCount.Load() != 3 || changeCount.Load() != 1 {
			t.Errorf("readCount=%d changeCount=%d, expected 3 and 1", f.readCount.Load(), changeCount.Load())
		}
	})
}

func TestKnownIssueFirstSearchOfANewMirrorBuildsItsIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		time.Sleep(9 * time.Minute)
		previousCount := f.readCount.Load()
		f.checkPage(t, "/search?q=arctic", http.StatusOK, "Data sets: 1")
		knownissue.ExpectFailure(t, f.readCount.Load() == previousCount, "the search waited for readCount=%d", f.readCount.Load()-previousCount)
	})
}

func TestIdleMirrorNeitherReadsNorWritesForItsIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.failures.Store("polar/ice/README.md", true)
		time.Sleep(9 * time.Minute)
		if f.readCount.Load() != 0 || f.readIndexFiles(t) != "" {
			t.Fatalf("readCount=%d, expected no work just after the start", f.readCount.Load())
		}
		time.Sleep(time.Hour)
		summariesPath := filepath.Join(f.site.config.IndexDirectory, "summaries")
		require.NoError(t, os.Link(summariesPath, summariesPath+".earlier"))
		time.Sleep(20 * time.Hour)
		earlier, earlierErr := os.Stat(summariesPath + ".earlier")
		later, laterErr := os.Stat(summariesPath)
		require.NoError(t, earlierErr, laterErr)
		if f.readCount.Load() != 2 || f.confirmationCount.Load() != 0 || !os.SameFile(earlier, later) {
			t.Errorf("readCount=%d confirmationCount=%d isSameFile=%t, expected 2, 0 and true", f.readCount.Load(), f.confirmationCount.Load(), os.SameFile(earlier, later))
		}
		f.failures.Clear()
		time.Sleep(5 * time.Hour)
		if !strings.Contains(f.readIndexFiles(t), "freeboard") {
			t.Error("the README was not read again after a day")
		}
	})
}

func TestRetiredTextLeavesTheStoredIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		time.Sleep(time.Hour)
		wasStored := strings.Contains(f.readIndexFiles(t), "freeboard")
		f.ledger.Retire("personal data", "polar/ice/README.md")
		f.restartSite(t)
		f.checkPage(t, "/search?q=freeboard", http.StatusOK, "!polar/ice")
		time.Sleep(16 * time.Minute)
		if isStored := strings.Contains(f.readIndexFiles(t), "freeboard"); !wasStored || isStored {
			t.Errorf("wasStored=%t isStored=%t, expected true and false", wasStored, isStored)
		}
	})
}

func TestDamagedIndexIsBuiltAgain(t *testing.T) {
	for _, name := range []string{"paths", "summaries"} {
		for damageName, damage := range map[string]func([]byte) []byte{
			"truncated": func(data []byte) []byte { return data[:len(data)-1] },
			"empty":     func([]byte) []byte { return nil },
			"altered":   func(data []byte) []byte { return []byte(strings.ReplaceAll(string(data), "polar", "solar")) },
		} {
			t.Run(name+" "+damageName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := newFixture(t)
					time.Sleep(time.Hour)
					path := filepath.Join(f.site.config.IndexDirectory, name)
					data, err := os.ReadFile(path)
					require.NoError(t, err, os.WriteFile(path, damage(data), 0o644))
					f.restartSite(t)
					f.checkPage(t, "/search?q=freeboard", http.StatusOK, "polar/ice", "!solar")
					time.Sleep(2 * time.Hour)
					f.restartSite(t)
					previousCount := f.readCount.Load()
					f.checkPage(t, "/search?q=freeboard", http.StatusOK, "polar/ice")
					require.Equal(t, "readCount", f.readCount.Load(), previousCount)
				})
			})
		}
	}
}

func TestStoredIndexOfALostHistoryIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := newFixture(t)
		lost.publish(map[string]string{"lost.txt": "lost"})
		time.Sleep(time.Hour)
		lost.stopSite()
		for _, isRecovered := range []bool{true, false} {
			f := newFixture(t)
			f.stopSite()
			if isRecovered {
				f.ledger.Recover(certificate.Record{Generation: 1})
			}
			require.NoError(t, os.CopyFS(f.site.config.IndexDirectory, os.DirFS(lost.site.config.IndexDirectory)))
			f.restartSite(t)
			synctest.Wait()
			f.publish(map[string]string{"kept.txt": "kept"})
			f.checkPage(t, "/search?q=txt", http.StatusOK, "kept.txt", "!lost.txt")
		}
	})
}
