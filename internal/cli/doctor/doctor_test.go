package doctor

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestChecksGradeTheirInput(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("uses /dev as a mount point")
	}
	directory := t.TempDir()
	archiveFile := filepath.Join(directory, "archive.json")
	require.NoError(t, os.WriteFile(archiveFile, trustfile.File{Genesis: membershiptest.New(1, 1).Genesis}.Encode(), 0o600))
	checkDirectory := func(path string) Result {
		return checkFiles(config.Config{ArchiveFile: archiveFile, DataDirectory: path})
	}
	for _, test := range []struct {
		actual          Result
		expectedOutcome Outcome
		expectedText    string
	}{
		{checkDirectory(directory), Passed, "Test archive"},
		{checkDirectory("/dev"), Warning, "is a mount point"},
		{checkDirectory(filepath.Join(directory, "absent")), Failed, "Mount the disk"},
		{checkFiles(config.Config{ArchiveFile: archiveFile, DataDirectory: directory, StateHook: "/bin/echo changed"}), Warning, "state_hook cannot run"},
		{checkWithheldFiles(node.ControlStatus{PurgedAdoptedFiles: []string{"/srv/a"}})[0], Failed, "/srv/a"},
		{checkWithheldFiles(node.ControlStatus{UnmatchedBlocks: []string{"dat"}})[0], Warning, `"dat"`},
		{checkDisk(node.ControlStatus{IsDraining: true}), Warning, "drain --cancel"},
		{checkDisk(node.ControlStatus{AnchorError: "permission denied"}), Failed, "permission denied"},
		{checkDisk(node.ControlStatus{StorageError: "permission denied", IsFull: true}), Failed, "permission denied"},
		{checkAdoption(node.ControlStatus{LastAdoption: holdings.AdoptResult{Error: "storage is full", IsFull: true}}), Failed, "Free space on the volume"},
		{checkDisk(node.ControlStatus{DiskError: "input/output error"}), Failed, "input/output error"},
		{checkAdoption(node.ControlStatus{LastAdoption: holdings.AdoptResult{Error: "permission denied"}}), Failed, "permission denied"},
		{checkAdoptCounts(0, 1), Failed, "1 directories are unreadable"},
		{checkAdoptCounts(5, 2), Warning, "2 files or directories"},
		{checkAdoptCounts(5, 0), Passed, "5 files"},
		{checkClock(node.ControlStatus{ClockOffsetSeconds: 1}), Passed, "-1.0 s"},
		{checkClock(node.ControlStatus{ClockOffsetSeconds: -60}), Warning, "+60.0 s"},
		{checkReachability(node.ControlStatus{PassCount: 4, AuditorCount: 7}), Passed, "4 of 7"},
		{checkReachability(node.ControlStatus{PassCount: 3, AuditorCount: 6}), Failed, "Only 3 of 6"},
		{checkReachability(node.ControlStatus{}), Warning, "No verdicts"},
	} {
		if test.actual.Outcome != test.expectedOutcome || !strings.Contains(test.actual.Detail, test.expectedText) {
			t.Errorf("result = %+v, expected %s with %q", test.actual, test.expectedOutcome, test.expectedText)
		}
	}
}

func TestHistoryConflictFailsACheck(t *testing.T) {
	for _, historyError := range []string{"", "the archive has two histories"} {
		results := RunChecks(t.Context(), config.Config{}, signing.PublicKey{}, func(_ context.Context, _, _ string, result any) error {
			*result.(*node.ControlStatus) = node.ControlStatus{HistoryError: historyError}
			return nil
		})
		hasFailure := slices.ContainsFunc(results, func(result Result) bool {
			return result.Name == "history" && result.Outcome == Failed && strings.Contains(result.Detail, historyError)
		})
		if hasFailure != (historyError != "") {
			t.Errorf("historyError=%q: results=%+v", historyError, results)
		}
	}
}

func checkAdoptCounts(fileCount, skippedCount int64) Result {
	counts := objectstore.AdoptCounts{FileCount: fileCount, SkippedCount: skippedCount}
	return checkAdoption(node.ControlStatus{LastAdoption: holdings.AdoptResult{AdoptCounts: counts}})
}
