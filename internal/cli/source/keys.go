package source

import (
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
)

// maxScannedKeyBytes bounds the text of one private key, with its escapes.
const maxScannedKeyBytes = 64 << 10

// PrivateKey is a private key in a file of a [Tree].
type PrivateKey struct {
	Name string
	PEM  []byte
}

// FindPrivateKeys reads every file, and returns its first private key and its Ed25519 keys, in the order of the files.
// It also searches gzip and zip data, and bzip2 and Zstandard files, up to maxCompressionDepth and maxExpandedBytes.
func (t *Tree) FindPrivateKeys(ctx context.Context) ([]PrivateKey, error) {
	var mutex sync.Mutex
	var keys []PrivateKey
	err := t.visitFiles(ctx, func(ctx context.Context, file File) error {
		found, err := t.scanFile(ctx, file)
		mutex.Lock()
		defer mutex.Unlock()
		keys = append(keys, found...)
		return err
	})
	slices.SortStableFunc(keys, func(left, right PrivateKey) int { return strings.Compare(left.Name, right.Name) })
	return keys, err
}

func (t *Tree) scanFile(ctx context.Context, file File) ([]PrivateKey, error) {
	scanner := keyScanner{isFound: map[string]bool{}}
	if err := t.readFile(ctx, file, func(opened *os.File, contents io.Reader) error {
		scanner.file = io.NewSectionReader(opened, 0, file.Size)
		return scanner.scanContents(contents)
	}); err != nil {
		return nil, err
	}
	var keys []PrivateKey
	for _, block := range scanner.blocks {
		keys = append(keys, PrivateKey{Name: file.Name, PEM: block})
	}
	return keys, nil
}

// SizedReaderAt is the contents of a file.
type SizedReaderAt interface {
	io.ReaderAt
	Size() int64
}

// ReadPrivateKeys returns the PEM blocks that [Tree.FindPrivateKeys] would find in file.
func ReadPrivateKeys(file SizedReaderAt) ([][]byte, error) {
	scanner := keyScanner{file: io.NewSectionReader(file, 0, file.Size()), isFound: map[string]bool{}}
	err := scanner.scanContents(scanner.file)
	return scanner.blocks, err
}
