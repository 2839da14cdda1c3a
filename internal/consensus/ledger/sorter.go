package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

const sorterChunkBytes = 16 << 10

// sorter is an external sort for records that start with a uniformly distributed hash. It spills
// them to one file in 256 buckets by their first byte, and holds two buckets at a time in memory.
type sorter struct {
	fileSystem vfs.FS
	path       string
	file       vfs.File
	fileSize   int64
	err        error
	buffers    [256][]byte
	chunks     [256][]spilledChunk
}

type spilledChunk struct {
	offset   int64
	length   int
	checksum uint32
}

// newSorter creates directory, and the file name in it. An error is reported by drain.
func newSorter(fileSystem vfs.FS, directory, name string) *sorter {
	s := &sorter{fileSystem: fileSystem, path: fileSystem.PathJoin(directory, name), err: fileSystem.MkdirAll(directory, 0o755)}
	if s.err == nil {
		s.file, s.err = fileSystem.Create(s.path, vfs.WriteCategoryUnspecified)
	}
	return s
}

// add copies record, which is shorter than 64 KiB. An error is reported by drain.
func (s *sorter) add(record []byte) {
	bucket := record[0]
	buffer := s.buffers[bucket]
	if len(buffer) > 0 && len(buffer)+2+len(record) > sorterChunkBytes {
		if s.err == nil {
			s.chunks[bucket] = append(s.chunks[bucket], spilledChunk{s.fileSize, len(buffer), crc32.ChecksumIEEE(buffer)})
			s.fileSize += int64(len(buffer))
			_, s.err = s.file.Write(buffer)
		}
		buffer = buffer[:0]
	}
	s.buffers[bucket] = append(binary.BigEndian.AppendUint16(buffer, uint16(len(record))), record...)
}

// drain calls visit with the sorted records of each bucket in turn. They are valid during that call.
func (s *sorter) drain(visit func(records [][]byte) error) (err error) {
	if s.file != nil {
		s.err = errors.Join(s.err, s.file.Close())
		s.file = nil
	}
	if s.err != nil {
		return s.err
	}
	s.file, err = s.fileSystem.Open(s.path)
	if err != nil {
		return err
	}
	var visits errgroup.Group
	// The next bucket is read and sorted during the visit, into the other buffer.
	var buffers [2]struct {
		data    []byte
		records [][]byte
	}
	for bucket := range s.buffers {
		next := &buffers[bucket%2]
		next.data, err = s.readBucket(next.data[:0], bucket)
		next.records = next.records[:0]
		for remainder := next.data; len(remainder) > 0; {
			end := 2 + int(binary.BigEndian.Uint16(remainder))
			next.records, remainder = append(next.records, remainder[2:end]), remainder[end:]
		}
		slices.SortFunc(next.records, bytes.Compare)
		if err := cmp.Or(visits.Wait(), err); err != nil {
			return err
		}
		visits.Go(func() error { return visit(next.records) })
	}
	return visits.Wait()
}

func (s *sorter) readBucket(data []byte, bucket int) ([]byte, error) {
	for _, chunk := range s.chunks[bucket] {
		start := len(data)
		data = slices.Grow(data, chunk.length)[:start+chunk.length]
		if _, err := s.file.ReadAt(data[start:], chunk.offset); err != nil {
			return nil, fmt.Errorf("read %s: %w", s.path, err)
		}
		if crc32.ChecksumIEEE(data[start:]) != chunk.checksum {
			return nil, fmt.Errorf("read %s: wrong checksum at offset=%d", s.path, chunk.offset)
		}
	}
	data, s.buffers[bucket] = append(data, s.buffers[bucket]...), nil
	return data, nil
}

// close releases the file. It is temporary, so an error does not matter.
func (s *sorter) close() {
	if s.file != nil {
		_ = s.file.Close()
		s.file = nil
	}
	_ = s.fileSystem.Remove(s.path)
}
