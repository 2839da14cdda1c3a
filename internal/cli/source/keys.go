package source

import (
	"context"
	"io"
	"os"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

// maxScannedKeyBytes bounds the text of one private key, with its escapes.
const maxScannedKeyBytes = 64 << 10

// PrivateKey is a private key in a file of a [Tree].
type PrivateKey struct {
	Name string
	PEM  []byte
}

// FindPrivateKeys reads every file, and returns its first private key and its Ed25519 keys, in the order of the files.
// It also searches gzip and zip data, up to maxCompressionDepth and maxExpandedBytes.
func (t *Tree) FindPrivateKeys(ctx context.Context) ([]PrivateKey, error) {
	keys := make([][]PrivateKey, len(t.Files))
	err := t.visitFiles(ctx, func(ctx context.Context, index int) (err error) {
		keys[index], err = t.scanFile(ctx, t.Files[index])
		return err
	})
	return slices.Concat(keys...), err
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

// ReadPrivateKeys returns the PEM block of each private key in the first 64 KiB of reader.
func ReadPrivateKeys(reader io.Reader) ([][]byte, error) {
	text, err := io.ReadAll(textfile.NewReader(io.LimitReader(reader, maxScannedKeyBytes)))
	if err != nil {
		return nil, err
	}
	return extractPrivateKeys(string(text)), nil
}
