package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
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

func TestSteadyWriterOfExcludedPathsBlocksNoUpdate(t *testing.T) {
	t.Parallel()
	_, publisher := startBusyMesh(t, func(changeIndex int) []string { return []string{fmt.Sprintf("directory/%d.log", changeIndex)} })
	options := client.PublishOptions{Directory: "directory", Delete: true, IsExcluded: isLogPath}
	if result, err := publisher.Publish(t.Context(), newDirectoryUpdate(), options); err != nil || result.Epoch.Number != 4 {
		t.Errorf("Publish = %+v, %v; expected epoch 4", result, err)
	}
}

// publishBesideWriter adds a file to more unchanged ones than a precondition can name. Before each attempt another
// publisher adds a path between two of them, and before attempt conflictIndex it also replaces the last one.
func publishBesideWriter(t *testing.T, options client.PublishOptions, conflictIndex int) (isSaved bool, _ error) {
	var files []client.SourceFile
	for index := range 50 {
		files = append(files, newSourceFile(fmt.Sprintf("table/%0200d", index), storedText))
	}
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
	_, publishErr := publisher.Publish(t.Context(), append(files, newSourceFile("table/new", storedText)), options)
	_, isSaved, err := mesh.Source.Current().Tree.Latest("table/new")
	if err != nil {
		t.Fatal(err)
	}
	return isSaved, publishErr
}

func TestWriterBetweenSourcePathsBlocksNoUpdate(t *testing.T) {
	t.Parallel()
	for _, options := range []client.PublishOptions{{}, {Directory: "table", Delete: true, IsExcluded: isLogPath}} {
		if isSaved, err := publishBesideWriter(t, options, -1); err != nil || !isSaved {
			t.Errorf("directory=%q: Publish = %v with isSaved=%t", options.Directory, err, isSaved)
		}
	}
}

func TestOneUnrelatedChangeKeepsThePrecondition(t *testing.T) {
	t.Parallel()
	if isSaved, err := publishBesideWriter(t, client.PublishOptions{}, 1); !errors.Is(err, client.ErrConflict) || isSaved {
		t.Errorf("Publish = %v with isSaved=%t, expected ErrConflict and false", err, isSaved)
	}
}

func TestKnownIssueWriterBetweenSourcePathsLetsALargeUpdateMix(t *testing.T) {
	t.Parallel()
	isSaved, err := publishBesideWriter(t, client.PublishOptions{}, 2)
	if !errors.Is(err, client.ErrConflict) {
		t.Fatalf("Publish = %v, expected ErrConflict", err)
	}
	knownissue.ExpectFailure(t, !isSaved, "isSaved=%t for a file of the publish that reported a conflict", isSaved)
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

func TestKnownIssueWriterOfExcludedPathsLetsADirectoryMix(t *testing.T) {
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
	knownissue.ExpectFailure(t, !isSaved, "isSaved=%t for a file of the publish that reported a conflict", isSaved)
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
