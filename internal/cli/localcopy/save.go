package localcopy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"path"
	"syscall"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
)

const (
	// maxSmallFileBytes is the size up to which ReadFiles has a file in memory before it is received. A larger one is resumable.
	maxSmallFileBytes = 1 << 20
	// maxStreamedBytes is the size up to which one file is read in order, which starts sooner.
	maxStreamedBytes = 16 << 20
	maxReceiverCount = 128
	// descriptorsPerReceiver covers a directory, a lock, a file, and connections.
	descriptorsPerReceiver = 16
)

// Target is a file of the archive and the slash-separated path to save it at.
type Target struct {
	File client.File
	Path string
}

// Saver downloads many files at once. Each replaces what is at its path.
type Saver struct {
	Archive *client.Client
	// OpenDirectory opens the directory of a target, and creates it if necessary.
	OpenDirectory func(path string) (*os.Root, error)
	// Report is called, concurrently, once a target has its final name or has failed. An error from it ends the download.
	Report   func(target *Target, result FileResult, err error) error
	Observer Observer
	Comparer Comparer
	// JobCount, if not 0, bounds the files that are downloaded at once.
	JobCount int
}

// SaveFiles returns the first error of targets or of s.Report. The files that have arrived by then are saved.
func (s Saver) SaveFiles(ctx context.Context, targets iter.Seq2[*Target, error]) error {
	readContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	report := s.Report
	s.Report = func(target *Target, result FileResult, err error) error {
		if err != nil && readContext.Err() != nil {
			return nil // The cause is reported once.
		}
		if err := report(target, result, err); err != nil {
			cancel(err)
		}
		return nil
	}
	smallFiles := &smallFileWriter{ctx: ctx, saver: s}
	receive := func(target *Target, offset int64, content io.WriterTo) error {
		if target.File.Size <= maxSmallFileBytes {
			smallFiles.writeFile(target, content)
			return nil
		}
		result, err := s.saveLargeFile(readContext, target, offset, content)
		return s.Report(target, result, err)
	}
	err := s.Archive.ReadFiles(readContext, func(yield func(client.FileRequest, error) bool) {
		for target, err := range targets {
			if err != nil {
				yield(client.FileRequest{}, err)
				return
			}
			request := client.FileRequest{File: target.File, Range: client.Range{Offset: s.predictResumedCount(target)}}
			request.Receive = func(content io.WriterTo) error { return receive(target, request.Range.Offset, content) }
			if !yield(request, nil) {
				return
			}
		}
	}, client.ReadFilesOptions{MaxPendingCount: s.JobCount, ReceiverCount: min(max(2, descriptors.GetBudget().Limit/descriptorsPerReceiver), maxReceiverCount)})
	smallFiles.commitRemaining()
	return cmp.Or(context.Cause(readContext), err)
}

// predictResumedCount returns the number of bytes of target that an earlier run has left, unless another process changes that.
func (s Saver) predictResumedCount(target *Target) int64 {
	if target.File.Size <= maxSmallFileBytes {
		return 0
	}
	directory, err := s.OpenDirectory(path.Dir(target.Path))
	if err != nil {
		return 0
	}
	defer func() { _ = directory.Close() }() // Nothing is written through a directory handle.
	info, err := directory.Lstat(formatPartialName(target.File.BLAKE3, client.Range{}, path.Base(target.Path)))
	if err != nil {
		return 0
	}
	var record *lockFile
	if file, err := directory.OpenFile(formatPartialPrefix(client.Range{}, path.Base(target.Path))+lockSuffix, os.O_RDONLY|syscall.O_NONBLOCK, 0); err == nil {
		defer func() { _ = file.Close() }() // It is read-only.
		record = &lockFile{file: file}
	}
	return countResumedBytes(record, target.File, info.Size())
}

// saveLargeFile uses content, which starts at contentOffset, if the download does.
func (s Saver) saveLargeFile(ctx context.Context, target *Target, contentOffset int64, content io.WriterTo) (FileResult, error) {
	directory, err := s.OpenDirectory(path.Dir(target.Path))
	if err != nil {
		return FileResult{}, err
	}
	defer func() { _ = directory.Close() }() // Nothing is written through a directory handle.
	read := func(ctx context.Context, options client.ReadOptions, output io.Writer) (result client.ReadResult, err error) {
		result.File = target.File
		offset, err := options.Prepare(target.File)
		if err == nil && offset == contentOffset && content != nil {
			result.ByteCount, err = writeContent(content, output)
		} else if err == nil {
			result.ByteCount, err = readRest(ctx, s.Archive, target.File, offset, output)
		}
		content = nil
		return result, err
	}
	return FileDownload{Read: read, Directory: directory, Path: target.Path, Comparer: s.Comparer, Observer: s.Observer}.saveUnderLock(ctx)
}

// writeContent writes the pieces of content as they arrive, if output takes them in any order.
func writeContent(content io.WriterTo, output io.Writer) (int64, error) {
	source, isUnordered := content.(interface {
		WriteToAt(io.WriterAt) (int64, error)
	})
	if destination, ok := output.(io.WriterAt); ok && isUnordered {
		return source.WriteToAt(destination)
	}
	return content.WriteTo(output)
}

// readRest writes file from offset.
func readRest(ctx context.Context, archive *client.Client, file client.File, offset int64, output io.Writer) (byteCount int64, _ error) {
	request := client.FileRequest{File: file, Range: client.Range{Offset: offset}, Receive: func(content io.WriterTo) (err error) {
		byteCount, err = writeContent(content, output)
		return err
	}}
	err := archive.ReadFiles(ctx, func(yield func(client.FileRequest, error) bool) { yield(request, nil) }, client.ReadFilesOptions{})
	return byteCount, err
}

// errLargeFile ends an ordered read that [NewReferenceReader] replaces.
var errLargeFile = errors.New("the file is large")

// NewReferenceReader returns the [FileDownload.Read] of reference. It reads all of a large file from all its holders at once.
func NewReferenceReader(archive *client.Client, reference string) ReadFunc {
	return func(ctx context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error) {
		ordered := options
		ordered.Prepare = func(file client.File) (int64, error) {
			if file.Size > maxStreamedBytes && options.Range == (client.Range{}) {
				return 0, errLargeFile
			}
			return options.Prepare(file)
		}
		result, err := archive.Read(ctx, reference, ordered, output)
		if !errors.Is(err, errLargeFile) {
			return result, err
		}
		offset, err := options.Prepare(result.File)
		if err == nil {
			result.ByteCount, err = readRest(ctx, archive, result.File, offset, output)
		}
		return result, err
	}
}
