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
	"io"
	"sync"
)

const (
	gzipMagic = "\x1f\x8b\x08"
	// zipMagic starts the local header of a member, whose fixed part has zipHeaderBytes.
	zipMagic       = "PK\x03\x04"
	zipHeaderBytes = 30
	// headerWindowBytes bounds the bytes that are searched again after each header.
	headerWindowBytes = 4 << 10
	// decoderCostBytes counts toward maxExpandedBytes for each header, which bounds the time for a file of false headers.
	decoderCostBytes = 1 << 10
)

var compressedReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, scanBufferBytes) }}

func (s *keyScanner) canExpand(depth int) bool {
	return depth < maxCompressionDepth && s.expandedBytes[depth] < maxExpandedBytes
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
		expanded, err := openDecoder(reader)
		if err == nil {
			err = s.scanExpanded(expanded, depth)
		}
		if err := selectFileError(err); err != nil {
			return err
		}
	}
	return nil
}

// scanExpanded searches the output of a decoder whose input is at depth.
func (s *keyScanner) scanExpanded(expanded io.Reader, depth int) error {
	return s.scanStream(expansionReader{s, expanded, depth}, depth+1)
}

// decoderOpener consumes at least one byte of the header at the start of compressed.
type decoderOpener func(compressed *bufio.Reader) (io.Reader, error)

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
func openZipMember(compressed *bufio.Reader) (io.Reader, error) {
	const methodOffset, nameLengthOffset, extraLengthOffset = 8, 26, 28
	header, err := compressed.Peek(zipHeaderBytes)
	if err != nil || binary.LittleEndian.Uint16(header[methodOffset:]) != zip.Deflate {
		_, _ = compressed.Discard(len(zipMagic)) // These bytes are buffered.
		return nil, cmp.Or(err, zip.ErrAlgorithm)
	}
	nameLength, extraLength := binary.LittleEndian.Uint16(header[nameLengthOffset:]), binary.LittleEndian.Uint16(header[extraLengthOffset:])
	_, err = compressed.Discard(zipHeaderBytes + int(nameLength) + int(extraLength))
	return flate.NewReader(compressed), err
}

func openGzipStreams(compressed *bufio.Reader) (io.Reader, error) {
	streams := &gzipStreams{compressed: compressed}
	return streams, streams.openNext()
}

// expansionReader ends once the file has yielded maxExpandedBytes from depth.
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
	compressed *bufio.Reader
	current    gzip.Reader
}

// openNext returns [io.EOF] if no stream follows.
func (g *gzipStreams) openNext() error {
	magic, err := g.compressed.Peek(len(gzipMagic))
	if string(magic) != gzipMagic {
		return cmp.Or(err, io.EOF)
	}
	err = g.current.Reset(g.compressed)
	g.current.Multistream(false)
	return err
}

func (g *gzipStreams) Read(buffer []byte) (count int, err error) {
	for count == 0 && err == nil && len(buffer) > 0 {
		if count, err = g.current.Read(buffer); errors.Is(err, io.EOF) {
			err = g.openNext()
		}
	}
	return count, err
}
