package manifest

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Summary aggregates the entries of a subtree. Queries use it to skip the subtree.
type Summary struct {
	// FileCount and ByteCount total the live entries. ByteCount wraps at 2^64.
	FileCount, ByteCount uint64
	// FirstEpoch is the lowest added epoch; LastEpoch is the highest [Entry.ChangedEpoch].
	FirstEpoch, LastEpoch uint64
}

func (s *Summary) merge(other Summary) {
	s.FileCount += other.FileCount
	s.ByteCount += other.ByteCount
	if s.FirstEpoch == 0 || other.FirstEpoch < s.FirstEpoch {
		s.FirstEpoch = other.FirstEpoch
	}
	s.LastEpoch = max(s.LastEpoch, other.LastEpoch)
}

// mayBeLiveAt is false only if no entry of the subtree was live in epoch.
func (s Summary) mayBeLiveAt(epoch uint64) bool {
	return s.FirstEpoch <= epoch && (s.FileCount > 0 || epoch < s.LastEpoch)
}

func summarizeEntry(entry Entry) Summary {
	if entry.IsLive() {
		return Summary{1, uint64(entry.Object.Size), entry.AddedEpoch, entry.AddedEpoch}
	}
	return Summary{FirstEpoch: entry.AddedEpoch, LastEpoch: entry.ChangedEpoch()}
}

// Reference is a parent's record of a child page.
type Reference struct {
	Hash signing.Hash
	// Level is the child's level: 0 for a leaf.
	Level int
	// FirstKey is the lowest key under the child.
	FirstKey Key
	Summary  Summary
}

// record is one key of a page under construction, with its encoded value.
type record struct {
	key     Key
	value   []byte
	summary Summary
}

// extensionMarker, in the position of the retired epoch, precedes the fields that format 2 added.
// It is not a valid retired epoch, since no entry is added before epoch 1.
const extensionMarker = 1

// publisherMarker, in the same position, precedes the numbers of the publishers and AddedUnix. After [extensionMarker],
// 1 is not a valid superseded epoch.
var publisherMarker = []byte{extensionMarker, 1}

func appendEntryValue(value []byte, entry *Entry) []byte {
	value = append(append(value, entry.Object.ID[:]...), entry.Object.SHA256[:]...)
	value = binary.AppendUvarint(value, uint64(entry.Object.Size))
	value = binary.AppendUvarint(value, uint64(entry.ModifiedUnix))
	if entry.hasPublisher() {
		value = append(value, publisherMarker...)
		for _, number := range [...]uint16{entry.AddedBy, entry.SupersededBy, entry.RetiredBy} {
			value = binary.AppendUvarint(value, uint64(number))
		}
		value = binary.AppendUvarint(value, uint64(entry.AddedUnix))
	}
	if entry.isExtended() {
		for _, number := range [...]uint64{extensionMarker, entry.SupersededEpoch, entry.RestoredEpoch, entry.PurgedEpoch} {
			value = binary.AppendUvarint(value, number)
		}
	}
	value = binary.AppendUvarint(value, entry.RetiredEpoch)
	if entry.IsRetired() {
		value = appendString(value, entry.Reason)
	}
	return value
}

func newReferenceRecord(page *Page) record {
	value := append(make([]byte, 0, 56), page.hash[:]...)
	for _, number := range [...]uint64{page.summary.FileCount, page.summary.ByteCount, page.summary.FirstEpoch, page.summary.LastEpoch} {
		value = binary.AppendUvarint(value, number)
	}
	return record{page.key(0), value, page.summary}
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

// decoder consumes the fields of a page. After the first malformed field it returns zero values.
type decoder struct {
	data   []byte
	failed bool
}

// readNumber reads an unsigned LEB128 integer in its shortest form.
func (d *decoder) readNumber() uint64 {
	if len(d.data) > 0 && d.data[0] < 0x80 {
		number := d.data[0]
		d.data = d.data[1:]
		return uint64(number)
	}
	number, length := binary.Uvarint(d.data)
	if length <= 0 || length != (bits.Len64(number)+6)/7 {
		d.data, d.failed = nil, true
		return 0
	}
	d.data = d.data[length:]
	return number
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.data)) {
		d.data, d.failed = nil, true
		return nil
	}
	field := d.data[:length]
	d.data = d.data[length:]
	return field
}

func (d *decoder) readString() []byte { return d.readBytes(d.readNumber()) }

func (d *decoder) readHash() (hash signing.Hash) {
	copy(hash[:], d.readBytes(uint64(len(hash))))
	return hash
}

func (d *decoder) readEntryValue(key Key) Entry {
	entry := Entry{Path: key.Path, AddedEpoch: key.AddedEpoch}
	entry.Object.ID, entry.Object.SHA256 = d.readHash(), d.readHash()
	entry.Object.Size, entry.ModifiedUnix = int64(d.readNumber()), int64(d.readNumber())
	if rest, hasMarker := bytes.CutPrefix(d.data, publisherMarker); hasMarker {
		d.data = rest
		addedBy, supersededBy, retiredBy := d.readNumber(), d.readNumber(), d.readNumber()
		if highest := max(addedBy, supersededBy, retiredBy); highest == 0 || highest > math.MaxUint16 {
			d.data, d.failed = nil, true
		}
		entry.AddedBy, entry.SupersededBy, entry.RetiredBy = uint16(addedBy), uint16(supersededBy), uint16(retiredBy)
		entry.AddedUnix = int64(d.readNumber())
	}
	entry.RetiredEpoch = d.readNumber()
	if entry.RetiredEpoch == extensionMarker {
		entry.SupersededEpoch = d.readNumber()
		entry.RestoredEpoch = d.readNumber()
		entry.PurgedEpoch = d.readNumber()
		entry.RetiredEpoch = d.readNumber()
		if !entry.isExtended() { // Each entry has one encoding.
			d.data, d.failed = nil, true
		}
	}
	if entry.IsRetired() {
		entry.Reason = string(d.readString())
	}
	return entry
}

func (d *decoder) readReferenceValue() (signing.Hash, Summary) {
	return d.readHash(), Summary{d.readNumber(), d.readNumber(), d.readNumber(), d.readNumber()}
}
