package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func openSnapshot(t *testing.T, mesh *apitest.Mesh, options client.SnapshotOptions) *client.Snapshot {
	t.Helper()
	snapshot, err := openReader(t, mesh, client.Options{}).OpenSnapshot(t.Context(), options)
	require.NoError(t, err)
	return snapshot
}

func listPaths(files []client.File) (paths []string) {
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	return paths
}

func TestSnapshotIsAFileSystemOfOneEpoch(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 2)
	mesh.Publish(map[string][]byte{"set/a/b": {1}, "set/a.txt": {2, 3}, "set/a-b/c/d": generateBytes(100), "set/empty": nil, "blake3:name": {4}, "set0": {5}})
	whole, directory := openSnapshot(t, mesh, client.SnapshotOptions{}), openSnapshot(t, mesh, client.SnapshotOptions{Directory: "set/"})
	mesh.Publish(map[string][]byte{"set/a/b": {6}, "set/later": {7}})
	if err := fstest.TestFS(whole, "set/a/b", "set/a.txt", "set/a-b/c/d", "set/empty", "blake3:name", "set0"); err != nil {
		t.Error(err)
	}
	if err := fstest.TestFS(directory, "a/b", "a.txt", "a-b/c/d", "empty"); err != nil {
		t.Error(err)
	}
	if actual, err := directory.ReadFile("a/b"); err != nil || !bytes.Equal(actual, []byte{1}) {
		t.Errorf("ReadFile = %v, %v; expected the version of the snapshot's epoch", actual, err)
	}
	if _, err := directory.Stat("later"); !errors.Is(err, fs.ErrNotExist) || !errors.Is(err, client.ErrNotFound) {
		t.Errorf("Stat of a later file: err=%v, expected ErrNotExist and ErrNotFound", err)
	}
}

func TestSnapshotOfAnEmptyArchiveStaysEmpty(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	snapshot := openSnapshot(t, mesh, client.SnapshotOptions{})
	mesh.Publish(map[string][]byte{"later": {1}})
	if _, err := snapshot.Open("later"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Open: err=%v, expected ErrNotExist", err)
	}
	if err := fstest.TestFS(snapshot); err != nil {
		t.Error(err)
	}
}

func TestLargeSnapshotFileIsReadInAnyOrder(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 2)
	expected := generateBytes(5<<20 + 17)
	mesh.Publish(map[string][]byte{"large": expected})
	opened, err := openSnapshot(t, mesh, client.SnapshotOptions{}).Open("large")
	require.NoError(t, err)
	file := opened.(interface {
		io.ReadSeekCloser
		io.ReaderAt
	})
	if actual, err := io.ReadAll(file); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("ReadAll returned %d bytes and %v, expected the file", len(actual), err)
	}
	for _, offset := range []int64{3 << 20, 5, int64(len(expected)) - 150} {
		var rest bytes.Buffer
		_, seekErr := file.Seek(offset, io.SeekStart)
		_, readErr := io.CopyN(&rest, file, 100)
		_, copyErr := io.Copy(&rest, file)
		if err := errors.Join(seekErr, readErr, copyErr); err != nil || !bytes.Equal(rest.Bytes(), expected[offset:]) {
			t.Errorf("offset=%d: read %d bytes and %v, expected the rest of the file", offset, rest.Len(), err)
		}
		part := make([]byte, 1000)
		count, err := file.ReadAt(part, offset)
		if !bytes.Equal(part[:count], expected[offset:min(offset+1000, int64(len(expected)))]) || (count < len(part)) != errors.Is(err, io.EOF) {
			t.Errorf("ReadAt(offset=%d) = %d, %v", offset, count, err)
		}
	}
	_ = file.Close()
	if _, err := file.ReadAt(make([]byte, 1), 0); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("ReadAt after Close: err=%v, expected ErrClosed", err)
	}
}

func TestRetiredOrUnavailableSnapshotFileIsNotAbsent(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"earlier": {1}, "later": {2}, "kept": {3}, "directory/deep/file": {5}})
	mesh.Source.Retire("gone", "earlier", "directory/deep/file")
	epoch := mesh.Publish(map[string][]byte{"other": {4}})
	mesh.Source.Retire("gone", "later")
	snapshot := openSnapshot(t, mesh, client.SnapshotOptions{Epoch: epoch})
	checkError := func(snapshot *client.Snapshot, name string, expected error) {
		t.Helper()
		if _, err := snapshot.ReadFile(name); !errors.Is(err, expected) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("ReadFile(%q): err=%v, expected only %v", name, err, expected)
		}
	}
	checkError(snapshot, "earlier", client.ErrRetired)
	checkError(snapshot, "later", client.ErrRetired)
	checkError(snapshot, "directory", client.ErrRetired)
	mesh.Servers[0].IsIsolated.Store(true)
	checkError(openSnapshot(t, mesh, client.SnapshotOptions{}), "absent", client.ErrUnconfirmed)
	mesh.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if apitest.IsObjectRequest(request) {
			honest = http.NotFoundHandler()
		}
		honest.ServeHTTP(writer, request)
	})
	checkError(snapshot, "kept", client.ErrUnavailable)
}

func TestSnapshotReadsAheadOnlyOfASequentialReader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 1)
		files := generateFiles("tree", 600)
		mesh.Publish(files)
		paths := slices.Sorted(maps.Keys(files))
		snapshot := openSnapshot(t, mesh, client.SnapshotOptions{})
		var requestCount atomic.Int64
		mesh.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if !strings.HasPrefix(request.URL.Path, "/v1/query") {
				requestCount.Add(1)
			}
			honest.ServeHTTP(writer, request)
		})
		checkFile := func(path string) {
			t.Helper()
			if actual, err := snapshot.ReadFile(path); err != nil || !bytes.Equal(actual, files[path]) {
				t.Fatalf("ReadFile(%q) = %q, %v", path, actual, err)
			}
		}
		for _, path := range paths[:100] {
			checkFile(path)
		}
		// Once the read-ahead has ended, the next files need no server.
		for previous := int64(-1); previous != requestCount.Load(); time.Sleep(500 * time.Millisecond) {
			previous = requestCount.Load()
		}
		mesh.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if !strings.HasPrefix(request.URL.Path, "/v1/query") {
				honest = http.NotFoundHandler()
			}
			honest.ServeHTTP(writer, request)
		})
		for _, path := range paths[100:200] {
			checkFile(path)
		}
		mesh.Servers[0].SetFault(nil)
		snapshot = openSnapshot(t, mesh, client.SnapshotOptions{})
		for index := 0; index < len(paths); index += 7 {
			checkFile(paths[index])
		}
		mesh.Servers[0].Kill()
		if _, err := snapshot.ReadFile(paths[1]); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("ReadFile of a skipped file without a server: err=%v, expected ErrUnavailable", err)
		}
	})
}

func TestSelectionListsOnlyItsPages(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	files := generateFiles("tree", 6000)
	mesh.Publish(files)
	paths := slices.Sorted(maps.Keys(files))
	snapshot := openSnapshot(t, mesh, client.SnapshotOptions{Directory: "tree"})
	selection := client.Selection{Paths: []string{"041/", "007/file-00700", "041/file-04100", "00", "absent"}, Prefixes: []string{"059/file-0599"}}
	expected := slices.Concat(paths[700:701], paths[4100:4200], paths[5990:])
	if actual := listPaths(collectValues(t, snapshot.Walk(t.Context(), selection))); !slices.Equal(actual, expected) {
		t.Errorf("Walk = %q, expected %q", actual, expected)
	}
	selectedBytes := mesh.QueryBytes.Load()
	selection, expected = client.Selection{}, nil
	for index := 1; index < len(paths); index += 3 { // More than one query holds.
		selection.Paths, expected = append(selection.Paths, strings.TrimPrefix(paths[index], "tree/")), append(expected, paths[index])
	}
	slices.Reverse(selection.Paths)
	if actual := listPaths(collectValues(t, snapshot.Walk(t.Context(), selection))); !slices.Equal(actual, expected) {
		t.Errorf("Walk returned %d paths, expected the %d selected", len(actual), len(expected))
	}
	if allBytes := mesh.QueryBytes.Load(); selectedBytes*8 > allBytes {
		t.Errorf("the selection read %d of the manifest's %d bytes, expected less than an eighth", selectedBytes, allBytes)
	}
}

func TestReadFilesGivesEachFileItsBytesOrItsError(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 2)
	files := generateFiles("tree", 200)
	files["tree/000/large"], files["tree/000/empty"] = generateBytes(3<<20), nil
	const retiredPath = "tree/001/file-00150"
	mesh.Publish(files)
	reader := openReader(t, mesh, client.Options{})
	listed := collectValues(t, reader.Walk(t.Context(), "tree", 0))
	mesh.Source.Retire("gone", retiredPath)
	reader.ExpireCertificate()
	for _, isOrdered := range []bool{false, true} {
		received := make(chan string, len(listed))
		err := reader.ReadFiles(t.Context(), func(yield func(client.FileRequest, error) bool) {
			for _, file := range listed {
				receive := func(content io.WriterTo) error {
					var actual bytes.Buffer
					path := file.Path
					_, err := content.WriteTo(&actual)
					if expected := files[path][min(len(files[path]), 2):]; errors.Is(err, client.ErrRetired) != (path == retiredPath) || (path != retiredPath && !bytes.Equal(actual.Bytes(), expected)) {
						return fmt.Errorf("path=%q has %d bytes: %w", path, actual.Len(), err)
					}
					received <- path
					return nil
				}
				if !yield(client.FileRequest{File: file, Range: client.Range{Offset: min(file.Size, 2)}, Receive: receive}, nil) {
					return
				}
			}
		}, client.ReadFilesOptions{IsOrdered: isOrdered})
		close(received)
		var actual []string
		for path := range received {
			actual = append(actual, path)
		}
		if !isOrdered {
			slices.Sort(actual)
		}
		if err != nil || !slices.Equal(actual, listPaths(listed)) {
			t.Errorf("isOrdered=%t: received %d of %d files, err=%v", isOrdered, len(actual), len(listed), err)
		}
	}
	expectedErr := errors.New("the disk is full")
	err := reader.ReadFiles(t.Context(), func(yield func(client.FileRequest, error) bool) {
		for yield(client.FileRequest{File: listed[1], Receive: func(io.WriterTo) error { return expectedErr }}, nil) {
		}
	}, client.ReadFilesOptions{})
	if !errors.Is(err, expectedErr) {
		t.Errorf("err=%v, expected that of Receive", err)
	}
}

func TestSnapshotShowsTheNearestTag(t *testing.T) {
	t.Parallel()
	mesh, reader, _ := startWritableMesh(t, certifyChange)
	for _, directory := range []string{"set/inner", "set"} {
		epoch := mesh.Publish(map[string][]byte{"set/inner/file": []byte(directory), "set/other/file": []byte(directory)})
		// CreateTag refuses the second one, which an earlier release could create.
		tag := changeset.Tag{Directory: directory, Name: "v1", Epoch: epoch}
		mesh.Source.Advance(changesettest.SignAt(mesh.Source.Archive, mesh.Source.Current().Members, epoch, changeset.Publication{Tag: &tag}))
	}
	mesh.Publish(map[string][]byte{"set/inner/file": {1}, "set/other/file": {1}})
	for directory, expected := range map[string]string{"set/inner": "set/inner", "set/other": "set"} {
		actual, err := openSnapshot(t, mesh, client.SnapshotOptions{Directory: directory, Tag: "v1"}).ReadFile("file")
		if err != nil || string(actual) != expected {
			t.Errorf("directory=%q: ReadFile = %q, %v; expected %q", directory, actual, err, expected)
		}
	}
	for options, expected := range map[client.SnapshotOptions]error{
		{Directory: "set", Tag: "v2"}: client.ErrNotFound, {Tag: "v1"}: client.ErrNotFound,
		{Tag: "v/1"}: client.ErrInvalidArgument, {Directory: "set", Tag: "v1", Epoch: 1}: client.ErrInvalidArgument,
	} {
		if _, err := reader.OpenSnapshot(t.Context(), options); !errors.Is(err, expected) {
			t.Errorf("OpenSnapshot(%+v): err=%v, expected %v", options, err, expected)
		}
	}
}

func TestGlobFailsUnlessItCanProveItsResult(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	files := map[string][]byte{"retired/a.csv": {1}, "reused/a.csv": {2}}
	for index := range 1500 { // A snapshot starts with only the first pages of this manifest.
		files[fmt.Sprintf("survey/%04d.csv", index)] = []byte{3}
	}
	mesh.Publish(files)
	mesh.Source.Retire("withdrawn", "retired/a.csv", "reused/a.csv")
	mesh.Publish(map[string][]byte{"reused": {4}})
	snapshot, cold := openSnapshot(t, mesh, client.SnapshotOptions{}), openSnapshot(t, mesh, client.SnapshotOptions{})
	for pattern, expected := range map[string]int{"*/*.csv": 1500, "absent/*": 0, "absent": 0} {
		matches, err := fs.Glob(snapshot, pattern)
		require.NoError(t, err)
		require.Equal(t, pattern, len(matches), expected)
	}
	_, err := fs.Glob(snapshot, "retired/*")
	require.ErrorIs(t, err, client.ErrRetired)
	mesh.Servers[0].SetFault(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	_, err = fs.Glob(cold, "*/*.csv")
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestListedFilesOfAnUnconfirmedEpochAreMarked(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	mesh.Servers[0].IsIsolated.Store(true)
	info, err := openSnapshot(t, mesh, client.SnapshotOptions{}).Stat("file")
	require.NoError(t, err)
	marks := []bool{info.Sys().(client.File).IsUnconfirmed}
	for file, err := range openReader(t, mesh, client.Options{}).Walk(t.Context(), "", 0) {
		require.NoError(t, err)
		marks = append(marks, file.IsUnconfirmed)
	}
	if !slices.Equal(marks, []bool{true, true}) {
		t.Errorf("the marks of Stat and Walk are %v, expected both", marks)
	}
}
