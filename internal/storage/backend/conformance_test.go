package backend_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// fixture is an empty backend. crash, if set, returns it as a power loss would leave it.
type fixture struct {
	backend.Backend
	unmount func() error
	crash   func() backend.Backend
}

// runConformanceTest runs test on every implementation.
func runConformanceTest(t *testing.T, test func(t *testing.T, disk fixture)) {
	t.Run("directory", func(t *testing.T) {
		path := t.TempDir()
		test(t, fixture{Backend: backend.NewDirectory(backend.OS, path), unmount: func() error { return os.RemoveAll(path) }})
	})
	t.Run("removable", func(t *testing.T) {
		path := t.TempDir()
		disk := backend.NewRemovable(backend.OS, path, backend.Marker{Content: []byte("marker")}, time.Minute)
		require.ErrorIs(t, disk.Mark(nil, false), nil)
		test(t, fixture{Backend: disk, unmount: func() error { return errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o755)) }}) // The mount point stays.
	})
	t.Run("memory", func(t *testing.T) {
		memory := objectstoretest.NewDisk()
		test(t, fixture{
			Backend: backend.NewDirectory(memory, objectstoretest.Directory),
			unmount: func() error { return memory.Memory.RemoveAll(objectstoretest.Directory) },
			crash:   func() backend.Backend { return backend.NewDirectory(memory.Crash(0, 0), objectstoretest.Directory) },
		})
	})
}

func writeFile(writer backend.Writer, open func(string) (backend.File, error), name, text string) error {
	file, err := open(name)
	if err == nil {
		_, err = file.Write([]byte(text))
		writer.Keep(file)
	}
	return err
}

func saveFile(disk backend.Backend, name, text string) error {
	writer := disk.NewWriter()
	defer writer.Close()
	return errors.Join(writeFile(writer, writer.Create, name, text), writer.Sync([]string{name}))
}

func requireText(t *testing.T, file backend.File, expected string) {
	t.Helper()
	actual, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
	if err := errors.Join(err, file.Close()); err != nil || string(actual) != expected {
		t.Fatalf("text=%q err=%v, expected %q", actual, err, expected)
	}
}

func openFile(t *testing.T, disk backend.Backend, name string) backend.File {
	t.Helper()
	file, err := disk.Open(name)
	require.ErrorIs(t, err, nil)
	return file
}

func TestAbsentNamesAreNotFoundAndAbsentDirectoriesEmpty(t *testing.T) {
	runConformanceTest(t, func(t *testing.T, disk fixture) {
		writer := disk.NewWriter()
		defer writer.Close()
		_, openErr := disk.Open("a/b")
		_, statErr := disk.Stat("a/b")
		_, lstatErr := disk.Lstat("a/b")
		for _, err := range []error{openErr, statErr, lstatErr, disk.Remove("a/b")} {
			require.ErrorIs(t, err, fs.ErrNotExist)
		}
		require.ErrorIs(t, writeFile(writer, writer.Overwrite, "a/b", ""), fs.ErrNotExist)
		if names, err := disk.List("a"); len(names) > 0 || err != nil {
			t.Errorf("names=%v err=%v, expected neither", names, err)
		}
		if space, err := disk.MeasureSpace(); err != nil || space.AvailableBytes <= 0 || space.TotalBytes < space.AvailableBytes {
			t.Errorf("space=%+v err=%v, expected available bytes within the total", space, err)
		}
		require.ErrorIs(t, disk.CheckMounted(), nil)
	})
}

func TestOpenFileOutlastsItsReplacementAndRemoval(t *testing.T) {
	runConformanceTest(t, func(t *testing.T, disk fixture) {
		require.ErrorIs(t, errors.Join(saveFile(disk, "a/b/c", "old"), saveFile(disk, "d/e", "new")), nil)
		replaced := openFile(t, disk, "a/b/c")
		require.ErrorIs(t, disk.Rename("d/e", "a/b/c"), nil)
		removed := openFile(t, disk, "a/b/c")
		require.ErrorIs(t, disk.Remove("a/b/c"), nil)
		requireText(t, replaced, "old")
		requireText(t, removed, "new")
		_, err := disk.Stat("d/e")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}

func TestCreateTruncatesAndOverwriteDoesNot(t *testing.T) {
	runConformanceTest(t, func(t *testing.T, disk fixture) {
		require.ErrorIs(t, errors.Join(saveFile(disk, "a", "longer"), saveFile(disk, "a", "1234")), nil)
		writer := disk.NewWriter()
		defer writer.Close()
		require.ErrorIs(t, errors.Join(writeFile(writer, writer.Overwrite, "a", "x"), writer.Sync(nil)), nil)
		requireText(t, openFile(t, disk, "a"), "x234")
	})
}

func TestSyncedFilesAndNamesSurviveACrash(t *testing.T) {
	for _, fileCount := range []int{1, 200} { // One sync for each file, and one for the volume.
		runConformanceTest(t, func(t *testing.T, disk fixture) {
			writer, names := disk.NewWriter(), make([]string, fileCount)
			defer writer.Close()
			for index := range names {
				names[index] = fmt.Sprint("final/directory/", index)
				require.ErrorIs(t, writeFile(writer, writer.Create, fmt.Sprint("temporary/", index), names[index]), nil)
			}
			require.ErrorIs(t, writer.Sync(nil), nil)
			for index, name := range names {
				require.ErrorIs(t, disk.Rename(fmt.Sprint("temporary/", index), name), nil)
			}
			require.ErrorIs(t, writer.Sync(names), nil)
			if disk.crash != nil {
				disk.Backend = disk.crash()
			}
			if listed, err := disk.List("final/directory"); len(listed) != fileCount {
				t.Fatalf("entryCount=%d err=%v, expected %d", len(listed), err, fileCount)
			}
			for _, name := range names {
				requireText(t, openFile(t, disk, name), name)
			}
		})
	}
}

func TestUnmountedDiskIsNeitherEmptyNorWritten(t *testing.T) {
	runConformanceTest(t, func(t *testing.T, disk fixture) {
		require.ErrorIs(t, errors.Join(saveFile(disk, "a/b", ""), disk.unmount()), nil)
		_, listErr := disk.List("a")
		_, spaceErr := disk.MeasureSpace()
		for _, err := range []error{listErr, spaceErr, saveFile(disk, "a/b", ""), disk.Rename("a/b", "c/d"), disk.CheckMounted()} {
			require.ErrorIs(t, err, backend.ErrUnmounted)
		}
	})
}
