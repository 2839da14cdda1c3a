package source

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"slices"
)

// KeyCoverage is how much of a file the search for private keys has seen.
type KeyCoverage uint8

// The coverages, from the best to the worst.
const (
	CoverageComplete KeyCoverage = iota
	// CoveragePartial is that of ordinary data beyond a size limit, or in a format that the search does not open.
	CoveragePartial
	// CoverageTooDeep is that of a file with maxCompressionDepth levels of compression, which no ordinary one has.
	CoverageTooDeep
)

const (
	tarMagic, tarMagicOffset, tarBlockBytes = "ustar", 257, 512
	// maxArchiveRatio times a file's size extends maxExpandedBytes for a tar stream or the small members of a zip file.
	// A backup has its keys anywhere, whereas the rest of one large stream is more of the same data.
	maxArchiveRatio     = 100
	maxSmallMemberBytes = 1 << 20
)

// unopenedMagics start the data of xz, 7-Zip, RAR, LZ4, lzip and compress.
var unopenedMagics = []string{"\xfd7zXZ\x00", "7z\xbc\xaf\x27\x1c", "Rar!\x1a\x07", "\x04\x22\x4d\x18", "LZIP\x01", "\x1f\x9d\x90"}

// UnsearchedFile is a file of a [Tree] that may have a private key which the search has not found.
type UnsearchedFile struct {
	Name     string
	Coverage KeyCoverage
}

// ListUnsearched returns, after [Tree.Scan], the number of files without complete coverage, and up to maxCount of them, the worst first.
func (t *Tree) ListUnsearched(maxCount int) (listed []UnsearchedFile, fileCount int, _ error) {
	if !t.hasUnsearched.Load() {
		return nil, 0, nil
	}
	for file, err := range t.ListFiles() {
		if err != nil {
			return nil, 0, err
		}
		if file.KeyCoverage != CoverageComplete {
			fileCount, listed = fileCount+1, append(listed, UnsearchedFile{file.Name, file.KeyCoverage})
			slices.SortStableFunc(listed, func(left, right UnsearchedFile) int { return int(right.Coverage) - int(left.Coverage) })
			listed = listed[:min(len(listed), maxCount)]
		}
	}
	return listed, fileCount, nil
}

func (s *keyScanner) limitCoverage(coverage KeyCoverage) { s.coverage = max(s.coverage, coverage) }

// inspectFormats examines the start of the stream and, in a tar stream, that of each block before limit, where a member may start.
func (t *textScanner) inspectFormats(limit int) {
	if !t.hasStarted {
		t.hasStarted, t.isTar = true, bytes.HasPrefix(t.window[min(tarMagicOffset, len(t.window)):], []byte(tarMagic))
		if t.isTar && t.depth > 0 {
			t.scanner.isArchive[t.depth-1] = true
		}
		if isUnopened(t.window, t.depth > 0) {
			t.scanner.limitCoverage(CoveragePartial)
		}
	}
	for offset := 0; t.isTar && offset < limit; offset += tarBlockBytes {
		if isUnopened(t.window[offset:], true) {
			t.scanner.limitCoverage(CoveragePartial)
		}
	}
}

// isUnopened reports whether data starts with compression that the search does not open. It opens bzip2 and Zstandard unless isNested.
func isUnopened(data []byte, isNested bool) bool {
	hasMagic := func(magic string) bool { return bytes.HasPrefix(data, []byte(magic)) }
	return slices.ContainsFunc(unopenedMagics, hasMagic) || (isNested && (hasMagic(bzip2Magic) || hasMagic(zstandardMagic)))
}

// isUnopenedZipMember reports whether data starts with the local header of a zip member that the search does not open.
func isUnopenedZipMember(data []byte) bool {
	const versionOffset, flagsOffset, methodOffset, encryptedFlag, minVersion, maxVersion, maxMethod = 4, 6, 8, 1, 10, 63, 99
	if len(data) < zipHeaderBytes || !bytes.HasPrefix(data, []byte(zipMagic)) {
		return false
	}
	version, method := data[versionOffset], binary.LittleEndian.Uint16(data[methodOffset:])
	if version < minVersion || version > maxVersion || method > maxMethod { // The magic number is part of other data.
		return false
	}
	if data[flagsOffset]&encryptedFlag != 0 || (method != zip.Store && method != zip.Deflate) {
		return true
	}
	return method == zip.Store && isUnopened(data[min(zipHeaderBytes+int(measureZipHeaderFields(data)), len(data)):], true)
}
