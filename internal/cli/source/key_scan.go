package source

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
)

const (
	// maxExpandedBytes bounds the bytes that are decompressed from one file, at all depths together.
	maxExpandedBytes = 256 << 20
	// maxCompressionDepth bounds the compressed streams around a key.
	maxCompressionDepth = 2
	// maxKeyHeaderBytes bounds the first delimiter of a key, with its escapes.
	maxKeyHeaderBytes = 100
	scanBufferBytes   = 4 * maxScannedKeyBytes

	gzipMagic = "\x1f\x8b\x08"
	// utf16Keyword occurs in a key of either byte order.
	utf16Keyword = "B\x00E\x00G\x00I\x00N"
)

var scanBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, scanBufferBytes) }}

// keyScanner searches one file for private keys.
type keyScanner struct {
	file *io.SectionReader
	// blocks holds the first key, and each other distinct one that may be a member's.
	blocks        [][]byte
	isFound       map[string]bool
	expandedBytes int
	// hasUnfinishedGzip is set if a gzip stream at depth 0 was not decoded up to a valid checksum.
	hasUnfinishedGzip bool
}

// scanContents searches the file, whose bytes contents yields. Malformed compressed data is no error.
func (s *keyScanner) scanContents(contents io.Reader) error {
	if err := s.scanStream(contents, 0); err != nil {
		return err
	}
	if s.hasUnfinishedGzip { // The decoder may have consumed plain text that follows a truncated stream.
		if err := s.scanStream(io.NewSectionReader(s.file, 0, s.file.Size()), maxCompressionDepth); err != nil {
			return err
		}
	}
	return selectFileError(s.scanZip()) // A zip file is identified by its end, and may follow a script or a program.
}

// scanStream searches stream, which is inside depth compressed streams.
func (s *keyScanner) scanStream(stream io.Reader, depth int) error {
	reader, _ := scanBuffers.Get().(*bufio.Reader)
	defer scanBuffers.Put(reader)
	reader.Reset(stream)
	if depth < maxCompressionDepth {
		if err := s.scanGzip(reader, depth); err != nil {
			return err
		}
	}
	return selectFileError(s.scanText(reader))
}

// scanGzip searches the gzip streams at the start of reader, and leaves the bytes after them unread.
func (s *keyScanner) scanGzip(reader *bufio.Reader, depth int) error {
	streams := &gzipStreams{compressed: reader}
	defer func() { s.hasUnfinishedGzip = s.hasUnfinishedGzip || (depth == 0 && streams.isInsideStream) }()
	if err := streams.openNext(); err != nil {
		return selectFileError(err)
	}
	return s.scanStream(expansionReader{s, streams}, depth+1)
}

// selectFileError returns err if it is a failure to read the file, and nil for any error of a decoder.
func selectFileError(err error) error {
	if _, isFileError := errors.AsType[*fs.PathError](err); isFileError {
		return err
	}
	return nil
}

// scanZip searches the smallest members first, so that large data hides no key file.
func (s *keyScanner) scanZip() error {
	archive, err := zip.NewReader(s.file, s.file.Size())
	if archive == nil {
		return err
	}
	slices.SortFunc(archive.File, func(left, right *zip.File) int { return cmp.Compare(left.UncompressedSize64, right.UncompressedSize64) })
	for _, member := range archive.File {
		if s.expandedBytes >= maxExpandedBytes {
			break
		}
		expanded, err := member.Open()
		if err == nil {
			err = errors.Join(s.scanStream(expansionReader{s, expanded}, 1), expanded.Close())
		}
		if err := selectFileError(err); err != nil {
			return err
		}
	}
	return nil
}

// scanText returns the error that ends reader, which may be [io.EOF].
func (s *keyScanner) scanText(reader *bufio.Reader) error {
	for {
		window, err := reader.Peek(scanBufferBytes)
		// A key that starts at or after limit may continue in the next window.
		limit := len(window)
		if err == nil {
			limit -= maxScannedKeyBytes
		}
		s.scanWindow(window, limit)
		if bytes.Contains(window, []byte(utf16Keyword)) {
			s.scanWindow(selectEvenBytes(window), limit/2)
			s.scanWindow(selectEvenBytes(window[1:]), limit/2)
		}
		if err != nil {
			return err
		}
		_, _ = reader.Discard(limit) // These bytes are buffered.
	}
}

// scanWindow adds the keys that start before limit.
func (s *keyScanner) scanWindow(window []byte, limit int) {
	for start := findKeyStart(window, 0); start < limit; {
		next := findKeyStart(window, start+1)
		s.addKeys(window[start:min(next, start+maxScannedKeyBytes)])
		start = next
	}
}

// selectEvenBytes turns ASCII characters in UTF-16 into ASCII, if their low bytes have even indexes.
func selectEvenBytes(text []byte) []byte {
	selected := make([]byte, (len(text)+1)/2)
	for index := range selected {
		selected[index] = text[2*index]
	}
	return selected
}

// findKeyStart returns the first index from offset at which a private key may start, or len(window).
func findKeyStart(window []byte, offset int) int {
	const dashes, keyword = "-----", "BEGIN"
	for from := offset + len(dashes); from < len(window); from += len(keyword) {
		index := bytes.Index(window[from:], []byte(keyword)) // Tables of numbers have too many dashes for a fast search.
		if index < 0 {
			break
		}
		from += index
		if bytes.HasSuffix(window[:from], []byte(dashes)) && bytes.Contains(window[from:min(len(window), from+maxKeyHeaderBytes)], []byte("PRIVATE")) {
			return from - len(dashes)
		}
	}
	return len(window)
}

func (s *keyScanner) addKeys(text []byte) {
	for _, block := range extractPrivateKeys(string(text)) {
		if len(s.blocks) == 0 || (ed25519KeyPattern.Match(bytes.ReplaceAll(block, []byte("\n"), nil)) && !s.isFound[string(block)]) {
			s.blocks, s.isFound[string(block)] = append(s.blocks, block), true
		}
	}
}

// expansionReader ends once the file has yielded maxExpandedBytes.
type expansionReader struct {
	scanner  *keyScanner
	expanded io.Reader
}

func (r expansionReader) Read(buffer []byte) (int, error) {
	if r.scanner.expandedBytes >= maxExpandedBytes {
		return 0, io.EOF
	}
	count, err := r.expanded.Read(buffer)
	r.scanner.expandedBytes += count
	return count, err
}

// gzipStreams expands consecutive streams. [gzip.Reader] would consume some of the bytes after the last one.
type gzipStreams struct {
	compressed     *bufio.Reader
	current        gzip.Reader
	isInsideStream bool
}

// openNext returns [io.EOF] if no stream follows.
func (g *gzipStreams) openNext() error {
	magic, err := g.compressed.Peek(len(gzipMagic))
	if g.isInsideStream = string(magic) == gzipMagic; !g.isInsideStream {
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
