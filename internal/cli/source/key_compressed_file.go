package source

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	bzip2Magic, zstandardMagic = "BZh", "\x28\xb5\x2f\xfd"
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
	case bytes.HasPrefix(magic, []byte(bzip2Magic)):
		return s.scanExpanded(bzip2.NewReader(compressed), 0)
	case string(magic) == zstandardMagic:
		decoder, err := zstd.NewReader(bufio.NewReader(compressed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstandardWindowBytes))
		if err != nil {
			return err
		}
		defer decoder.Close()
		return s.scanExpanded(decoder, 0)
	}
	return nil
}
