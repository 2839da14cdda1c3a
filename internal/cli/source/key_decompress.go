package source

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"compress/flate"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"sync"
)

const (
	gzipMagic = "\x1f\x8b\x08"
	// zipMagic starts the local header of a member, whose fixed part has zipHeaderBytes.
	zipMagic       = "PK\x03\x04"
	zipHeaderBytes = 30
	// A member's CRC-32 is at zipChecksumOffset of its header, or follows its data and an optional zipDescriptorMagic.
	zipChecksumOffset  = 14
	zipDescriptorMagic = "PK\x07\x08"
	// headerWindowBytes bounds the bytes that are searched again after each header.
	headerWindowBytes = 4 << 10
	// decoderCostBytes counts toward maxExpandedBytes for each header, which bounds the time for a file of false headers.
	decoderCostBytes = 1 << 10
)

var compressedReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, scanBufferBytes) }}

// canExpand reports whether the search may decompress more bytes at depth, and otherwise records that it is incomplete.
func (s *keyScanner) canExpand(depth int) bool {
	if depth >= maxCompressionDepth {
		s.limitCoverage(CoverageTooDeep)
		return false
	}
	excessBytes := int64(s.expandedBytes[depth]) - maxExpandedBytes
	if excessBytes < 0 || (s.isArchive[depth] && excessBytes/maxArchiveRatio < s.file.Size()) {
		return true
	}
	s.limitCoverage(CoveragePartial)
	return false
}

// scanCompressed searches the gzip streams and deflated zip members at any offset of stream, which is at depth.
func (s *keyScanner) scanCompressed(stream io.Reader, depth int) error {
	reader, _ := compressedReaders.Get().(*bufio.Reader)
	defer compressedReaders.Put(reader)
	reader.Reset(stream)
	for s.canExpand(depth) {
		openDecoder, err := skipToHeader(reader)
		if err != nil {
			return selectFileError(err)
		}
		s.expandedBytes[depth] += decoderCostBytes
		start, err := reader.Peek(headerWindowBytes)
		if err := selectFileError(err); err != nil {
			return err
		}
		if isUnopenedZipMember(start) {
			s.limitCoverage(CoveragePartial)
		}
		input := &lookaheadReader{source: reader}
		expanded, err := openDecoder(input)
		if err == nil {
			err = s.scanExpanded(expanded, depth)
		}
		if err == nil {
			_, err = expanded.Read(make([]byte, 1)) // A decoder repeats the error that ended it.
		}
		if err := selectFileError(cmp.Or(input.err, err)); err != nil {
			return err
		}
		if errors.Is(err, io.EOF) {
			input.commit()
		} else { // A false header or a truncated stream may have consumed the next header.
			s.expandedBytes[depth] += input.rewind()
		}
	}
	return nil
}

// scanExpanded searches the output of a decoder whose input is at depth.
func (s *keyScanner) scanExpanded(expanded io.Reader, depth int) error {
	return s.scanStream(expansionReader{s, expanded, depth}, depth+1)
}

// decoderOpener reads the header at the start of compressed.
type decoderOpener func(compressed *lookaheadReader) (io.Reader, error)

// skipToHeader discards the bytes before the next magic number. Without one, it returns the error that ends reader.
func skipToHeader(reader *bufio.Reader) (decoderOpener, error) {
	for {
		window, err := reader.Peek(headerWindowBytes)
		if err := selectFileError(err); err != nil {
			return nil, err
		}
		var openDecoder decoderOpener
		if before, _, isFound := bytes.Cut(window, []byte(gzipMagic)); isFound {
			window, openDecoder = before, openGzipStreams
		}
		if before, _, isFound := bytes.Cut(window, []byte(zipMagic)); isFound {
			window, openDecoder = before, openZipMember
		}
		if openDecoder != nil {
			_, err = reader.Discard(len(window))
			return openDecoder, err
		}
		if err != nil {
			return nil, err
		}
		_, _ = reader.Discard(len(window) - len(zipMagic) + 1) // These bytes are buffered.
	}
}

// openZipMember needs no directory, since a deflate stream marks its own end.
func openZipMember(compressed *lookaheadReader) (io.Reader, error) {
	const methodOffset = 8
	header := make([]byte, zipHeaderBytes)
	_, err := io.ReadFull(compressed, header)
	if err != nil || binary.LittleEndian.Uint16(header[methodOffset:]) != zip.Deflate {
		return nil, zip.ErrFormat
	}
	if _, err := io.CopyN(io.Discard, compressed, measureZipHeaderFields(header)); err != nil {
		return nil, zip.ErrFormat
	}
	return &zipMemberReader{compressed: compressed, expanded: flate.NewReader(compressed), header: header}, nil
}

// zipMemberReader ends with [io.EOF] only if a CRC-32 confirms the member: the bytes after a false header can be a valid deflate stream.
type zipMemberReader struct {
	compressed *lookaheadReader
	expanded   io.Reader
	header     []byte
	checksum   uint32
}

func (r *zipMemberReader) Read(buffer []byte) (int, error) {
	count, err := r.expanded.Read(buffer)
	r.checksum = crc32.Update(r.checksum, crc32.IEEETable, buffer[:count])
	if errors.Is(err, io.EOF) && !r.hasMatchingChecksum() {
		err = zip.ErrChecksum
	}
	return count, err
}

// hasMatchingChecksum is false for the checksum 0 of an empty stream, which any padding matches.
func (r *zipMemberReader) hasMatchingChecksum() bool {
	encoded := binary.LittleEndian.AppendUint32(nil, r.checksum)
	return r.checksum != 0 && (bytes.HasPrefix(r.header[zipChecksumOffset:], encoded) ||
		r.compressed.hasPrefix(string(encoded)) || r.compressed.hasPrefix(zipDescriptorMagic+string(encoded)))
}

// measureZipHeaderFields returns the length of the name and the extra field, which follow header.
func measureZipHeaderFields(header []byte) int64 {
	const nameLengthOffset, extraLengthOffset = 26, 28
	return int64(binary.LittleEndian.Uint16(header[nameLengthOffset:])) + int64(binary.LittleEndian.Uint16(header[extraLengthOffset:]))
}

func openGzipStreams(compressed *lookaheadReader) (io.Reader, error) {
	streams := &gzipStreams{compressed: compressed}
	return streams, streams.openNext()
}

// expansionReader ends once the file has reached its limit at depth.
type expansionReader struct {
	scanner  *keyScanner
	expanded io.Reader
	depth    int
}

func (r expansionReader) Read(buffer []byte) (int, error) {
	if !r.scanner.canExpand(r.depth) {
		return 0, io.EOF
	}
	count, err := r.expanded.Read(buffer)
	r.scanner.expandedBytes[r.depth] += count
	return count, err
}

// gzipStreams expands consecutive streams. [gzip.Reader] would consume some of the bytes after the last one.
type gzipStreams struct {
	compressed *lookaheadReader
	current    gzip.Reader
	err        error
}

// openNext returns [io.EOF] if no stream follows.
func (g *gzipStreams) openNext() error {
	if !g.compressed.hasPrefix(gzipMagic) {
		return io.EOF
	}
	g.compressed.commit()
	err := g.current.Reset(g.compressed)
	g.current.Multistream(false)
	return err
}

func (g *gzipStreams) Read(buffer []byte) (count int, _ error) {
	for count == 0 && g.err == nil && len(buffer) > 0 {
		if count, g.err = g.current.Read(buffer); errors.Is(g.err, io.EOF) {
			g.err = g.openNext()
		}
	}
	return count, g.err
}
