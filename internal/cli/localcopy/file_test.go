package localcopy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const writeSizeBytes = 4

var (
	savedData      = []byte("the verified bytes of the archive's file")
	savedFile      = client.File{Path: "file", Size: int64(len(savedData)), BLAKE3: content.DescribeBytes(savedData).ID, SHA256: content.DescribeBytes(savedData).SHA256}
	errInterrupted = errors.New("the read was interrupted")
)

type silentObserver struct{}

func (silentObserver) AddTotal(int64, int64) {}
func (silentObserver) AddDone(int64, int64)  {}

func (silentObserver) ReportWait() {}

// saveWithoutLock saves as on a file system that has no locks, where downloads share their partial file.
func saveWithoutLock(t *testing.T, read ReadFunc, directory *os.Root, name string) (FileResult, error) {
	return FileDownload{Read: read, Directory: directory, Path: name, Observer: silentObserver{}}.saveWithRetries(t.Context(), nil)
}

// saveUntil downloads savedData, and is interrupted once it has made writeCount writes.
func saveUntil(t *testing.T, directory *os.Root, writeCount int) error {
	_, err := FileDownload{Read: readUntil(t, writeCount), Directory: directory, Path: savedFile.Path, Observer: silentObserver{}}.Save(t.Context())
	return err
}

func readUntil(t *testing.T, writeCount int) ReadFunc {
	return func(_ context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error) {
		offset, err := options.Prepare(savedFile)
		if err != nil {
			return client.ReadResult{File: savedFile}, err
		}
		for data := range slices.Chunk(savedData[offset:], writeSizeBytes) {
			writeCount--
			if writeCount < 0 {
				return client.ReadResult{}, errInterrupted
			}
			_, err = output.Write(data)
			require.NoError(t, err)
		}
		return client.ReadResult{File: savedFile}, nil
	}
}

// FuzzInterruptedDownloadKeepsTheOldFileAndThenResumes stops a download at each write. Nothing is
// synced yet, so after a power loss the partial file may hold any bytes.
func FuzzInterruptedDownloadKeepsTheOldFileAndThenResumes(f *testing.F) {
	const totalWriteCount = 10
	for writeCount := range uint8(totalWriteCount) {
		byteCount := int(writeCount) * writeSizeBytes
		for _, remaining := range [][]byte{savedData[:byteCount], savedData[:byteCount/2], make([]byte, byteCount), slices.Concat(savedData, savedData)} {
			f.Add(writeCount, remaining)
		}
	}
	f.Fuzz(func(t *testing.T, writeCount uint8, remaining []byte) {
		directory, err := os.OpenRoot(t.TempDir())
		require.NoError(t, err)
		defer func() { require.NoError(t, directory.Close()) }()
		require.NoError(t, directory.WriteFile(savedFile.Path, []byte("old"), 0o644))
		if err := saveUntil(t, directory, int(writeCount%totalWriteCount)); !errors.Is(err, errInterrupted) {
			t.Fatalf("Save = %v, expected %v", err, errInterrupted)
		}
		if actual, err := directory.ReadFile(savedFile.Path); err != nil || string(actual) != "old" {
			t.Fatalf("after the interruption the file holds %q, %v, expected the old bytes", actual, err)
		}
		partialNames, err := fs.Glob(directory.FS(), partialPrefix+"*")
		if expectedCount := min(1, int(writeCount%totalWriteCount)); err != nil || len(partialNames) != expectedCount {
			t.Fatalf("partialNames=%q, %v, expected %d", partialNames, err, expectedCount)
		}
		for _, name := range partialNames {
			require.NoError(t, directory.WriteFile(name, remaining, 0o644))
		}

		require.NoError(t, saveUntil(t, directory, 2*totalWriteCount))
		names, _ := fs.Glob(directory.FS(), "*") // The pattern is valid.
		if actual, err := directory.ReadFile(savedFile.Path); err != nil || !bytes.Equal(actual, savedData) || len(names) != 1 {
			t.Errorf("the file holds %q, %v, among names=%q; expected %q and no other file", actual, err, names, savedData)
		}
	})
}

func TestRefusedNameIsInvalidAndLeavesNoPartialFile(t *testing.T) {
	for code, name := range map[string]string{"EINVAL": "a\x00b", "ENOENT": "absent/file"} {
		directory, err := os.OpenRoot(t.TempDir())
		require.NoError(t, err)
		partial := newPartialFile(directory, name, client.Range{}, nil, silentObserver{})
		_, err = partial.open(savedFile)
		require.NoError(t, err)
		_, err = partial.Write(savedData)
		require.NoError(t, err)
		err = partial.commit(savedFile.Modified)
		if names, _ := fs.Glob(directory.FS(), "*"); !errors.Is(err, errInvalidName) || errors.Is(err, errPartialLost) || len(names) > 0 {
			t.Errorf("%s: commit = %v with names=%q, expected %v, which is not repeated", code, err, names, errInvalidName)
		}
		require.NoError(t, directory.Close())
	}
}

func TestDistantModificationTimeDoesNotOverflow(t *testing.T) {
	directory, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	for _, year := range []int{1600, 2300} {
		partial := newPartialFile(directory, savedFile.Path, client.Range{}, nil, silentObserver{})
		_, err := partial.open(client.File{})
		require.NoError(t, err)
		require.NoError(t, partial.commit(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)))
		info, err := directory.Stat(savedFile.Path)
		require.NoError(t, err)
		if actual := info.ModTime().Year(); (actual > 2000) != (year > 2000) { // The file system may clamp it further.
			t.Errorf("year=%d was saved as %d", year, actual)
		}
	}
}

// A process that is killed closes nothing, so the test copies the files while the download has a hole.
func TestKilledDownloadResumesAtItsFirstHole(t *testing.T) {
	directoryPath, copyPath := t.TempDir(), t.TempDir()
	directory, err := os.OpenRoot(directoryPath)
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	download := FileDownload{Directory: directory, Path: savedFile.Path, Observer: silentObserver{}}
	download.Read = func(_ context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error) {
		_, err := options.Prepare(savedFile)
		require.NoError(t, err)
		for _, offset := range []int64{8, 24, 0} {
			_, err = output.(io.WriterAt).WriteAt(savedData[offset:offset+8], offset)
			require.NoError(t, err)
		}
		require.NoError(t, os.CopyFS(copyPath, directory.FS()))
		return client.ReadResult{File: savedFile}, nil
	}
	if _, err := download.Save(t.Context()); err == nil {
		t.Fatal("a file with a hole has received its final name")
	}
	for _, path := range []string{directoryPath, copyPath} {
		download.Directory, err = os.OpenRoot(path)
		require.NoError(t, err)
		download.Read = readUntil(t, (len(savedData)-16)/writeSizeBytes)
		_, err = download.Save(t.Context())
		require.NoError(t, errors.Join(err, download.Directory.Close()))
		actual, _ := os.ReadFile(filepath.Join(path, savedFile.Path))
		if entries, _ := os.ReadDir(path); !bytes.Equal(actual, savedData) || len(entries) != 1 {
			t.Errorf("the file holds %q, among %v", actual, entries)
		}
	}
}

func TestLockRecordNeverExceedsThePartialFile(t *testing.T) {
	directory, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	lock, err := acquireLock(t.Context(), directory, "lock", silentObserver{})
	require.NoError(t, err)
	defer lock.release()
	for recorded, expected := range map[int64]int64{3: 3, 11: 10, -1: 10} {
		if lock.recordPrefix(savedFile.BLAKE3, recorded); lock.limitPrefix(savedFile.BLAKE3, 10) != expected || lock.limitPrefix(client.Hash{}, 10) != 10 {
			t.Errorf("recorded=%d: limitPrefix = %d, expected %d", recorded, lock.limitPrefix(savedFile.BLAKE3, 10), expected)
		}
	}
}
