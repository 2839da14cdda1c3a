package source

import (
	"cmp"
	"context"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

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
// It also searches the first 256 MiB that a gzip or zip file expands to.
func (t *Tree) FindPrivateKeys(ctx context.Context) ([]PrivateKey, error) {
	keys := make([][]PrivateKey, len(t.Files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, file := range t.Files {
		group.Go(func() error {
			err := context.Cause(ctx)
			if err == nil {
				keys[index], err = t.scanFile(ctx, file)
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(keys...), err
}

func (t *Tree) scanFile(ctx context.Context, file File) ([]PrivateKey, error) {
	reader, err := t.Open(file.Name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	defer context.AfterFunc(ctx, func() { _ = reader.Close() })() // Closing ends the read of a large file.
	scanner := keyScanner{file: io.NewSectionReader(reader, 0, file.Size), isFound: map[string]bool{}}
	if err := file.checkContents(reader, func(contents io.Reader) error { return scanner.scanStream(contents, 0) }); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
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
