package objectstore

import (
	"errors"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// partSuffix, after the name of a temporary file, is the name of its partRecord.
const partSuffix = ".part"

// ErrSuspended is the error of a source after which [Batch.AddResumable] leaves the bytes so far to the next [Open].
var ErrSuspended = errors.New("the write is suspended until the next start")

// partRecord describes the temporary file of a resumable write. Neither file is synced.
type partRecord struct {
	Object         content.Object `cbor:"1,keyasint"`
	LastValidEpoch uint64         `cbor:"2,keyasint"`
	// The first RestoredSize bytes are those of a [Part] that was received at RestoredUnixMilli.
	RestoredSize      int64 `cbor:"3,keyasint"`
	RestoredUnixMilli int64 `cbor:"4,keyasint"`
}

// Part is the unverified prefix of an object that an earlier process was writing.
type Part struct {
	Object         content.Object
	LastValidEpoch uint64
	// File reads the Size bytes at path.
	File       backend.File
	Size       int64
	ReceivedAt time.Time
	disk       *disk
	path       string
}

// AddResumable is [Batch.Add] for a write that becomes a [Part] if the process ends during it.
// data starts with the bytes of restored, which may be the zero value. They are written over themselves, since
// a sync would not report that an earlier process failed to write them. Any error but [ErrSuspended] deletes restored.
func (b *Batch) AddResumable(object content.Object, data io.Reader, restored Part) error {
	return b.add(object, data, &partRecord{object, b.LastValidEpoch, restored.Size, restored.ReceivedAt.UnixMilli()}, restored)
}

// TakeParts returns the parts that [Open] found, once. The caller closes their files,
// and passes each to [Batch.AddResumable] or [Part.Delete].
func (s *Store) TakeParts() (parts []Part) {
	parts, s.parts = s.parts, nil
	return parts
}

// savePartRecord ignores errors: without a record, the next start deletes the temporary file.
func (d *disk) savePartRecord(dataPath string, record *partRecord) {
	writes := d.NewWriter()
	defer writes.Close()
	_ = writeFile(writes, dataPath+partSuffix, sealRecord(signing.Encode(record)))
}

// loadPart returns the temporary file at dataPath, if it has an intact record and is not empty.
// It renames both files: after a reload, a write of the previous store may still delete or rename those paths.
func (d *disk) loadPart(dataPath string) []Part {
	revokePartWriter(dataPath)
	data, err := d.readRecord(dataPath + partSuffix)
	if err != nil {
		return nil
	}
	record, decodeErr := signing.Decode[partRecord](data)
	info, err := d.Lstat(dataPath)
	if decodeErr != nil || err != nil || info.Size() == 0 || info.Size() > record.Object.Size {
		return nil
	}
	// The last byte is always received again, so that only an upload completes the write.
	part := Part{disk: d, Object: record.Object, LastValidEpoch: record.LastValidEpoch, Size: min(info.Size(), record.Object.Size-1), ReceivedAt: info.ModTime()}
	if part.Size <= record.RestoredSize {
		part.ReceivedAt = time.UnixMilli(record.RestoredUnixMilli)
	}
	part.path = newTemporaryPath()
	err = errors.Join(d.Rename(dataPath, part.path), d.Rename(dataPath+partSuffix, part.path+partSuffix))
	if err == nil {
		part.File, err = d.Open(part.path)
	}
	if err != nil {
		part.Delete()
		return nil
	}
	d.partPaths.Store(part.path, true)
	return []Part{part}
}

// measureParts returns the bytes that the files of d.partPaths have so far.
func (d *disk) measureParts() (byteCount int64) {
	for path := range d.partPaths.Range {
		if info, err := d.Lstat(path.(string)); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// Delete deletes the files of p, which may be the zero value.
func (p Part) Delete() {
	if p.path != "" {
		p.disk.partPaths.Delete(p.path)
		_ = errors.Join(p.disk.Remove(p.path), p.disk.Remove(p.path+partSuffix)) // The next start finds what remains.
	}
}
