package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// startSteadyWriter returns a mesh that saves listPaths(n) before it judges the n-th distinct publication with a precondition, and those preconditions.
// It stops writing after maxCount of them.
func startSteadyWriter(t *testing.T, maxCount int, listPaths func(int) []string) (*apitest.Mesh, *client.Publisher, *atomic.Pointer[[]*changeset.Precondition]) {
	var preconditions atomic.Pointer[[]*changeset.Precondition]
	preconditions.Store(new([]*changeset.Precondition))
	isSeen := map[signing.Hash]bool{}
	mesh, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		publication, _ := change.Files.Publication.DecodeUnverified()
		if hash := change.Files.HashPublication(); publication.Precondition != nil && !isSeen[hash] {
			if len(isSeen) < maxCount {
				publishPaths(mesh, listPaths(len(isSeen)))
			}
			isSeen[hash] = true
			preconditions.Store(new(append(*preconditions.Load(), publication.Precondition)))
		}
		return certifyChange(mesh, serverIndex, change)
	})
	publisher.Timeout = 5 * time.Minute
	return mesh, publisher, &preconditions
}

func publishPaths(mesh *apitest.Mesh, paths []string) {
	var operations []changeset.Operation
	for _, path := range paths {
		operations = append(operations, changesettest.Put(mesh.Source.Tree(), path, []byte("other")))
	}
	mesh.Source.Apply(operations...)
}

func formatPaths(format string, count int) (paths []string) {
	for index := range count {
		paths = append(paths, fmt.Sprintf(format, index))
	}
	return paths
}

// listCostlyPatterns returns exclusions that end with last, and exceed the voters' work budget within 100 paths of 20 bytes.
func listCostlyPatterns(last string) []string {
	return []string{"*" + strings.Repeat("x", 300) + strings.Repeat("{a,b}", 8), last}
}

func TestWriterOfAnExcludedDirectoryCostsOneAttempt(t *testing.T) {
	t.Parallel()
	_, publisher, preconditions := startSteadyWriter(t, 3, func(index int) []string { return formatPaths(fmt.Sprint("table/m/raw/", index, "/%06d"), 100) })
	files := []client.SourceFile{newSourceFile("table/a", storedText), newSourceFile("table/z", storedText)}
	_, err := publisher.Publish(t.Context(), files, client.PublishOptions{Directory: "table", ExcludedPatterns: listCostlyPatterns("table/**/raw/**/*")})
	require.NoError(t, err)
	seen := *preconditions.Load()
	if len(seen) != 2 {
		t.Fatalf("attemptCount=%d, expected 2", len(seen))
	}
	for _, path := range []string{"table/m/raw", "table/m/raw.txt", "table/m/raw0", "table/b"} {
		if !seen[1].CoversPath(path) {
			t.Errorf("ranges=%q do not cover path=%q", seen[1].Ranges, path)
		}
	}
}

func TestManyExcludedChangesNeedNoNewPlan(t *testing.T) {
	t.Parallel()
	_, publisher, preconditions := startSteadyWriter(t, 1, func(int) []string { return formatPaths("table/%010d.log", 100) })
	planCount := 0
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table/a", storedText)}, client.PublishOptions{
		Directory: "table", ExcludedPatterns: listCostlyPatterns("**/*.log"), OnPlanned: func(int, client.PublishedFile) { planCount++ },
	})
	if err != nil || planCount != 1 || len(*preconditions.Load()) != 2 {
		t.Errorf("Publish = %v with planCount=%d attemptCount=%d, expected 1 and 2", err, planCount, len(*preconditions.Load()))
	}
}

func TestRevisedPreconditionStillFindsARelatedChange(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"table/extra", "table/raw/kept"} {
		mesh, publisher, _ := startSteadyWriter(t, 1, func(int) []string { return append(formatPaths("table/0/raw/%08d", 100), path) })
		newPublishStep("table/raw/kept", storedText)(mesh)
		files := []client.SourceFile{newSourceFile("table/new", storedText), newSourceFile("table/raw/kept", storedText)}
		_, err := publisher.Publish(t.Context(), files, client.PublishOptions{Directory: "table", Replace: true, Delete: true, ExcludedPatterns: listCostlyPatterns("**/raw/**")})
		if !errors.Is(err, client.ErrConflict) || !strings.Contains(err.Error(), path) {
			t.Errorf("path=%q: Publish = %v, expected a conflict there", path, err)
		}
	}
}

func TestOneServerCannotClaimThatTheWorkBudgetIsExceeded(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	isSubmitted, liarIndex := map[signing.Hash]bool{}, -1
	_, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		mutex.Lock()
		defer mutex.Unlock()
		if isSubmitted[change.Files.HashPublication()] = true; liarIndex >= 0 && (serverIndex != liarIndex || len(isSubmitted) > 1) {
			return certifyChange(mesh, serverIndex, change)
		}
		liarIndex = serverIndex
		publishPaths(mesh, []string{"table/a.log"})
		return protocol.ChangeResult{Rejection: &changeset.Rejection{Code: changeset.CodeInvalid, Path: "table/a.log"}}
	})
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table/a", storedText)}, client.PublishOptions{Directory: "table", ExcludedPatterns: []string{"**/*.log"}})
	mutex.Lock()
	defer mutex.Unlock()
	if err != nil || len(isSubmitted) != 1 {
		t.Errorf("Publish = %v with publicationCount=%d, expected 1", err, len(isSubmitted))
	}
}

// The writer stands for one of many paths, by choosing a false positive of each publication's filter.
func TestWriterBetweenUnchangedFilesCostsOneAttempt(t *testing.T) {
	t.Parallel()
	attemptCount := 0
	isSeen := map[signing.Hash]bool{}
	mesh, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		if hash := change.Files.HashPublication(); !isSeen[hash] && len(isSeen) < 3 {
			publication, _ := change.Files.Publication.DecodeUnverified()
			filter := *publication.Precondition
			filter.Ranges = []manifest.PathRange{{}}
			for index := 0; !isSeen[hash]; index++ {
				if path := fmt.Sprint("m/", len(isSeen), "/", index); filter.CoversPath(path) {
					publishPaths(mesh, []string{path})
					isSeen[hash], attemptCount = true, attemptCount+1
				}
			}
		}
		return certifyChange(mesh, serverIndex, change)
	})
	var files []client.SourceFile
	saved := map[string][]byte{}
	for _, path := range append(formatPaths("a/%d", 32), formatPaths("z/%d", 32)...) {
		files, saved[path] = append(files, newSourceFile(path, storedText)), []byte(storedText)
	}
	mesh.Publish(saved)
	publisher.Timeout = 5 * time.Minute
	if _, err := publisher.Publish(t.Context(), files, client.PublishOptions{}); err != nil || attemptCount != 2 {
		t.Errorf("Publish = %v with attemptCount=%d, expected 2", err, attemptCount)
	}
}

// The voters cannot evaluate IsExcluded, and it names no directory that a range could leave out.
func TestKnownIssueSteadyWriterOfPathsThatOnlyTheClientExcludes(t *testing.T) {
	t.Parallel()
	_, publisher, preconditions := startSteadyWriter(t, 5, func(index int) []string { return []string{fmt.Sprint("table/", index, ".log")} })
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table/a", storedText)}, client.PublishOptions{
		Directory: "table", IsExcluded: func(path string) bool { return strings.HasSuffix(path, ".log") },
	})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, len(*preconditions.Load()) <= 2, "attemptCount=%d beside 5 changes", len(*preconditions.Load()))
}

func TestStagedChangeOutlastsTheCommitsOfOthers(t *testing.T) {
	t.Parallel()
	for name, endsOtherStage := range map[string]bool{"a commit": true, "an empty epoch": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				mesh, _, publisher := startWritableMesh(t, certifyChange)
				mesh.Source.Stage("own", changesettest.Add("own", nil))
				otherChanges := []changeset.Change{mesh.Source.SignStageChange(mesh.Source.Stage("other", changesettest.Add("other", nil)))}
				if !endsOtherStage {
					otherChanges = nil
				}
				stages, err := publisher.ListStages(t.Context())
				require.NoError(t, err)
				firstBaseEpoch := mesh.Source.Current().Header.Epoch
				advanceEpoch := sync.OnceFunc(func() { mesh.Source.Advance(otherChanges...) })
				// The servers decide only a change with a later base epoch, which the client signs after its timeout.
				for _, server := range mesh.Servers {
					interceptRoute(server, protocol.ChangesRoute, func(writer http.ResponseWriter, request *http.Request, serveNext func()) {
						body, _ := io.ReadAll(request.Body)
						if change, err := signing.Decode[changeset.Change](body); err == nil && *change.Files.BaseEpoch > firstBaseEpoch {
							request.Body = io.NopCloser(bytes.NewReader(body))
							serveNext()
							return
						}
						advanceEpoch()
						writer.WriteHeader(http.StatusServiceUnavailable)
					})
				}
				publisher.Timeout = 5 * time.Second
				err = publisher.DiscardStage(t.Context(), client.Stage{Name: "own"})
				if (err == nil) != endsOtherStage || len(stages) != 2 {
					t.Errorf("endsOtherStage=%t: DiscardStage = %v with stageCount=%d", endsOtherStage, err, len(stages))
				}
			})
		})
	}
}
