package zipstream

import (
	"encoding/binary"
	"math"
	"time"
)

// The constants of PKWARE's APPNOTE.TXT.
const (
	localSignature, descriptorSignature, centralSignature = "PK\x03\x04", "PK\x07\x08", "PK\x01\x02"
	endSignature, end64Signature, locatorSignature        = "PK\x05\x06", "PK\x06\x06", "PK\x06\x07"

	baseVersion, zip64Version = 20, 45
	unixCreator               = 3 << 8
	regularFileMode           = 0o100644
	// memberFlags says that the CRC follows the data, and that the name is UTF-8.
	memberFlags                    = 1<<3 | 1<<11
	zip64FieldID, timestampFieldID = 0x0001, 0x5455
	// deflateMethod is used with stored blocks, since a reader of a pipe may accept a descriptor only after deflated data.
	deflateMethod                   = 8
	maxBlockBytes, blockHeaderBytes = math.MaxUint16, 5
	// overflow32 in a 32-bit field refers to a ZIP64 field.
	overflow32 = math.MaxUint32
)

// truncationField is a private extra field of each local header, with an invalid end record. A reader takes the last
// end record of a file. Without this one, it would open a truncated archive as the last member that is itself a ZIP.
const truncationField = "MM\x16\x00" + endSignature + "\x00\x00\x00\x00\x01\x00\x01\x00\xfe\xff\xff\x7f\xfe\xff\xff\x7f\x00\x00"

// member is one uncompressed file of an archive. No record's length depends on a CRC.
type member struct {
	name               string
	size, modifiedUnix int64
}

// computeEncodedSize returns the length of the member's data with its block headers.
func (m member) computeEncodedSize() int64 {
	return m.size + blockHeaderBytes*max(1, (m.size+maxBlockBytes-1)/maxBlockBytes)
}

// appendFields appends unsigned integers of fixed sizes, and strings.
func appendFields(data []byte, fields ...any) []byte {
	for _, field := range fields {
		if text, isText := field.(string); isText {
			data = append(data, text...)
		} else {
			data, _ = binary.Append(data, binary.LittleEndian, field) // It fails only for a type without a fixed size.
		}
	}
	return data
}

func clampTo32(value int64) uint32 { return uint32(min(value, overflow32)) }

// appendHeaderFields appends what the two headers share, and returns their extra fields. zip64Values is empty unless a field overflows.
func (m member) appendHeaderFields(data []byte, crc uint32, otherExtra string, zip64Values ...int64) (_, extra []byte) {
	version, size, encodedSize := uint16(baseVersion), uint32(m.size), uint32(m.computeEncodedSize())
	extra = appendFields(nil, uint16(timestampFieldID), uint16(5), uint8(1), clampTo32(max(0, m.modifiedUnix)), otherExtra)
	if len(zip64Values) > 0 {
		version, size, encodedSize, extra = zip64Version, overflow32, overflow32, appendFields(extra, uint16(zip64FieldID), uint16(8*len(zip64Values)), zip64Values)
	}
	const firstDOSUnix, lastDOSUnix = 315532800, 4354819199 // 1980 and 2107.
	modified := time.Unix(min(max(m.modifiedUnix, firstDOSUnix), lastDOSUnix), 0).UTC()
	dosTime, dosDate := modified.Hour()<<11|modified.Minute()<<5|modified.Second()/2, (modified.Year()-1980)<<9|int(modified.Month())<<5|modified.Day()
	return appendFields(data, version, uint16(memberFlags), uint16(deflateMethod), uint16(dosTime), uint16(dosDate), crc, encodedSize, size, uint16(len(m.name)), uint16(len(extra))), extra
}

// encodeLocalHeader states the size although a descriptor follows, so that a reader of a pipe need not search for that.
func (m member) encodeLocalHeader() []byte {
	var zip64Values []int64
	if m.computeEncodedSize() >= overflow32 {
		zip64Values = []int64{m.size, m.computeEncodedSize()}
	}
	data, extra := m.appendHeaderFields([]byte(localSignature), 0, truncationField, zip64Values...)
	return appendFields(data, m.name, extra)
}

func (m member) encodeDescriptor(crc uint32) []byte {
	if m.computeEncodedSize() >= overflow32 {
		return appendFields(nil, descriptorSignature, crc, m.computeEncodedSize(), m.size)
	}
	return appendFields(nil, descriptorSignature, crc, uint32(m.computeEncodedSize()), uint32(m.size))
}

// layout assigns offsets to the members of an archive, in their order.
type layout struct{ memberCount, memberBytes, centralBytes int64 }

// addMember returns the record of m in the central directory.
func (l *layout) addMember(m member, crc uint32) []byte {
	offset := uint32(l.memberBytes)
	var zip64Values []int64
	if max(m.computeEncodedSize(), l.memberBytes) >= overflow32 {
		offset, zip64Values = overflow32, []int64{m.size, m.computeEncodedSize(), l.memberBytes}
	}
	data, extra := m.appendHeaderFields(appendFields(nil, centralSignature, uint16(unixCreator|zip64Version)), crc, "", zip64Values...)
	data = appendFields(data, uint16(0), uint16(0), uint16(0), uint32(regularFileMode<<16), offset, m.name, extra)
	l.memberCount++
	l.memberBytes += int64(len(m.encodeLocalHeader())+len(m.encodeDescriptor(crc))) + m.computeEncodedSize()
	l.centralBytes += int64(len(data))
	return data
}

// encodeEnd returns the records that follow the central directory.
func (l *layout) encodeEnd() (data []byte) {
	if l.memberCount >= math.MaxUint16 || max(l.memberBytes, l.centralBytes) >= overflow32 {
		data = appendFields(nil, end64Signature, uint64(44), uint16(unixCreator|zip64Version), uint16(zip64Version), uint32(0), uint32(0),
			l.memberCount, l.memberCount, l.centralBytes, l.memberBytes, locatorSignature, uint32(0), l.memberBytes+l.centralBytes, uint32(1))
	}
	count := uint16(min(l.memberCount, math.MaxUint16))
	return appendFields(data, endSignature, uint16(0), uint16(0), count, count, clampTo32(l.centralBytes), clampTo32(l.memberBytes), uint16(0))
}
