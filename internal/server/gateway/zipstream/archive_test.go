package zipstream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

var zeros = make([]byte, 1<<20)

// zeroFiles is a Catalog and a Reader of files that contain only zeros.
type zeroFiles struct {
	lookup.Catalog
	fileCount       int
	firstSize, size int64
	latency         time.Duration
	withdrawnPath   string
}

func (f zeroFiles) List(_ context.Context, _ lookup.ListQuery, visit func(lookup.ListEntry) error) (err error) {
	for index, size := 0, f.firstSize; index < f.fileCount && err == nil; index, size = index+1, f.size {
		name := fmt.Sprintf("%07d", index)
		err = visit(lookup.ListEntry{Name: name, File: lookup.File{Path: name, Object: content.Object{Size: size}, ModifiedUnix: 1e9}})
	}
	return err
}

func (f zeroFiles) CopyRange(_ context.Context, _ lookup.File, selected content.Span, output io.Writer) (err error) {
	time.Sleep(f.latency)
	for remaining := selected.Length; remaining > 0 && err == nil; remaining -= int64(len(zeros)) {
		_, err = output.Write(zeros[:min(remaining, int64(len(zeros)))])
	}
	return err
}

func (zeroFiles) CheckBlocked(lookup.File) error { return nil }

func (f zeroFiles) CheckWithdrawn(file lookup.File) error {
	if file.Path == f.withdrawnPath {
		return lookup.ErrRetired
	}
	return nil
}

func (f zeroFiles) writeArchive(t testing.TB, memory *semaphore.Weighted, output io.Writer) (byteCount int64, _ error) {
	zipped := &archive{catalog: f, reader: f}
	if err := zipped.measure(t.Context()); err != nil {
		return 0, err
	}
	return zipped.byteCount, zipped.write(t.Context(), memory, output)
}

// sparseFile leaves a hole for each large write of zeros.
type sparseFile struct{ *os.File }

func (f sparseFile) Write(data []byte) (int, error) {
	if len(data) > 4096 && bytes.HasPrefix(zeros, data) {
		_, err := f.Seek(int64(len(data)), io.SeekCurrent)
		return len(data), err
	}
	return f.File.Write(data)
}

func TestIndependentProgramsReadZIP64(t *testing.T) {
	testprogram.Require(t, "unzip", "python3")
	const script = "import sys, zipfile; z = zipfile.ZipFile(sys.argv[1]); i = z.infolist(); print(len(i), i[0].file_size, len(z.read(i[-2])), i[0].date_time)"
	for _, files := range []zeroFiles{{fileCount: 2, firstSize: 1<<32 - 1, size: 5}, {fileCount: 1<<16 - 2, firstSize: 1, size: 5}} {
		output, err := os.Create(filepath.Join(t.TempDir(), "a.zip"))
		require.NoError(t, err)
		byteCount, err := files.writeArchive(t, semaphore.NewWeighted(0), sparseFile{output})
		if offset, _ := output.Seek(0, io.SeekCurrent); errors.Join(err, output.Close()) != nil || offset != byteCount {
			t.Fatalf("wrote %d bytes, expected %d: %v", offset, byteCount, err)
		}
		expected := fmt.Sprintln(files.fileCount+1, files.firstSize, 5, "(2001, 9, 9, 1, 46, 40)")
		if actual, err := exec.Command("python3", "-c", script, output.Name()).CombinedOutput(); err != nil || string(actual) != expected {
			t.Errorf("Python printed %q, expected %q: %v", actual, expected, err)
		}
		if text, err := exec.Command("unzip", "-tq", output.Name(), "-x", "files/0000000").CombinedOutput(); err != nil {
			t.Errorf("unzip: %v: %s", err, text)
		}
	}
}

func TestSmallFilesAreReadConcurrentlyAndTheirMemoryIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, memory, startedAt := zeroFiles{fileCount: 640, size: 1000, latency: time.Second}, semaphore.NewWeighted(readAheadBytes), time.Now()
		if _, err := files.writeArchive(t, memory, io.Discard); err != nil || time.Since(startedAt) > 11*files.latency {
			t.Errorf("the archive took %v, expected at most 11 round trips: %v", time.Since(startedAt), err)
		}
		files.withdrawnPath = "0000100"
		if _, err := files.writeArchive(t, memory, io.Discard); !errors.Is(err, lookup.ErrRetired) {
			t.Errorf("err = %v, expected that of the file that was retired during the download", err)
		}
		if !memory.TryAcquire(readAheadBytes) {
			t.Error("the archives have not released their memory")
		}
	})
}

func TestOversizedDirectoryIsRefused(t *testing.T) {
	if _, err := (zeroFiles{fileCount: 100, size: content.MaxObjectSize}).writeArchive(t, nil, io.Discard); err == nil || !strings.Contains(err.Error(), "1000000 files") {
		t.Errorf("err = %v, expected the limit", err)
	}
}

func BenchmarkArchiveOfSmallFiles(b *testing.B) {
	for b.Loop() {
		if _, err := (zeroFiles{fileCount: 100_000, size: 100}).writeArchive(b, semaphore.NewWeighted(readAheadBytes), io.Discard); err != nil {
			b.Fatal(err)
		}
	}
}

// slowReader takes 100 kB a second.
type slowReader struct{}

func (slowReader) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / 100_000)
	return len(data), nil
}

func TestSlowReadersLeaveOtherArchivesTheirReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 40 * time.Millisecond
		memory := semaphore.NewWeighted(readAheadBytes)
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 24 {
			readers.Go(func() {
				_, _ = zeroFiles{fileCount: 200, size: 96 << 10, latency: latency}.writeArchive(t, memory, slowReader{})
			})
		}
		time.Sleep(20 * time.Second)
		startedAt := time.Now()
		if _, err := (zeroFiles{fileCount: 400, size: 8 << 10, latency: latency}).writeArchive(t, memory, io.Discard); err != nil || time.Since(startedAt) > 8*latency {
			t.Errorf("the archive took %v, expected at most 8 round trips: %v", time.Since(startedAt), err)
		}
	})
}
