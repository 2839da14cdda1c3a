package objectstore

import (
	"os"
	"path/filepath"
	"testing"
)

func TestIsInPageCacheTellsWrittenBytesFromUnreadOnes(t *testing.T) {
	const holeOffset = 64<<20 + 1
	file, err := os.Create(filepath.Join(t.TempDir(), "sparse"))
	if err != nil {
		t.Fatal(err)
	}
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
