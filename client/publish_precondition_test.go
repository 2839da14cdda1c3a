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
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func newDirectoryUpdate() []client.SourceFile {
	return []client.SourceFile{newSourceFile("directory/file", storedText), newSourceFile("directory/new", storedText)}
}

func TestConcurrentPublishersNeverMixADirectory(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ otherPath, directory string }{
		{"directory/extra", "directory"}, {"directory/file", "directory/"}, {"extra", "/"}, {"directory/file", ""},
	} {
		mesh, _, publisher := startContendedMesh(t, newPublishStep(test.otherPath, "other"), nil)
		_, err := publisher.Publish(t.Context(), newDirectoryUpdate(), client.PublishOptions{Replace: true, Directory: test.directory})
		if epoch := mesh.Source.Current().Header.Epoch; !errors.Is(err, client.ErrConflict) || epoch != 2 {
			t.Errorf("%+v: Publish = %v with epoch=%d, expected ErrConflict and no epoch after the other publisher's, 2", test, err, epoch)
		}
	}
}

// startBusyMesh is startWritableMesh with another publisher, who changes the paths that listPaths returns before each distinct change.
func startBusyMesh(t *testing.T, listPaths func(changeIndex int) []string) (*apitest.Mesh, *client.Publisher) {
	isSeen := map[client.Hash]bool{}
	mesh, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		if !isSeen[change.Hash()] {
			for _, path := range listPaths(len(isSeen)) {
				newPublishStep(path, fmt.Sprint(len(isSeen)))(mesh)
			}
			isSeen[change.Hash()] = true
		}
		return certifyChange(mesh, serverIndex, change)
	})
	return mesh, publisher
}

func isLogPath(path string) bool { return strings.HasSuffix(path, ".log") }

// startWriter makes another client publish a new path, by pathFormat, before each distinct change with a precondition. That change is held until
// the client has saved, or has repeated its registration. waitForWriter returns the number of its saves.
func startWriter(t *testing.T, mesh *apitest.Mesh, pathFormat string) (waitForWriter func() int) {
	serveIntents(t, mesh)
	writer := openReader(t, mesh, client.Options{}).NewPublisher(mesh.Source.Archive.PublisherKey)
	var writes sync.WaitGroup
	var mutex sync.Mutex
	saves, registrationCounts := map[client.Hash]func(){}, map[string]int{}
	startSave := func(path string) (waitForSave func()) {
		var isDone atomic.Bool
		writes.Go(func() {
			defer isDone.Store(true)
			if _, err := writer.Publish(t.Context(), []client.SourceFile{newSourceFile(path, storedText)}, client.PublishOptions{}); err != nil {
				t.Errorf("path=%q: Publish = %v", path, err)
			}
		})
		return func() {
			for isWaiting := false; !isWaiting && !isDone.Load(); time.Sleep(10 * time.Millisecond) {
				mutex.Lock()
				isWaiting = registrationCounts[path] > 2*len(mesh.Servers) // More than the hedges of one registration.
				mutex.Unlock()
			}
		}
	}
	for _, server := range mesh.Servers {
		interceptRoute(server, protocol.IntentsRoute, func(_ http.ResponseWriter, request *http.Request, serveNext func()) {
			registered, _ := peekBody[signing.Signed[protocol.IntentRequest]](request).DecodeUnverified()
			mutex.Lock()
			registrationCounts[registered.Operation.Path]++
			mutex.Unlock()
			serveNext()
		})
		interceptRoute(server, protocol.ChangesRoute, func(_ http.ResponseWriter, request *http.Request, serveNext func()) {
			defer serveNext()
			change := peekBody[changeset.Change](request)
			if change.Files == nil {
				return
			}
			if publication, _ := change.Files.Publication.DecodeUnverified(); publication.Precondition != nil {
				mutex.Lock()
				if saves[change.Hash()] == nil {
					saves[change.Hash()] = startSave(fmt.Sprintf(pathFormat, len(saves)))
				}
				waitForSave := saves[change.Hash()]
				mutex.Unlock()
				waitForSave()
			}
		})
	}
	return func() int {
		mutex.Lock()
		saveCount := len(saves)
		mutex.Unlock()
		writes.Wait()
		return saveCount
	}
}

// peekBody decodes the body of request, and leaves it readable. The result is zero for a cancelled request.
func peekBody[T any](request *http.Request) T {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	value, _ := signing.Decode[T](body)
	return value
}

func TestSteadyWriterOfExcludedPathsBlocksNoUpdate(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	waitForWriter := startWriter(t, mesh, "directory/%d.log")
	_, err := publisher.Publish(t.Context(), newDirectoryUpdate(), client.PublishOptions{Directory: "directory", Delete: true, IsExcluded: isLogPath})
	if attemptCount := waitForWriter(); err != nil || attemptCount != 2 {
		t.Errorf("Publish = %v with attemptCount=%d, expected nil and 2", err, attemptCount)
	}
}

func TestKnownIssueWriterThatIgnoresReservationsBlocksAnUpdate(t *testing.T) {
	t.Parallel()
	_, publisher := startBusyMesh(t, func(changeIndex int) []string { return []string{fmt.Sprintf("directory/%d.log", changeIndex)} })
	publisher.Timeout = 10 * time.Second
	_, err := publisher.Publish(t.Context(), newDirectoryUpdate(), client.PublishOptions{Directory: "directory", Delete: true, IsExcluded: isLogPath})
	knownissue.ExpectFailure(t, err == nil, "Publish = %v beside a writer of excluded paths", err)
}

// listTableFiles returns more files than a precondition can name.
func listTableFiles() (files []client.SourceFile) {
	for index := range 50 {
		files = append(files, newSourceFile(fmt.Sprintf("table/%0200d", index), storedText))
	}
	return files
}

// publishBesideWriter adds a file to more unchanged ones than a precondition can name. Before each attempt another
// publisher adds a path between two of them, and before attempt conflictIndex it also replaces the last one.
func publishBesideWriter(t *testing.T, conflictIndex int) (isSaved bool, _ error) {
	files := listTableFiles()
	mesh, publisher := startBusyMesh(t, func(changeIndex int) []string {
		paths := []string{fmt.Sprintf("%s-%d.log", files[0].Path, changeIndex)}
		if changeIndex == conflictIndex {
			paths = append(paths, files[len(files)-1].Path)
		}
		return paths
	})
	for _, file := range files {
		newPublishStep(file.Path, storedText)(mesh)
	}
	publisher.Timeout = 30 * time.Second
	_, publishErr := publisher.Publish(t.Context(), append(files, newSourceFile("table/new", storedText)), client.PublishOptions{})
	_, isSaved, err := mesh.Source.Current().Tree.Latest("table/new")
	if err != nil {
		t.Fatal(err)
	}
	return isSaved, publishErr
}

func TestWriterBetweenSourcePathsBlocksNoUpdate(t *testing.T) {
	t.Parallel()
	for _, options := range []client.PublishOptions{{}, {Directory: "table", Delete: true, IsExcluded: isLogPath}} {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		files := listTableFiles()
		for _, file := range files {
			newPublishStep(file.Path, storedText)(mesh)
		}
		waitForWriter := startWriter(t, mesh, files[0].Path+"-%d.log")
		_, err := publisher.Publish(t.Context(), append(files, newSourceFile("table/new", storedText)), options)
		if attemptCount := waitForWriter(); err != nil || attemptCount != 2 {
			t.Errorf("directory=%q: Publish = %v with attemptCount=%d, expected nil and 2", options.Directory, err, attemptCount)
		}
	}
}

func TestOneUnrelatedChangeKeepsThePrecondition(t *testing.T) {
	t.Parallel()
	if isSaved, err := publishBesideWriter(t, 1); !errors.Is(err, client.ErrConflict) || isSaved {
		t.Errorf("Publish = %v with isSaved=%t, expected ErrConflict and false", err, isSaved)
	}
}

func TestWriterBetweenSourcePathsLetsNoLargeUpdateMix(t *testing.T) {
	t.Parallel()
	isSaved, err := publishBesideWriter(t, 2)
	if !errors.Is(err, client.ErrConflict) {
		t.Fatalf("Publish = %v, expected ErrConflict", err)
	}
	if isSaved {
		t.Error("a file of the publish that reported a conflict is saved")
	}
}

func TestChangesOfOtherPathsNeverDelayAPublication(t *testing.T) {
	t.Parallel()
	for directory, otherPaths := range map[string][]string{"directory": {"directory.", "directory0"}, "": {"directory/fil", "directory/file2"}} {
		_, publisher := startBusyMesh(t, func(int) []string { return otherPaths })
		if result, err := publisher.Publish(t.Context(), newDirectoryUpdate(), client.PublishOptions{Directory: directory}); err != nil || result.Epoch.Number != 4 {
			t.Errorf("directory=%q: Publish = %+v, %v; expected epoch 4", directory, result, err)
		}
	}
}

func TestWriterOfExcludedPathsLetsNoDirectoryMix(t *testing.T) {
	t.Parallel()
	mesh, publisher := startBusyMesh(t, func(changeIndex int) []string {
		return []string{"directory/0.log", "directory/extra"}[:min(changeIndex+1, 2)]
	})
	if _, err := publisher.Publish(t.Context(), newDirectoryUpdate(), client.PublishOptions{Directory: "directory", IsExcluded: isLogPath}); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("Publish = %v, expected ErrConflict", err)
	}
	_, isSaved, err := mesh.Source.Current().Tree.Latest("directory/new")
	if err != nil {
		t.Fatal(err)
	}
	if isSaved {
		t.Error("a file of the publish that reported a conflict is saved")
	}
}

func TestFileAndDirectoryReplaceEachOtherInOneEpoch(t *testing.T) {
	t.Parallel()
	for expectedEpoch, archive := range map[uint64]membershiptest.Archive{2: membershiptest.New(4, 4), 3: membershiptest.NewFormat2(4, 4)} {
		for _, path := range []string{"directory", "directory/file/part"} {
			_, reader, publisher := makeMeshWritable(t, apitest.StartArchive(t, archive), certifyChange)
			result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile(path, storedText)}, client.PublishOptions{Directory: "/", Delete: true})
			if err != nil || result.Epoch.Number != expectedEpoch {
				t.Fatalf("path=%q: Publish = %+v, %v; expected epoch %d", path, result, err, expectedEpoch)
			}
			checkRead(t, reader, path, []byte(storedText))
		}
	}
}
