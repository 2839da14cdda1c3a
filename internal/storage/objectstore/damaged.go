package objectstore

import (
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// DamagedCopy reads a quarantined file, most of whose groups are usually intact. It is not safe
// for concurrent use.
type DamagedCopy struct {
	reader *Reader
	group  [content.GroupSize]byte
}

// OpenDamaged opens the quarantined copy of object. The error wraps [ErrNotFound] if there is none.
// A quarantined link does not qualify, since its target may now be a private file.
func (s *Store) OpenDamaged(object content.Object) (*DamagedCopy, error) {
	kind := quarantineName
	if _, isUnmovable := s.unmovable.Load(object.ID); isUnmovable && !s.IsAbsent(object.ID) {
		kind = objectsName
	}
	d, info, err := search(s.Disks, kind, object.ID, (*disk).Lstat)
	if err != nil || !info.Mode().IsRegular() {
		return nil, fmt.Errorf("open damaged object %s: %w", object.ID, ErrNotFound)
	}
	file, err := d.Open(formatPath(kind, object.ID))
	if err != nil {
		return nil, fmt.Errorf("open damaged object %s: %w", object.ID, d.classifyReadError(err))
	}
	return &DamagedCopy{reader: &Reader{store: s, object: object, file: newSharedFile(d, file, nil)}}, nil
}

// HasStoredTree reports whether the groups of a damaged object of this size can be verified singly.
func HasStoredTree(size int64) bool { return size > maxTreelessSize }

// Close releases the descriptors.
func (c *DamagedCopy) Close() { _ = c.reader.Close() } // Read-only.

// ReadProof returns the verified proof of span.
func (c *DamagedCopy) ReadProof(span content.Span) ([]byte, error) {
	proof, _, err := c.loadVerifier(span)
	return proof, err
}

func (c *DamagedCopy) loadVerifier(span content.Span) ([]byte, *content.SpanVerifier, error) {
	object := c.reader.object
	proof, err := content.AppendProof(nil, c.reader.Tree(), object.Size, span)
	if err != nil {
		return nil, nil, err
	}
	verifier, err := content.NewSpanVerifier(object.ID, object.Size, span, proof)
	return proof, verifier, err
}

// readGroup returns the verified group at offset, or nil if it is damaged.
func (c *DamagedCopy) readGroup(offset int64) []byte {
	span := content.AlignSpan(c.reader.object.Size, offset, 1)
	_, verifier, err := c.loadVerifier(span)
	if err != nil {
		return nil
	}
	group := c.group[:span.Length]
	if byteCount, _ := c.reader.ReadAt(group, offset); byteCount < len(group) || verifier.Verify(offset, group) != nil {
		return nil
	}
	return group
}

// CopyIntact writes the groups from offset up to end or the first damaged one, and returns their
// length. offset is a multiple of [content.GroupSize]. Only an error from output is returned.
func (c *DamagedCopy) CopyIntact(output io.Writer, offset, end int64) (byteCount int64, err error) {
	for offset+byteCount < end && err == nil {
		group := c.readGroup(offset + byteCount)
		if group == nil {
			break
		}
		_, err = output.Write(group)
		byteCount += int64(len(group))
	}
	return byteCount, err
}

// MeasureDamage returns the length of the consecutive damaged groups from offset up to end.
func (c *DamagedCopy) MeasureDamage(offset, end int64) (byteCount int64) {
	for offset+byteCount < end && c.readGroup(offset+byteCount) == nil {
		byteCount += content.GroupSize
	}
	return min(byteCount, end-offset)
}

// ReadUnverified returns all bytes of an object without a stored tree. Unreadable blocks are zero.
func (c *DamagedCopy) ReadUnverified() []byte {
	data := make([]byte, min(c.reader.object.Size, maxTreelessSize))
	for offset := 0; offset < len(data); offset += blockSize {
		_, _ = c.reader.ReadAt(data[offset:min(offset+blockSize, len(data))], int64(offset))
	}
	return data
}
