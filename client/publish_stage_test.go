package client_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/publish"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// largeFileCount files exceed one publication under the limits of startStagingMesh.
const largeFileCount = 300

var replaceDirectory = client.PublishOptions{Replace: true, Directory: "data", Delete: true}

func listNumberedFiles(name string, start, end int) (files []client.SourceFile) {
	for index := start; index < end; index++ {
		files = append(files, newSourceFile(fmt.Sprintf("data/%s/%04d", name, index), storedText))
	}
	return files
}

// stagingMesh is a writable mesh that records what its certified publications do. Its tests are not parallel, since it lowers global limits.
type stagingMesh struct {
	*apitest.Mesh
	reader    *client.Client
	publisher *client.Publisher
	// beforeCommit runs once, when the first commit arrives. If it returns false, the servers refuse that commit.
	beforeCommit atomic.Pointer[func() bool]
	// stagedCount counts the certified staged operations, and manifestChangeCount the publications that changed the manifest.
	stagedCount, manifestChangeCount atomic.Int64
}

func startStagingMesh(t *testing.T) *stagingMesh {
	t.Helper()
	t.Cleanup(publish.LimitBatches(largeFileCount / 3))
	staging, isRefused := &stagingMesh{}, map[[16]byte]bool{}
	staging.Mesh, staging.reader, staging.publisher = startWritableMesh(t, func(mesh *apitest.Mesh, index int, change changeset.Change) protocol.ChangeResult {
		body, _ := change.Files.Publication.DecodeUnverified()
		if body.Stage != nil && body.Stage.Action == changeset.StageCommit {
			if hook := staging.beforeCommit.Swap(nil); hook != nil {
				isRefused[body.Nonce] = !(*hook)()
			}
		}
		if isRefused[body.Nonce] {
			return protocol.ChangeResult{Rejection: &changeset.Rejection{Code: changeset.CodeInvalid, Message: "interrupted"}}
		}
		before, result := mesh.Source.Current().Header, certifyChange(mesh, index, change)
		if after := mesh.Source.Current().Header; after.ManifestRoot != before.ManifestRoot {
			staging.manifestChangeCount.Add(1)
		} else if after != before {
			staging.stagedCount.Add(int64(len(body.Operations)))
		}
		return result
	})
	staging.publisher.Timeout = 10 * time.Minute // Five ledgers apply each change in this process, under the race detector.
	staging.Publish(map[string][]byte{"data/index": []byte("old"), "data/new": []byte("old"), "data/old/part": []byte("old")})
	return staging
}

func (m *stagingMesh) interruptPublish(t *testing.T, files []client.SourceFile) {
	t.Helper()
	m.beforeCommit.Store(new(func() bool { return false }))
	if _, err := m.publisher.Publish(t.Context(), files, replaceDirectory); err == nil || m.manifestChangeCount.Load() != 0 {
		t.Fatalf("Publish = %v with manifestChangeCount=%d, expected an error and 0", err, m.manifestChangeCount.Load())
	}
}

func TestLargePublishAndRetireEachChangeOneEpoch(t *testing.T) {
	mesh := startStagingMesh(t)
	var reportedCount atomic.Int64
	options, files := replaceDirectory, append(listNumberedFiles("new", 0, largeFileCount), newSourceFile("data/index", storedText))
	options.OnProgress = func(fileCount int, _ int64) { reportedCount.Add(int64(fileCount)) }
	result, err := mesh.publisher.Publish(t.Context(), files, options)
	if err != nil || mesh.manifestChangeCount.Load() != 1 || result.Files[largeFileCount].Action != client.ActionReplace || reportedCount.Load() != largeFileCount+1 {
		t.Fatalf("Publish = %v with manifestChangeCount=%d reportedCount=%d, expected one change", err, mesh.manifestChangeCount.Load(), reportedCount.Load())
	}
	counts := map[string]int{}
	for _, difference := range collectValues(t, mesh.reader.Diff(t.Context(), "data", result.Epoch.Number-1, result.Epoch.Number)) {
		counts[difference.Kind]++
	}
	if expected := map[string]int{"added": largeFileCount, "replaced": 1, "deleted": 2}; !maps.Equal(counts, expected) || result.DeletedCount != 2 {
		t.Errorf("the last epoch has %v and deletedCount=%d, expected %v", counts, result.DeletedCount, expected)
	}
	versions, err := mesh.publisher.PlanRetirement(t.Context(), "data", client.RetireOptions{Recursive: true, AllVersions: true})
	if err == nil {
		_, err = mesh.publisher.Retire(t.Context(), versions, "test")
	}
	if header := mesh.Source.Current().Header; err != nil || mesh.manifestChangeCount.Load() != 2 || header.FileCount != 1 || header.StagedCount != 0 {
		t.Errorf("Retire = %v with manifestChangeCount=%d header=%+v, expected one more change and one file", err, mesh.manifestChangeCount.Load(), header)
	}
}

func TestRepeatedPublishStagesOnlyWhatItsSourceHasChanged(t *testing.T) {
	mesh := startStagingMesh(t)
	mesh.interruptPublish(t, listNumberedFiles("new", 0, largeFileCount+5))
	mesh.stagedCount.Store(0)
	files := listNumberedFiles("new", 5, largeFileCount+10)
	files = append(files[:20], files[21:]...)
	files[0].ModifiedTime = time.Now()
	result, err := mesh.publisher.Publish(t.Context(), files, replaceDirectory)
	if header := mesh.Source.Current().Header; err != nil || mesh.stagedCount.Load() != 6 || result.AddedCount != len(files) || header.FileCount != uint64(len(files)+1) || header.StagedCount != 0 {
		t.Errorf("Publish = %v with stagedCount=%d header=%+v, expected 6 and fileCount=%d", err, mesh.stagedCount.Load(), header, len(files)+1)
	}
}

func TestPublishResumesAStageDespiteAnotherFirstFileAndOtherOptions(t *testing.T) {
	mesh := startStagingMesh(t)
	mesh.interruptPublish(t, listNumberedFiles("added", 1, largeFileCount))
	mesh.stagedCount.Store(0)
	_, err := mesh.publisher.Publish(t.Context(), listNumberedFiles("added", 0, largeFileCount), client.PublishOptions{})
	if header := mesh.Source.Current().Header; err != nil || mesh.stagedCount.Load() != 1 || header.FileCount != largeFileCount+4 || header.StagedCount != 0 {
		t.Errorf("Publish = %v with stagedCount=%d header=%+v, expected 1, no deletion and no stage", err, mesh.stagedCount.Load(), header)
	}
}

func TestStageIsListedAndDiscarded(t *testing.T) {
	mesh := startStagingMesh(t)
	mesh.interruptPublish(t, listNumberedFiles("new", 0, largeFileCount))
	stages, err := mesh.publisher.ListStages(t.Context())
	if err != nil || len(stages) != 1 || stages[0].Name != "publish data/" || stages[0].OperationCount != largeFileCount+3 {
		t.Fatalf("ListStages = %+v, %v, expected one stage with every operation", stages, err)
	}
	if err := mesh.publisher.DiscardStage(t.Context(), stages[0]); err != nil || mesh.Source.Current().Header.StagedCount != 0 || mesh.manifestChangeCount.Load() != 0 {
		t.Errorf("DiscardStage = %v with header=%+v, expected no staged operation and no change", err, mesh.Source.Current().Header)
	}
}

func TestCommitNeverMixesWithAnotherCommand(t *testing.T) {
	for name, test := range map[string]struct {
		interfere func(*stagingMesh)
		expected  error
	}{
		"earlier command": {func(mesh *stagingMesh) {
			mesh.Source.Advance(mesh.Source.SignStageChange(changeset.StageChange{Action: changeset.StageDiscard, Name: "publish data/"}))
			mesh.Source.Stage("publish data/", changesettest.Add("data/other", nil))
		}, nil},
		"later command": {func(mesh *stagingMesh) {
			later := changeset.StageChange{Action: changeset.StageBatch, Name: "publish data/", Owner: changeset.StageOwner{Epoch: mesh.Source.Current().Header.Epoch}}
			mesh.Source.Advance(mesh.Source.SignStageChange(later, changesettest.Add("data/other", nil)))
			mesh.Publish(map[string][]byte{"unrelated": nil})
		}, client.ErrConflict},
		"extra path":  {func(mesh *stagingMesh) { mesh.Publish(map[string][]byte{"data/other": nil}) }, client.ErrConflict},
		"other bytes": {func(mesh *stagingMesh) { mesh.Publish(map[string][]byte{"data/index": nil, "unrelated": nil}) }, client.ErrConflict},
		"later fence": {func(mesh *stagingMesh) {
			state, fence := mesh.Source.Current(), &changeset.Precondition{Epoch: manifest.NewestEpoch, Ranges: []manifest.PathRange{{}}}
			mesh.Source.Advance(changesettest.SignAt(mesh.Source.Archive, state.Members, state.Header.Epoch, changeset.Publication{Precondition: fence}))
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := startStagingMesh(t)
			mesh.beforeCommit.Store(new(func() bool { test.interfere(mesh); return true }))
			_, err := mesh.publisher.Publish(t.Context(), listNumberedFiles("new", 0, largeFileCount), replaceDirectory)
			expectedCount := map[error]uint64{nil: largeFileCount + 1, client.ErrConflict: 5}[test.expected]
			if actual := mesh.Source.Current().Header.FileCount; !errors.Is(err, test.expected) || actual != expectedCount {
				t.Errorf("Publish = %.300v with fileCount=%d, expected %v and %d", err, actual, test.expected, expectedCount)
			}
		})
	}
}

func TestOneOfTwoConcurrentLargeCommandsWithOneKeyIsSaved(t *testing.T) {
	mesh, results := startStagingMesh(t), make(chan error)
	for _, name := range []string{"first", "second"} {
		go func() {
			_, err := mesh.publisher.Publish(t.Context(), listNumberedFiles(name, 0, largeFileCount), replaceDirectory)
			results <- err
		}()
	}
	errs := []error{<-results, <-results}
	if actual := mesh.Source.Current().Header.FileCount; !slices.Contains(errs, nil) || !errors.Is(errors.Join(errs...), client.ErrConflict) || actual != largeFileCount+1 {
		t.Errorf("Publish = %.300v with fileCount=%d, expected one success, one conflict and %d", errs, actual, largeFileCount+1)
	}
}

func TestIncrementalPublishAddsInBatchesAndUpdatesInTheLastEpoch(t *testing.T) {
	mesh, options := startStagingMesh(t), replaceDirectory
	options.Incremental = true
	files := append(listNumberedFiles("added", 0, largeFileCount), newSourceFile("data/index", storedText), newSourceFile("data/new/part", storedText), newSourceFile("data/old", storedText))
	result, err := mesh.publisher.Publish(t.Context(), files, options)
	if err != nil || mesh.stagedCount.Load() != 0 || mesh.manifestChangeCount.Load() < 3 || result.AddedCount != largeFileCount+2 {
		t.Fatalf("Publish = %v with addedCount=%d manifestChangeCount=%d, expected several changes and no stage", err, result.AddedCount, mesh.manifestChangeCount.Load())
	}
	if last := collectValues(t, mesh.reader.Diff(t.Context(), "data", result.Epoch.Number-1, result.Epoch.Number)); len(last) != 5 {
		t.Errorf("the last epoch has differenceCount=%d, expected the replacement, 2 deletions and the 2 additions that need them", len(last))
	}
}

func TestPublishSortedRefusesAnotherOrder(t *testing.T) {
	_, _, publisher := startWritableMesh(t, certifyChange)
	_, err := publisher.PublishSorted(t.Context(), func(yield func(client.SourceFile, error) bool) {
		_ = yield(newSourceFile("a/b", storedText), nil) && yield(newSourceFile("a.b", storedText), nil)
	}, client.PublishOptions{})
	if !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("PublishSorted = %v, expected ErrInvalidArgument", err)
	}
}

func TestCommandsThatChangeDifferentPathsHaveTheirOwnStages(t *testing.T) {
	for name, getOptions := range map[string]func(otherDirectory string) client.PublishOptions{
		"same first file": func(string) client.PublishOptions { return client.PublishOptions{} },
		"same directory": func(otherDirectory string) client.PublishOptions {
			return client.PublishOptions{Directory: "data", ExcludedPatterns: []string{"data/{index,new,old/*}", "data/" + otherDirectory + "/**"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := startStagingMesh(t)
			mesh.Publish(map[string][]byte{"data/README": []byte(storedText)})
			publishDirectory := func(directory, otherDirectory string) error {
				files := append(listNumberedFiles(directory, 0, largeFileCount), newSourceFile("data/README", storedText))
				_, err := mesh.publisher.Publish(t.Context(), files, getOptions(otherDirectory))
				return err
			}
			mesh.beforeCommit.Store(new(func() bool { return false }))
			interruptedErr := publishDirectory("a", "b")
			if err, actual := publishDirectory("b", "a"), mesh.Source.Current().Header.StagedCount; interruptedErr == nil || err != nil || actual != largeFileCount {
				t.Errorf("Publish = %v after %v with stagedCount=%d, expected the other command's %d", err, interruptedErr, actual, largeFileCount)
			}
		})
	}
}

func TestPublishResumesItsStageAfterItsFirstFilesWereSavedSeparately(t *testing.T) {
	mesh := startStagingMesh(t)
	firstFiles := listNumberedFiles("a", 0, protocol.MaxListCount)
	files := slices.Concat(firstFiles, listNumberedFiles("b", 0, largeFileCount))
	mesh.beforeCommit.Store(new(func() bool { return false }))
	if _, err := mesh.publisher.Publish(t.Context(), files, client.PublishOptions{}); err == nil {
		t.Fatal("Publish succeeded, expected the refusal of its commit")
	}
	contents := map[string][]byte{}
	for _, file := range firstFiles {
		contents[file.Path] = []byte(storedText)
	}
	mesh.Publish(contents)
	mesh.stagedCount.Store(0)
	_, err := mesh.publisher.Publish(t.Context(), files, client.PublishOptions{})
	if header := mesh.Source.Current().Header; err != nil || mesh.stagedCount.Load() != 0 || header.StagedCount != 0 {
		t.Errorf("Publish = %v with stagedCount=%d header=%+v, expected no new staged operation and no stage", err, mesh.stagedCount.Load(), header)
	}
}
