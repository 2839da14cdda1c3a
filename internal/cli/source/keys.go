package source

import "io"

// maxScannedKeyBytes bounds the text of one private key, with its escapes.
const maxScannedKeyBytes = 64 << 10

// PrivateKey is a private key in a file of a [Tree].
type PrivateKey struct {
	Name string
	PEM  []byte
}

// SizedReaderAt is the contents of a file.
type SizedReaderAt interface {
	io.ReaderAt
	Size() int64
}

// ReadPrivateKeys returns the PEM blocks that [Tree.Scan] would find in file. It also searches gzip and zip data,
// and bzip2 and Zstandard files, up to maxCompressionDepth and maxExpandedBytes.
func ReadPrivateKeys(file SizedReaderAt) ([][]byte, error) {
	scanner := newKeyScanner(file, file.Size())
	err := scanner.scanContents(scanner.file)
	return scanner.blocks, err
}
