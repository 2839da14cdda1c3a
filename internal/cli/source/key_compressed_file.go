package source

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	bzip2Magic, zstandardMagic = "BZh", "\x28\xb5\x2f\xfd"
	// maxBzip2Bytes bounds the expanded bytes of a decoder that is over 10 times slower than that of gzip.
	maxBzip2Bytes = 16 << 20
	// skippableFrameMagic is the first of 16 that start a Zstandard frame without contents, as in every file of pzstd.
	skippableFrameMagic = 0x184d2a50
	// maxZstandardWindowBytes bounds the memory of each concurrent search.
	maxZstandardWindowBytes = 32 << 20
)

// scanCompressedFile searches the contents of a file that starts with a bzip2 stream or a Zstandard frame.
func (s *keyScanner) scanCompressedFile() error {
	magic := make([]byte, len(zstandardMagic))
	if _, err := s.file.ReadAt(magic, 0); err != nil {
		return selectFileError(err)
	}
	compressed := io.NewSectionReader(s.file, 0, s.file.Size())
	switch {
	case bytes.HasPrefix(magic, []byte(bzip2Magic)) && magic[3] >= '1' && magic[3] <= '9':
		expanded := &io.LimitedReader{R: bzip2.NewReader(compressed), N: maxBzip2Bytes}
		err := s.scanExpanded(expanded, 0)
		if _, decodeErr := expanded.Read(make([]byte, 1)); expanded.N == 0 || !errors.Is(decodeErr, io.EOF) {
			s.limitCoverage(CoveragePartial)
		}
		return err
	case string(magic) == zstandardMagic, binary.LittleEndian.Uint32(magic)&^0xf == skippableFrameMagic:
		decoder, err := zstd.NewReader(bufio.NewReader(compressed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstandardWindowBytes))
		if err != nil {
			return err
		}
		defer decoder.Close()
		err = s.scanExpanded(decoder, 0)
		if _, decodeErr := decoder.Read(make([]byte, 1)); !errors.Is(decodeErr, io.EOF) { // As for a larger window, or a dictionary.
			s.limitCoverage(CoveragePartial)
		}
		return err
	}
	return nil
}
