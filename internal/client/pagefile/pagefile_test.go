package pagefile

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func FuzzFileReturnsOnlyPagesWithTheirHash(f *testing.F) {
	f.Add([]byte{1})
	f.Add(append(binary.LittleEndian.AppendUint32(make([]byte, hashSize), 2), make([]byte, 8+2)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		directory, key := t.TempDir(), signing.Hash{}
		require.NoError(t, os.WriteFile(filepath.Join(directory, key.String()), data, 0o600))
		file := Open(directory, key)
		if file == nil {
			t.Fatal("Open has not replaced the damaged file")
		}
		defer file.Close()
		for hash := range file.locations {
			if page := file.Get(hash); page != nil && page.Hash() != hash {
				t.Errorf("Get(%s) has hash=%s", hash, page.Hash())
			}
		}
	})
}

func TestDirectoryKeepsABoundedNumberOfFiles(t *testing.T) {
	directory := t.TempDir()
	for index := range maxFileCount + 5 {
		Open(directory, signing.Hash{byte(index), byte(index >> 8)}).Close()
	}
	if entries, err := os.ReadDir(directory); len(entries) != maxFileCount {
		t.Errorf("fileCount=%d, %v, expected %d", len(entries), err, maxFileCount)
	}
}
