package dataset

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestSpecificationGivesItsFileCountAndBytes(t *testing.T) {
	for specification, expected := range map[Specification]struct{ fileCount, byteCount int64 }{
		"large": {1, 1 << 30}, "large:0.25": {1, 1 << 28}, "mixed": {2900, 650e6}, "chunks": {37_000, 366e6}, "million:0.01": {10_000, 250e6},
	} {
		files, paths := specification.Plan(1, "data"), map[string]bool{}
		for _, file := range files {
			paths[file.Path] = true
		}
		roundingBytes := SumSizes(files) - expected.byteCount
		if int64(len(paths)) != expected.fileCount || roundingBytes < 0 || roundingBytes > expected.fileCount {
			t.Errorf("%s has pathCount=%d byteCount=%d, expected %+v", specification, len(paths), SumSizes(files), expected)
		}
	}
	for _, specification := range []Specification{"", "huge", "mixed:", "mixed:0", "mixed:NaN", "mixed:101"} {
		if specification.Validate() == nil {
			t.Errorf("%q is valid, expected an error", specification)
		}
	}
}

func TestCompareFindsEveryDifference(t *testing.T) {
	directory, files := t.TempDir(), Plan(1, "data", 1, FixedSize(2*comparisonBufferBytes))
	if Compare(directory, files) == nil {
		t.Error("a missing file passed")
	}
	require.NoError(t, Write(directory, files))
	path := filepath.Join(directory, files[0].Path)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	last := len(data) - 1
	for name, contents := range map[string][]byte{
		"equal": data, "shorter": data[:last], "longer": slices.Concat(data, []byte{0}), "changed": slices.Concat(data[:last], []byte{^data[last]}),
	} {
		require.NoError(t, os.WriteFile(path, contents, 0o644))
		if err := Compare(directory, files); (err == nil) != (name == "equal") {
			t.Errorf("contents=%s: err=%v", name, err)
		}
	}
}
