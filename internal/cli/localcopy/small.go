package localcopy

import (
	"bytes"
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
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

const (
	// maxQueuedBytes bounds the files that wait to be written. Each counts at least minQueuedBytes.
	maxQueuedBytes = 24 << 20
	minQueuedBytes = 4096
	// writerCount goroutines create files, and as many rename them. Each takes up to maxWriteRunCount files of one directory.
	writerCount      = 8
	maxWriteRunCount = 1024
)

// smallFile is written under partialName, which no other process uses.
type smallFile struct {
	target                     *Target
	directoryPath, partialName string
	// data is nil once it is written.
	data []byte
}

// smallFileWriter saves files that are in memory. It is safe for concurrent use.
//
// Where a volume can be synced as a whole, callers do not wait for the disk: one stage creates the files, and the next syncs
// the volume and renames them. Both sort what has queued up by directory, which the kernel locks for each change.
// Elsewhere, as on a network file system, each caller does all of that for its own file.
type smallFileWriter struct {
	ctx   context.Context
	saver Saver

	startOnce sync.Once
	// volume is that of the first file, or nil.
	volume            volume
	queuedBytes       *semaphore.Weighted
	received, written chan *smallFile
	stages            sync.WaitGroup
}

func (w *smallFileWriter) startStages(target volume) {
	if w.volume = target; target == nil {
		return
	}
	w.queuedBytes = semaphore.NewWeighted(maxQueuedBytes)
	w.received, w.written = make(chan *smallFile, maxQueuedBytes/minQueuedBytes), make(chan *smallFile, maxUnsyncedFileCount)
	w.stages.Go(func() {
		defer close(w.written)
		for first := range w.received {
			w.visitDirectories(collectBatch(first, w.received, 0), maxWriteRunCount, w.createRun)
		}
	})
	w.stages.Go(func() { syncInBatches(target, w.written, w.commitBatch) })
}

func getQueuedBytes(file *smallFile) int64 { return max(file.target.File.Size, minQueuedBytes) }

// writeFile reports target when it has its final name, or has failed.
func (w *smallFileWriter) writeFile(target *Target, content io.WriterTo) {
	data := bytes.NewBuffer(make([]byte, 0, target.File.Size))
	byteCount, err := content.WriteTo(data)
	w.saver.Observer.AddDone(0, byteCount)
	if err != nil {
		w.reportResult(target, err)
		return
	}
	file := &smallFile{target, path.Dir(target.Path), formatPartialPrefix(client.Range{}, path.Base(target.Path)) + rand.Text() + partialSuffix, data.Bytes()}
	w.startOnce.Do(func() {
		if directory, err := w.saver.OpenDirectory(file.directoryPath); err == nil {
			w.startStages(openVolume(directory))
			_ = directory.Close() // Nothing is written through a directory handle.
		}
	})
	if w.volume == nil {
		w.visitDirectory([]*smallFile{file}, w.saveEach)
		return
	}
	_ = w.queuedBytes.Acquire(context.Background(), getQueuedBytes(file)) // The stages run until commitRemaining.
	w.received <- file
}

// visitDirectories calls visit concurrently for runs of up to maxCount files of one directory.
func (w *smallFileWriter) visitDirectories(files []*smallFile, maxCount int, visit func(*os.Root, []*smallFile)) {
	var workers errgroup.Group
	workers.SetLimit(writerCount)
	slices.SortStableFunc(files, func(a, b *smallFile) int { return strings.Compare(a.directoryPath, b.directoryPath) })
	for len(files) > 0 {
		count := 1
		for count < min(len(files), maxCount) && files[count].directoryPath == files[0].directoryPath {
			count++
		}
		run := files[:count]
		files = files[count:]
		workers.Go(func() error {
			w.visitDirectory(run, visit)
			return nil
		})
	}
	_ = workers.Wait() // Each file reports its own error.
}

func (w *smallFileWriter) visitDirectory(run []*smallFile, visit func(*os.Root, []*smallFile)) {
	directory, err := w.saver.OpenDirectory(run[0].directoryPath)
	if err != nil {
		for _, file := range run {
			w.releaseData(file)
			w.reportResult(file.target, err)
		}
		return
	}
	visit(directory, run)
	_ = directory.Close() // Nothing is written through a directory handle.
}

func (w *smallFileWriter) releaseData(file *smallFile) {
	if file.data != nil && w.volume != nil {
		w.queuedBytes.Release(getQueuedBytes(file))
	}
	file.data = nil
}

func (w *smallFileWriter) saveEach(directory *os.Root, run []*smallFile) {
	for _, file := range run {
		w.commitFile(directory, file, w.createPartial(directory, file, durable.SyncIfSupported))
	}
}

func (w *smallFileWriter) createRun(directory *os.Root, run []*smallFile) {
	if info, err := directory.Stat("."); err != nil || !w.volume.containsFile(info) {
		w.saveEach(directory, run)
		return
	}
	for _, file := range run {
		if err := w.createPartial(directory, file, func(*os.File) error { return nil }); err != nil {
			w.commitFile(directory, file, err)
		} else {
			w.written <- file
		}
	}
}

func (w *smallFileWriter) createPartial(directory *os.Root, file *smallFile, syncFile func(*os.File) error) error {
	defer w.releaseData(file)
	partial, err := directory.OpenFile(file.partialName, createFlags, 0o666)
	if err != nil {
		return err
	}
	if _, err = partial.Write(file.data); err == nil {
		err = syncFile(partial)
	}
	err = errors.Join(err, partial.Close())
	_ = directory.Chtimes(file.partialName, time.Time{}, clampFileTime(file.target.File.Modified)) // A shared file system may allow it only to the mount's owner.
	return err
}

func (w *smallFileWriter) commitBatch(batch []*smallFile, isSynced bool, syncErr error) {
	finishWrites, maxCount := w.volume.checkWriteback, maxWriteRunCount
	if syncErr != nil {
		finishWrites = func(*os.Root, string) error { return fmt.Errorf("sync the volume: %w", syncErr) }
	} else if !isSynced {
		finishWrites, maxCount = func(directory *os.Root, name string) error {
			return reopenFile(directory, name, durable.SyncIfSupported)
		}, 1
	}
	w.visitDirectories(batch, maxCount, func(directory *os.Root, run []*smallFile) {
		for _, file := range run {
			w.commitFile(directory, file, convertNotExist(finishWrites(directory, file.partialName)))
		}
	})
}

// reopenFile calls finishWrites for name. Linux reports a write error that nobody has seen to a new descriptor too.
func reopenFile(directory *os.Root, name string, finishWrites func(*os.File) error) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(finishWrites(file), file.Close())
}

// commitFile gives file its final name, or removes it if err is not nil.
func (w *smallFileWriter) commitFile(directory *os.Root, file *smallFile, err error) {
	target := file.target
	if err == nil && w.ctx.Err() != nil { // The caller may have started a later download, whose file must stay.
		if _, statErr := directory.Lstat(path.Base(target.Path)); statErr == nil {
			err = context.Cause(w.ctx)
		}
	}
	if err == nil {
		err = convertNameError(renameAndRecord(w.saver.Comparer.Cache, directory, file.partialName, target.Path, target.File))
	}
	if err != nil && errors.Is(directory.Remove(file.partialName), fs.ErrNotExist) && errors.Is(err, errInvalidName) {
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
		close(w.received)
		w.stages.Wait()
		_ = w.volume.Close() // It is read-only.
	}
}
