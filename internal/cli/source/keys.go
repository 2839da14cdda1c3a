package source

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

const (
	// maxScannedKeyBytes is the length of each file's prefix that is searched for private keys.
	maxScannedKeyBytes = 64 << 10
	// minKeyBytes is below the length of any private key in PEM form.
	minKeyBytes = 100
)

// PrivateKey is a private key in a file of a [Tree].
type PrivateKey struct {
	Name string
	PEM  []byte
}

// FindPrivateKeys returns the private keys in the first 64 KiB of each file, in the order of the files.
func (t *Tree) FindPrivateKeys(ctx context.Context) ([]PrivateKey, error) {
	keys := make([][]PrivateKey, len(t.Files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, file := range t.Files {
		if file.Size < minKeyBytes {
			continue
		}
		group.Go(func() error {
			err := context.Cause(ctx)
			if err == nil {
				keys[index], err = t.scanFile(file)
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(keys...), err
}

func (t *Tree) scanFile(file File) ([]PrivateKey, error) {
	reader, err := t.Open(file.Name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	blocks, err := ReadPrivateKeys(reader)
	if err != nil {
		return nil, fmt.Errorf("read %q: %w", file.Name, err)
	}
	var keys []PrivateKey
	for _, block := range blocks {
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
