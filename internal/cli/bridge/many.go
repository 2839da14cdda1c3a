package bridge

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

// The data of a response to many paths is a sequence of records. Each is one of these kinds, the index of
// its path and a length, both big-endian 64-bit, and a payload of that length.
const (
	// bytesRecord continues the bytes of a range.
	bytesRecord = 'B'
	// absenceRecord has the message for a path that the epoch lacks.
	absenceRecord = 'A'
	// pathRecord has the path of the next index in a directory.
	pathRecord = 'P'
	// savedRecord and declinedRecord have a path, a NUL and its destination, and no index.
	savedRecord    = 'S'
	declinedRecord = 'D'
)

// readOutageTimeout is how long a read of many ranges outlasts an outage. Its caller usually computes, and can retry.
const readOutageTimeout = 10 * time.Second

// recordOutput is safe for concurrent use.
type recordOutput struct {
	mutex  sync.Mutex
	output io.Writer
}

func (o *recordOutput) writeRecord(kind byte, index int, payload []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	header := binary.BigEndian.AppendUint64([]byte{kind}, uint64(index))
	if _, err := o.output.Write(binary.BigEndian.AppendUint64(header, uint64(len(payload)))); err != nil {
		return 0, err
	}
	return o.output.Write(payload)
}

// rangeWriter sends each write as one record.
type rangeWriter struct {
	records *recordOutput
	index   int
}

func (w rangeWriter) Write(data []byte) (int, error) {
	return w.records.writeRecord(bytesRecord, w.index, data)
}

// resolvedPath is the file at an index of request.Paths, or of the files under request.Path, unless absence is set.
type resolvedPath struct {
	index   int
	path    string
	file    client.File
	absence error
}

// resolvePaths yields r.Paths or, without that list, the files under r.Path.
func (s Server) resolvePaths(ctx context.Context, r request) iter.Seq2[resolvedPath, error] {
	if r.Paths != nil {
		return s.resolveList(ctx, r)
	}
	return func(yield func(resolvedPath, error) bool) {
		index := -1
		s.Archive.Walk(ctx, r.Path, r.Epoch)(func(file client.File, err error) bool {
			index++
			return yield(resolvedPath{index: index, path: file.Path, file: file}, err)
		})
	}
}

// resolveList yields every one of r.Paths, from one listing of those paths.
func (s Server) resolveList(ctx context.Context, r request) iter.Seq2[resolvedPath, error] {
	return func(yield func(resolvedPath, error) bool) {
		indexesByPath := map[string][]int{}
		for index, path := range r.Paths {
			indexesByPath[path] = append(indexesByPath[path], index)
		}
		paths := slices.Sorted(maps.Keys(indexesByPath))
		// yieldNext yields paths[0] as file if it is that. Otherwise a lookup, in the listing's pages, finds the cause.
		yieldNext := func(file client.File) bool {
			var err error
			if file.Path == "" || file.Path != paths[0] {
				file, err = s.Archive.ResolveCached(ctx, formatReference(paths[0]), r.Epoch)
			}
			if err = r.convertMiss(err); err != nil && !errors.Is(err, client.ErrNotFound) {
				yield(resolvedPath{}, err)
				return false
			}
			for _, index := range indexesByPath[paths[0]] {
				if !yield(resolvedPath{index, paths[0], file, err}, nil) {
					return false
				}
			}
			paths = paths[1:]
			return true
		}
		if len(paths) == 0 || (paths[0] == "" && !yieldNext(client.File{})) { // A selection takes "" for the root.
			return
		}
		snapshot, err := s.Archive.OpenSnapshot(ctx, client.SnapshotOptions{Epoch: r.Epoch})
		if err != nil {
			yield(resolvedPath{}, err)
			return
		}
		for file, err := range snapshot.Walk(ctx, client.Selection{Paths: paths}) {
			if err != nil {
				yield(resolvedPath{}, err)
				return
			}
			for len(paths) > 0 && paths[0] <= file.Path {
				if !yieldNext(file) {
					return
				}
			}
		}
		for isOpen := true; isOpen && len(paths) > 0; {
			isOpen = yieldNext(client.File{})
		}
	}
}

// readRanges sends r.Paths[i][r.Starts[i]:r.Ends[i]] for every i, or the whole files under r.Path, in any order.
func (s Server) readRanges(ctx context.Context, r request, output io.Writer) error {
	if len(r.Starts) != len(r.Paths) || len(r.Ends) != len(r.Paths) {
		return fmt.Errorf("%w: startCount=%d and endCount=%d must equal pathCount=%d", client.ErrInvalidArgument, len(r.Starts), len(r.Ends), len(r.Paths))
	}
	records := &recordOutput{output: output}
	return s.Cache.ReadFiles(ctx, func(yield func(client.FileRequest, error) bool) {
		s.resolvePaths(ctx, r)(func(next resolvedPath, err error) bool {
			start, end := int64(0), next.file.Size
			switch {
			case err != nil:
			case next.absence != nil:
				_, err = records.writeRecord(absenceRecord, next.index, []byte(next.absence.Error()))
			case r.Paths == nil:
				_, err = records.writeRecord(pathRecord, next.index, []byte(next.path))
			default:
				start, end = clampIndex(r.Starts[next.index], 0, end), clampIndex(r.Ends[next.index], end, end)
			}
			if err != nil {
				return yield(client.FileRequest{}, err)
			}
			if start >= end && next.file.RetiredEpoch == 0 {
				return true
			}
			return yield(client.FileRequest{File: next.file, Range: client.Range{Offset: start, Length: end - start}, Receive: func(content io.WriterTo) error {
				_, err := content.WriteTo(rangeWriter{records, next.index})
				return err
			}}, nil)
		})
	}, client.ReadFilesOptions{OutageTimeout: readOutageTimeout})
}

// clampIndex returns the offset that index has in a Python slice of size bytes. nil stands for defaultOffset.
func clampIndex(index *int64, defaultOffset, size int64) int64 {
	switch {
	case index == nil:
		return defaultOffset
	case *index < 0:
		return max(size+*index, 0)
	}
	return min(*index, size)
}
