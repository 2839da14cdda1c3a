package objectstore

import (
	"errors"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// partSuffix, after the name of a temporary file, is the name of its partRecord.
const partSuffix = ".part"

// ErrSuspended is the error of a source after which [Batch.AddResumable] leaves the bytes so far to the next [Open].
var ErrSuspended = errors.New("the write is suspended until the next start")

// partRecord describes the temporary file of a resumable write. Neither file is synced.
type partRecord struct {
	Object         content.Object `cbor:"1,keyasint"`
	LastValidEpoch uint64         `cbor:"2,keyasint"`
	// The first RestoredSize bytes are a copy of a [Part] that was received at RestoredUnixMilli.
	RestoredSize      int64 `cbor:"3,keyasint"`
	RestoredUnixMilli int64 `cbor:"4,keyasint"`
}

// Part is the unverified prefix of an object that an earlier process was writing.
type Part struct {
	Object         content.Object
	LastValidEpoch uint64
	// File is unlinked, and has Size bytes. Its space is freed when it is closed.
	File       File
	Size       int64
	ReceivedAt time.Time
}

// AddResumable is [Batch.Add] for a write that becomes a [Part] if the process ends during it.
// data starts with the bytes of restored, which may be the zero value.
func (b *Batch) AddResumable(object content.Object, data io.Reader, restored Part) error {
	return b.add(object, data, &partRecord{object, b.LastValidEpoch, restored.Size, restored.ReceivedAt.UnixMilli()})
}

// savePartRecord ignores errors: without a record, the next start deletes the temporary file.
func (s *Store) savePartRecord(dataPath string, record *partRecord) {
	writes := writeSet{store: s}
	defer writes.close()
	_ = writes.writeFile(dataPath+partSuffix, sealRecord(signing.Encode(record)))
}

// loadPart adds the temporary file at dataPath to s.parts, if it has an intact record and is not empty.
func (s *Store) loadPart(dataPath string) {
	data, err := s.readRecord(dataPath + partSuffix)
	if err != nil {
		return
	}
	record, decodeErr := signing.Decode[partRecord](data)
	info, err := s.fileSystem.Lstat(dataPath)
	if decodeErr != nil || err != nil || info.Size() == 0 {
		return
	}
	// The last byte is always received again, so that only an upload completes the write.
	part := Part{Object: record.Object, LastValidEpoch: record.LastValidEpoch, Size: min(info.Size(), record.Object.Size-1), ReceivedAt: info.ModTime()}
	if part.Size <= record.RestoredSize {
		part.ReceivedAt = time.UnixMilli(record.RestoredUnixMilli)
	}
	if part.File, err = s.fileSystem.Open(dataPath); err == nil {
		s.parts = append(s.parts, part)
	}
}

// TakeParts returns the parts that [Open] found, once. The caller closes their files.
func (s *Store) TakeParts() (parts []Part) {
	parts, s.parts = s.parts, nil
	return parts
}
