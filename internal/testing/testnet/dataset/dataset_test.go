package dataset

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestARangeEqualsThatPartOfTheWrittenFile(t *testing.T) {
	directory, files := t.TempDir(), Plan(1, "data", 2, FixedSize(100_000))
	require.NoError(t, Write(directory, files))
	data, err := os.ReadFile(filepath.Join(directory, files[0].Path))
	if err != nil || files[0].ID != blake3.Sum256(data) || files[0].ID == files[1].ID {
		t.Fatalf("ReadFile = %v with IDs %s and %s, expected distinct hashes of the contents", err, files[0].ID, files[1].ID)
	}
	for _, offset := range []int64{0, 1, 15, 16, 63, 1025, 70_001} {
		expected := fmt.Sprintf("%x", sha256.Sum256(data[offset:offset+4096]))
		if actual := files[0].ComputeSHA256(offset, 4096); actual != expected {
			t.Errorf("ComputeSHA256(offset=%d) = %s, expected %s", offset, actual, expected)
		}
	}
}

func TestMixedSizesHaveTheStatedMedianAndLimit(t *testing.T) {
	files := Plan(1, "data", 200_000, MixedSizes)
	slices.SortFunc(files, func(a, b File) int { return cmp.Compare(a.Size, b.Size) })
	if median, largest := files[len(files)/2].Size, files[len(files)-1].Size; median < 16_000 || median > 16_800 || largest != 8<<20 {
		t.Errorf("median=%d and largest=%d, expected about 16384 and 8 MiB", median, largest)
	}
}

func TestCompareTreesFindsEveryDifference(t *testing.T) {
	writeTree := func(seed uint64, fileCount int) string {
		directory := t.TempDir()
		require.NoError(t, Write(directory, Plan(seed, "data", fileCount, FixedSize(10))))
		return directory
	}
	expected := writeTree(1, 2)
	if err := CompareTrees(expected, writeTree(1, 2)); err != nil {
		t.Error(err)
	}
	for name, actual := range map[string]string{"other bytes": writeTree(2, 2), "a missing file": writeTree(1, 1), "an extra file": writeTree(1, 3)} {
		if CompareTrees(expected, actual) == nil {
			t.Errorf("CompareTrees accepted %s", name)
		}
	}
}
