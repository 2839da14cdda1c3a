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
	"strings"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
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
	zipMagic  = "PK\x03\x04"
)

var scanBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, scanBufferBytes) }}

// keyScanner searches one file for private keys.
type keyScanner struct {
	file *io.SectionReader
	// blocks holds the first key, and each other distinct one that may be a member's.
	blocks        [][]byte
	isFound       map[string]bool
	expandedBytes int
}

// scanStream searches stream, which is the file itself if depth is 0. Malformed compressed data is no error.
func (s *keyScanner) scanStream(stream io.Reader, depth int) error {
	reader, _ := scanBuffers.Get().(*bufio.Reader)
	defer scanBuffers.Put(reader)
	reader.Reset(stream)
	prefix, err := reader.Peek(len(zipMagic))
	switch magic := string(prefix); {
	case magic == zipMagic && depth == 0:
		err = s.scanZip()
	case strings.HasPrefix(magic, gzipMagic) && depth < maxCompressionDepth:
		var expanded *gzip.Reader
		if expanded, err = gzip.NewReader(reader); err == nil {
			err = s.scanStream(expansionReader{s, expanded}, depth+1)
		}
	case strings.HasPrefix(magic, "\xff\xfe"), strings.HasPrefix(magic, "\xfe\xff"):
		err = s.scanText(bufio.NewReaderSize(textfile.NewReader(reader), scanBufferBytes))
	}
	if err := selectFileError(err); err != nil {
		return err
	}
	return selectFileError(s.scanText(reader))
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
		for start := findKeyStart(window, 0); start < limit; {
			next := findKeyStart(window, start+1)
			s.addKeys(window[start:min(next, start+maxScannedKeyBytes)])
			start = next
		}
		if err != nil {
			return err
		}
		_, _ = reader.Discard(limit) // These bytes are buffered.
	}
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
