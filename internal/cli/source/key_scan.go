package source

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
)

const (
	// maxExpandedBytes bounds the bytes that are decompressed from one file, at each depth.
	// It applies separately to the members of an outermost zip file and to the rest of the file.
	maxExpandedBytes = 256 << 20
	// maxCompressionDepth bounds the compressed streams around a key.
	maxCompressionDepth = 8
	// maxKeyHeaderBytes bounds the first delimiter of a key, with its escapes.
	maxKeyHeaderBytes = 100
	scanBufferBytes   = 4 * maxScannedKeyBytes

	// utf16Keyword occurs in a key of either byte order.
	utf16Keyword = "B\x00E\x00G\x00I\x00N"
)

var scanBuffers = sync.Pool{New: func() any { return new([scanBufferBytes]byte) }}

// keyScanner searches one file for private keys.
type keyScanner struct {
	file *io.SectionReader
	// blocks holds the first key, and each other distinct one that may be a member's.
	blocks  [][]byte
	isFound map[string]bool
	// expandedBytes is indexed by the depth of the compressed bytes, so that an inner stream cannot end the search of an outer one.
	expandedBytes [maxCompressionDepth]int
	// isArchive has the same index, and is set where maxArchiveRatio applies.
	isArchive [maxCompressionDepth]bool
	coverage  KeyCoverage
}

func newKeyScanner(file io.ReaderAt, size int64) *keyScanner {
	return &keyScanner{file: io.NewSectionReader(file, 0, size), isFound: map[string]bool{}}
}

// scanContents searches the file, whose bytes contents yields. Malformed compressed data is no error.
func (s *keyScanner) scanContents(contents io.Reader) error {
	members, dataOffset, err := s.listZipMembers()
	if err != nil {
		return err
	}
	if err := s.scanText(contents, 0, func(raw io.Reader) error { return s.scanCompressed(io.LimitReader(raw, dataOffset), 0) }); err != nil {
		return err
	}
	clear(s.expandedBytes[:]) // An embedded zip file must not exhaust the limits for the data after it.
	if err := s.scanAfterZip(members); err != nil {
		return err
	}
	clear(s.expandedBytes[:]) // The data around a zip file must not exhaust the limits for its members.
	if err := s.scanZip(members); err != nil {
		return err
	}
	clear(s.expandedBytes[:]) // Chance headers in compressed bytes must not exhaust the limits for their contents.
	return s.scanCompressedFile()
}

// scanStream searches stream, which is inside depth compressed streams.
func (s *keyScanner) scanStream(stream io.Reader, depth int) error {
	return s.scanText(stream, depth, func(raw io.Reader) error { return s.scanCompressed(raw, depth) })
}

// scanText searches every byte of stream, also those that decode reads: a decoder consumes the text after a truncated stream.
func (s *keyScanner) scanText(stream io.Reader, depth int, decode func(raw io.Reader) error) error {
	buffer, _ := scanBuffers.Get().(*[scanBufferBytes]byte)
	defer scanBuffers.Put(buffer)
	text := &textScanner{scanner: s, window: buffer[:0], depth: depth}
	raw := io.TeeReader(stream, text)
	if err := decode(raw); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, raw)
	text.scanPrefix(len(text.window))
	return selectFileError(err)
}

// selectFileError returns err if it is a failure to read the file, and nil for any error of a decoder.
func selectFileError(err error) error {
	if _, isFileError := errors.AsType[*fs.PathError](err); isFileError {
		return err
	}
	return nil
}

// listZipMembers returns the members in the file's zip directory, and the offset of the first one's data if its header starts the file,
// or else the file's size. A zip file is identified by its end, so it may follow other data, or be in a stored block of a gzip stream.
func (s *keyScanner) listZipMembers() (members []*zip.File, dataOffset int64, _ error) {
	archive, err := zip.NewReader(s.file, s.file.Size())
	if archive == nil || len(archive.File) == 0 {
		return nil, s.file.Size(), selectFileError(err)
	}
	header := make([]byte, zipHeaderBytes)
	if dataOffset, err = archive.File[0].DataOffset(); err == nil {
		_, err = s.file.ReadAt(header, 0)
	}
	if err != nil || !bytes.HasPrefix(header, []byte(zipMagic)) || dataOffset != zipHeaderBytes+measureZipHeaderFields(header) {
		dataOffset = s.file.Size()
	}
	return archive.File, dataOffset, selectFileError(err)
}

// scanAfterZip searches the compressed data after the last of members, which are in directory order.
// [zip.NewReader] accepts about 64 KiB after a directory, such as further members of a tar file.
func (s *keyScanner) scanAfterZip(members []*zip.File) error {
	if len(members) == 0 {
		return nil
	}
	lastMember := members[len(members)-1]
	offset, err := lastMember.DataOffset() // The offset is 0 for a malformed header.
	if err := selectFileError(err); err != nil {
		return err
	}
	if size := int64(lastMember.CompressedSize64); err == nil && size > 0 && size < s.file.Size()-offset {
		offset += size
	}
	return s.scanCompressed(io.NewSectionReader(s.file, offset, max(s.file.Size()-offset, 0)), 0)
}

// scanZip searches the smallest members first, so that large data hides no key file.
func (s *keyScanner) scanZip(members []*zip.File) error {
	slices.SortFunc(members, func(left, right *zip.File) int { return cmp.Compare(left.UncompressedSize64, right.UncompressedSize64) })
	for _, member := range members {
		if s.isArchive[0] = member.UncompressedSize64 <= maxSmallMemberBytes; !s.canExpand(0) {
			break
		}
		const encryptedFlag = 1
		if member.Flags&encryptedFlag != 0 || (member.Method != zip.Store && member.Method != zip.Deflate) {
			s.limitCoverage(CoveragePartial)
		}
		expanded, err := member.Open()
		if err == nil {
			err = errors.Join(s.scanExpanded(expanded, 0), expanded.Close())
		}
		if err := selectFileError(err); err != nil {
			return err
		}
	}
	return nil
}

// textScanner searches the bytes that are written to it, without decompression.
type textScanner struct {
	scanner *keyScanner
	// window has a capacity of scanBufferBytes.
	window []byte
	// depth is the number of compressed streams around the bytes.
	depth             int
	hasStarted, isTar bool
}

func (t *textScanner) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count := min(len(rest), scanBufferBytes-len(t.window))
		t.window, rest = append(t.window, rest[:count]...), rest[count:]
		if len(t.window) == scanBufferBytes {
			t.scanPrefix(scanBufferBytes - maxScannedKeyBytes) // A key that starts later may continue in the next window.
		}
	}
	return len(data), nil
}

// scanPrefix adds the keys that start before limit, and removes those bytes from the window.
func (t *textScanner) scanPrefix(limit int) {
	t.inspectFormats(limit)
	t.scanner.scanWindow(t.window, limit)
	if bytes.Contains(t.window, []byte(utf16Keyword)) {
		t.scanner.scanWindow(selectEvenBytes(t.window), limit/2)
		t.scanner.scanWindow(selectEvenBytes(t.window[1:]), limit/2)
	}
	t.window = append(t.window[:0], t.window[limit:]...)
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
