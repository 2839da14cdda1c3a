package objectstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestIsInPageCacheTellsWrittenBytesFromUnreadOnes(t *testing.T) {
	const holeOffset = 64<<20 + 1
	file, err := os.Create(filepath.Join(t.TempDir(), "sparse"))
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	for _, offset := range []int64{1, 2 * holeOffset} {
		if _, err := file.WriteAt([]byte{1}, offset); err != nil {
			t.Fatal(err)
		}
	}
	reader := &Reader{file: &sharedFile{File: file}}
	for offset, expected := range map[int64]bool{1: true, holeOffset: false, 2 * holeOffset: true} {
		if actual := reader.IsInPageCache(offset); actual != expected {
			t.Errorf("IsInPageCache(%d) = %t, expected %t", offset, actual, expected)
		}
	}
}
