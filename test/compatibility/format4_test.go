package compatibility

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/saveproof"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/events"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const (
	stagedFileCount = 6
	// storedDataDirectory is the data directory that the marker of a fixture's second disk names.
	storedDataDirectory = "/fixture/data"
	// downloadedPath was read once over plain HTTP.
	downloadedPath = "saved/large"
)

func formatStagedText(index int) string { return fmt.Sprintln("staged", index) }

// relocateDisk changes the data directory in the marker of the second disk, if fixture has one.
func relocateDisk(t *testing.T, fixture, oldDirectory, newDirectory string) {
	path := filepath.Join(fixture, "disk-2", backend.MarkerName)
	if marker, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, err, os.WriteFile(path, bytes.ReplaceAll(marker, []byte(oldDirectory), []byte(newDirectory)), 0o644))
	}
}

// checkFormat4 reads the stage and the event log from the fixture, because a running server discards them when they are old.
func checkFormat4(ctx context.Context, t *testing.T, fixture string, archive *client.Client, publicURL string) {
	stored := openStoredLedger(ctx, t, fixture)
	state := stored.Current()
	require.Equal(t, "generation", membership.GetGeneration(state.Header.Epoch), 1)
	require.Equal(t, "prefixes", fmt.Sprint(state.Members.Publishers[1].Prefixes), "[files]")
	// A recovery drops the change sets, so they come from the ledger of a server that was removed before it.
	earlier := openLedgerCopy(t, fixture, "ledger-before-recovery")
	require.Equal(t, "stagedCount", earlier.Current().Header.StagedCount, stagedFileCount)
	replayChangeSets(t, earlier)
	checkStage(t, stored, fixture)
	checkTags(ctx, t, archive)
	checkEventLog(t, fixture, state)
	checkDownloadCounts(ctx, t, publicURL, usage.GetDay(state.Header.Time()))
	if len(listObjectFiles(t, fixture, "data", "*")) == 0 || len(listObjectFiles(t, fixture, "disk-2", "*")) == 0 {
		t.Error("a disk has no objects, so the reads do not cover it")
	}
	// Voters aggregate only if they are 100 or more, so this certificate is that of a test vector.
	var aggregated saveproof.File
	require.NoError(t, textfile.ReadJSON(filepath.Join(fixture, "aggregate-certificate.json"), saveproof.MaxFileBytes, saveproof.Format, &aggregated))
	_, err := aggregated.Verify()
	require.NoError(t, err)
}

func listObjectFiles(t *testing.T, fixture, diskPattern, idPattern string) []string {
	paths, err := filepath.Glob(filepath.Join(fixture, diskPattern, "objects", "*", idPattern))
	require.NoError(t, err)
	return paths
}

func checkStage(t *testing.T, stored *ledger.Ledger, fixture string) {
	var operationCounts []uint64
	require.NoError(t, stored.Current().Table.Scan(changeset.StagePrefix, "", func(row manifest.Row) bool {
		stage, err := changeset.ParseStage(row)
		require.NoError(t, err)
		operationCounts = append(operationCounts, stage.Contents.OperationCount)
		return true
	}))
	require.Equal(t, "operationCounts", fmt.Sprint(operationCounts), fmt.Sprint([]int{stagedFileCount}))
	for index := range stagedFileCount {
		id := content.DescribeBytes([]byte(formatStagedText(index))).ID
		if _, isIndexed, err := stored.LookupID(id); !isIndexed || len(listObjectFiles(t, fixture, "*", id.String())) == 0 {
			t.Errorf("staged object index=%d: isIndexed=%t err=%v, expected a record and a file", index, isIndexed, err)
		}
	}
}

func checkTags(ctx context.Context, t *testing.T, archive *client.Client) {
	tags, err := archive.ListTags(ctx, "files")
	require.NoError(t, err)
	actual := map[string]string{}
	for _, tag := range tags {
		var text bytes.Buffer
		_, err := archive.Read(ctx, "files/replaced.txt", client.ReadOptions{Epoch: tag.Epoch}, &text)
		require.NoError(t, err)
		actual[tag.Name] = text.String() + tag.Publisher.Name
	}
	require.Equal(t, "tags", fmt.Sprint(actual), fmt.Sprint(map[string]string{"v1": "first\nLaboratory", "v2": "second\n"}))
	for version, err := range archive.Versions(ctx, "retired/1", false) {
		if err != nil || version.Reason != "withdrawn" || version.AddedBy == nil || version.RetiredBy == nil || version.AddedTime.IsZero() {
			t.Errorf("version = %+v, %v, expected its reason, its signers and its time", version, err)
		}
	}
}

func checkEventLog(t *testing.T, fixture string, state *ledger.State) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, "data", "history"))))
	recorder := events.NewRecorder(events.RecorderConfig{
		Path: filepath.Join(directory, "events.jsonl"), Interval: time.Hour, OnEvent: func(report.Event) {}, Logger: slog.New(slog.DiscardHandler),
		Observe: func() (history.Observation, error) {
			return history.Observation{UnixMilli: state.Header.Time().Add(time.Hour).UnixMilli()}, nil
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // Run takes one sample.
	require.NoError(t, recorder.Run(ctx))
	response := httptest.NewRecorder()
	recorder.ServeHTTP(response, httptest.NewRequest(http.MethodGet, history.Route+"?since=0", nil))
	log, err := history.ParseLog(response.Body.Bytes())
	if !slices.ContainsFunc(log.Events, func(event history.Event) bool {
		return event.Kind == report.EventServerExcluded && event.Server == state.Members.Servers[3].Key
	}) {
		t.Errorf("events = %+v, %v, expected the exclusion of the last server", log.Events, err)
	}
}

func checkDownloadCounts(ctx context.Context, t *testing.T, publicURL string, day usage.Day) {
	statement, err := usage.ParseStatement(waitForBody(ctx, t, fmt.Sprintf("%s%s?from=%s&to=%[3]s", publicURL, usage.Route, day)), 1)
	require.NoError(t, err)
	var total usage.Counts
	require.NoError(t, statement.VisitRows(0, func(_ int, counts usage.Counts) { total = total.Add(counts) }))
	if total.DownloadCount < 1 || total.ByteCount < int64(len(listSavedFiles()["large"])) {
		t.Errorf("counts=%+v on day=%s, expected at least the download of %s", total, day, downloadedPath)
	}
}
