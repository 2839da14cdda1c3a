package objectstore

import (
	"bufio"
	"errors"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// adoptIndexName is a CBOR sequence of [adoptedFile] in walk order. It is merged with each walk,
// so memory does not depend on the number of files. The name carries the format's version.
const adoptIndexName = "adopted.index1"

// adoptedFile records the hash that a file had at one size and modification time.
type adoptedFile struct {
	// Path is absolute. It is a byte string, since file names need not be UTF-8.
	Path             []byte     `cbor:"1,keyasint"`
	Size             int64      `cbor:"2,keyasint"`
	ModifiedUnixNano int64      `cbor:"3,keyasint"`
	ID               content.ID `cbor:"4,keyasint"`
	// Checksum covers the other fields. It is absent in an index of the first release.
	Checksum *uint32 `cbor:"5,keyasint,omitempty"`
}

func (f adoptedFile) computeChecksum() uint32 {
	f.Checksum = nil
	return crc32.ChecksumIEEE(signing.Encode(f))
}

// comparePaths orders paths as [filepath.WalkDir] visits them.
func comparePaths(a, b string) int {
	return strings.Compare(strings.ReplaceAll(a, separator, "\x00"), strings.ReplaceAll(b, separator, "\x00"))
}

// adoptIndex reads the previous index while it writes the next.
type adoptIndex struct {
	store    *Store
	previous backend.File
	decoder  *cbor.Decoder
	// head is the next entry of the previous index, or nil at its end.
	head *adoptedFile

	nextPath string
	writes   backend.Writer
	next     backend.File
	output   *bufio.Writer
}

func (s *Store) openAdoptIndex() (index *adoptIndex, err error) {
	index = &adoptIndex{store: s, nextPath: newTemporaryPath(), writes: s.home.NewWriter()}
	next, err := index.writes.Create(index.nextPath)
	if err != nil {
		return nil, err
	}
	index.next = next
	index.output = bufio.NewWriter(next)
	index.openPrevious()
	return index, nil
}

// openPrevious ignores an error. Without a previous index, or past damage in it, files are hashed again.
func (x *adoptIndex) openPrevious() {
	if previous, err := x.store.home.Open(adoptIndexName); err == nil {
		x.previous, x.decoder = previous, cbor.NewDecoder(io.NewSectionReader(previous, 0, math.MaxInt64))
		x.advance()
	}
}

// ListAdopted yields the path and the ID of each file that the last walk found, whether or not it has a link.
func (s *Store) ListAdopted() iter.Seq2[string, content.ID] {
	return func(yield func(string, content.ID) bool) {
		index := &adoptIndex{store: s}
		if index.openPrevious(); index.previous == nil {
			return
		}
		defer func() { _ = index.previous.Close() }() // Read-only.
		for index.head != nil && yield(string(index.head.Path), index.head.ID) {
			index.advance()
		}
	}
}

// advance returns the head and reads the entry after it.
func (x *adoptIndex) advance() *adoptedFile {
	head := x.head
	x.head = nil
	var encoded cbor.RawMessage
	if x.decoder.Decode(&encoded) == nil {
		if next, err := signing.Decode[adoptedFile](encoded); err == nil && (next.Checksum == nil || *next.Checksum == next.computeChecksum()) {
			x.head = &next
		}
	}
	return head
}

func (x *adoptIndex) add(file *adoptedFile) {
	file.Checksum = new(file.computeChecksum())
	_, _ = x.output.Write(signing.Encode(file)) // Flush reports the error.
}

// finish copies the unread entries, so that an interrupted walk keeps its work, and replaces the
// previous index if isChanged.
func (x *adoptIndex) finish(isChanged bool) error {
	for isChanged && x.head != nil {
		x.add(x.advance())
	}
	if x.previous != nil {
		_ = x.previous.Close() // Read-only.
	}
	err := x.output.Flush()
	x.writes.Keep(x.next)
	if err != nil || !isChanged {
		x.writes.Close()
		return errors.Join(err, x.store.home.Remove(x.nextPath))
	}
	return x.store.publishFile(x.writes, x.nextPath, adoptIndexName)
}
