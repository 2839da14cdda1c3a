package localcopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

const (
	// writerCount goroutines create files, and as many rename them. More only wait for the kernel's lock of a directory.
	writerCount = 8
	// maxCommitRunCount files of one directory are renamed by one goroutine.
	maxCommitRunCount = 1024
)

// writtenFile is a closed file under a name that no other process uses.
type writtenFile struct {
	target      *Target
	partialName string
}

// smallFileWriter saves files that are in memory. Where a volume can be synced as a whole, its caller does not wait for
// the disk: the files get their final names in batches, after one sync for each. It is safe for concurrent use.
type smallFileWriter struct {
	ctx   context.Context
	saver Saver
	// creations has an element for each file that is being created.
	creations chan struct{}

	openOnce sync.Once
	// volume is that of the first file, or nil.
	volume    volume
	written   chan writtenFile
	committer sync.WaitGroup
}

func newSmallFileWriter(ctx context.Context, saver Saver) *smallFileWriter {
	return &smallFileWriter{ctx: ctx, saver: saver, creations: make(chan struct{}, writerCount)}
}

// writeFile reports target when it has its final name, or has failed.
func (w *smallFileWriter) writeFile(target *Target, content io.WriterTo) {
	directory, err := w.saver.OpenDirectory(path.Dir(target.Path))
	if err != nil {
		w.reportResult(target, err)
		return
	}
	defer func() { _ = directory.Close() }() // Nothing is written through a directory handle.
	w.openOnce.Do(func() {
		if w.volume = openVolume(directory); w.volume != nil {
			w.written = make(chan writtenFile, maxUnsyncedFileCount)
			w.committer.Go(func() { syncInBatches(w.volume, w.written, w.commitBatch) })
		}
	})
	written := writtenFile{target, formatPartialPrefix(client.Range{}, path.Base(target.Path)) + rand.Text() + partialSuffix}
	isSynced, err := w.createPartial(directory, written, content)
	if err != nil || isSynced {
		w.commitFile(directory, written, err)
	} else {
		w.written <- written
	}
}

// createPartial syncs the file, unless a sync of w.volume covers it.
func (w *smallFileWriter) createPartial(directory *os.Root, written writtenFile, content io.WriterTo) (isSynced bool, _ error) {
	w.creations <- struct{}{}
	file, err := directory.OpenFile(written.partialName, createFlags, 0o666)
	<-w.creations
	if err != nil {
		return false, err
	}
	byteCount, err := content.WriteTo(file)
	w.saver.Observer.AddDone(0, byteCount)
	if isSynced = w.volume == nil; !isSynced {
		info, err := file.Stat()
		isSynced = err != nil || !w.volume.containsFile(info)
	}
	if err == nil && isSynced {
		err = durable.SyncIfSupported(file)
	}
	err = errors.Join(err, file.Close())
	_ = directory.Chtimes(written.partialName, time.Time{}, clampFileTime(written.target.File.Modified)) // A shared file system may allow it only to the mount's owner.
	return isSynced, err
}

func (w *smallFileWriter) commitBatch(batch []writtenFile, isSynced bool, syncErr error) {
	if syncErr != nil {
		syncErr = fmt.Errorf("sync the volume: %w", syncErr)
	}
	finishWrites, runCount := w.volume.checkWriteback, maxCommitRunCount
	var workers errgroup.Group
	if isSynced {
		workers.SetLimit(writerCount)
	} else {
		workers.SetLimit(2 * writerCount)
		finishWrites, runCount = durable.SyncIfSupported, 1
	}
	slices.SortFunc(batch, func(a, b writtenFile) int { return strings.Compare(a.target.Path, b.target.Path) })
	for len(batch) > 0 {
		directoryPath, count := path.Dir(batch[0].target.Path), 1
		for count < min(len(batch), runCount) && path.Dir(batch[count].target.Path) == directoryPath {
			count++
		}
		run := batch[:count]
		batch = batch[count:]
		workers.Go(func() error {
			w.commitRun(directoryPath, run, finishWrites, syncErr)
			return nil
		})
	}
	_ = workers.Wait() // Each file reports its own error.
}

func (w *smallFileWriter) commitRun(directoryPath string, run []writtenFile, finishWrites func(*os.File) error, syncErr error) {
	directory, err := w.saver.OpenDirectory(directoryPath)
	if err != nil {
		for _, written := range run {
			w.reportResult(written.target, err)
		}
		return
	}
	defer func() { _ = directory.Close() }() // Nothing is written through a directory handle.
	for _, written := range run {
		file, err := directory.OpenFile(written.partialName, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err == nil {
			err = errors.Join(syncErr, finishWrites(file), file.Close())
		}
		w.commitFile(directory, written, convertNotExist(err))
	}
}

// commitFile gives written its final name, or removes it if err is not nil.
func (w *smallFileWriter) commitFile(directory *os.Root, written writtenFile, err error) {
	target := written.target
	if err == nil {
		err = convertNameError(directory.Rename(written.partialName, path.Base(target.Path)))
	}
	if err == nil {
		recordSaved(w.saver.Comparer.Cache, directory, target.Path, target.File)
	} else if removeErr := directory.Remove(written.partialName); errors.Is(removeErr, fs.ErrNotExist) && errors.Is(err, errInvalidName) {
		err = errPartialLost
	}
	// Another run removes the partial files of a path once it has saved that path.
	if errors.Is(err, errPartialLost) && w.saver.Comparer.IsSaved(w.ctx, directory, target.Path, target.File) {
		err = nil
	}
	w.reportResult(target, err)
}

func (w *smallFileWriter) reportResult(target *Target, err error) {
	result := FileResult{ReadResult: client.ReadResult{File: target.File}}
	if err == nil {
		result.ByteCount = target.File.Size
	}
	_ = w.saver.Report(target, result, err) // SaveFiles has taken its error.
}

// commitRemaining waits until every file is reported. No call of writeFile may be running, or follow.
func (w *smallFileWriter) commitRemaining() {
	if w.volume != nil {
		close(w.written)
		w.committer.Wait()
		_ = w.volume.Close() // It is read-only.
	}
}
