package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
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

func TestWriterThatIgnoresReservationsBlocksAnUpdate(t *testing.T) {
	t.Parallel()
	_, publisher := startBusyMesh(t, func(changeIndex int) []string { return []string{fmt.Sprintf("directory/%d.log", changeIndex)} })
	options := client.PublishOptions{Directory: "directory", Delete: true, ExcludedPatterns: []string{"**/*.log"}}
	if result, err := publisher.Publish(t.Context(), newDirectoryUpdate(), options); err != nil || result.Epoch.Number != 3 {
		t.Errorf("Publish = %+v, %v beside a writer of excluded paths; expected the first attempt to be epoch 3", result, err)
	}
}

func TestChangeOfAPathThatOnlyTheCallbackExcludesCausesANewPlan(t *testing.T) {
	t.Parallel()
	_, _, publisher := startContendedMesh(t, newPublishStep("directory/0.log", "other"), nil)
	result, err := publisher.Publish(t.Context(), newDirectoryUpdate(), client.PublishOptions{Directory: "directory", Delete: true, IsExcluded: isLogPath})
	if err != nil || len(result.Deleted) > 0 {
		t.Errorf("Publish = %+v, %v; expected no deletion", result, err)
	}
}

func listTableFiles() (files []client.SourceFile) {
	for index := range 50 {
		files = append(files, newSourceFile(fmt.Sprintf("table/%0200d", index), storedText))
	}
	return files
}

// Before each attempt another publisher adds a path between two unchanged ones. It may also replace one, which a pattern matches.
func TestWriterBetweenSourcePathsNeitherBlocksNorMixesAnUpdate(t *testing.T) {
	t.Parallel()
	files := append(listTableFiles(), newSourceFile("table/source.log", storedText))
	for _, options := range []client.PublishOptions{{}, {Directory: "table", Delete: true, ExcludedPatterns: []string{"**/*.log"}}} {
		for _, replacedPaths := range [][]string{nil, {files[1].Path}, {"table/source.log"}} {
			mesh, publisher := startBusyMesh(t, func(changeIndex int) []string {
				return append([]string{fmt.Sprintf("%s-%d.log", files[0].Path, changeIndex)}, replacedPaths...)
			})
			contents := map[string][]byte{}
			for _, file := range files {
				contents[file.Path] = []byte(storedText)
			}
			mesh.Publish(contents)
			result, publishErr := publisher.Publish(t.Context(), append(files, newSourceFile("table/new", storedText)), options)
			_, isSaved, err := mesh.Source.Current().Tree.Latest("table/new")
			if hasConflict := replacedPaths != nil; err != nil || isSaved == hasConflict || errors.Is(publishErr, client.ErrConflict) != hasConflict || (isSaved && result.Epoch.Number != 4) {
				t.Errorf("directory=%q replacedPaths=%q: Publish = %v with isSaved=%t in epoch=%d, err=%v", options.Directory, replacedPaths, publishErr, isSaved, result.Epoch.Number, err)
			}
		}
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
	require.NoError(t, err)
	if isSaved {
		t.Error("a file of the publish that reported a conflict is saved")
	}
}

func TestFileAndDirectoryReplaceEachOtherInOneEpoch(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"directory", "directory/file/part"} {
		_, reader, publisher := startWritableMesh(t, certifyChange)
		result, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile(path, storedText)}, client.PublishOptions{Directory: "/", Delete: true})
		if err != nil || result.Epoch.Number != 2 {
			t.Fatalf("path=%q: Publish = %+v, %v; expected epoch 2", path, result, err)
		}
		checkRead(t, reader, path, []byte(storedText))
	}
}
