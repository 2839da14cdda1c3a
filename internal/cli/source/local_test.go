package source

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func getFirstFile(tree *Tree) File {
	for file, err := range tree.ListFiles() {
		if err == nil {
			return file
		}
	}
	return File{}
}

func readFingerprint(t *testing.T, path string) hashcache.Fingerprint {
	opened, err := os.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	return hashcache.ReadFingerprint(opened)
}

// waitUntilStable skips the test where that takes minutes.
func waitUntilStable(t *testing.T, path string) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports whether a file is open for writing")
	}
	for deadline := time.Now().Add(10 * time.Second); !readFingerprint(t, path).IsStable; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the fingerprint of %s is not stable", path)
		}
	}
}

// scanPath returns the scanned tree, and the number of its keys.
func scanPath(t *testing.T, path string, options Options) (*Tree, int) {
	tree, err := OpenPath(path, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, tree.Close()) })
	keys, err := tree.Scan(t.Context())
	require.NoError(t, err)
	return tree, len(keys)
}

func TestScanHashesFilesAroundTheBlockSize(t *testing.T) {
	for _, size := range []int{0, 1, blockBytes - 1, blockBytes, blockBytes + 1, 3 * ringBlockCount * blockBytes, 17<<20 + 5} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		var byteCount atomic.Int64
		tree, _ := scanPath(t, writeTree(t, map[string]string{"data": string(data)}), Options{OnScanned: func(_, count int64) { byteCount.Add(count) }})
		file := getFirstFile(tree)
		if actual := (content.Object{ID: file.BLAKE3, SHA256: file.SHA256, Size: byteCount.Load()}); actual != content.DescribeBytes(data) {
			t.Errorf("size=%d: hashes and bytes read = %+v, expected %+v", size, actual, content.DescribeBytes(data))
		}
	}
}

func TestRewriteWithTheSameSizeAndTimeIsDetected(t *testing.T) {
	for _, test := range []struct{ suffix, contents string }{{"", "DATA"}, {".new", "DATA"}, {"", "data"}, {".new", "data"}} {
		path := filepath.Join(writeTree(t, map[string]string{"data": "data"}), "data")
		tree, _ := scanPath(t, path, Options{})
		file, written := getFirstFile(tree), path+test.suffix
		for readFingerprint(t, path).Digest == file.Fingerprint.Digest {
			require.NoError(t, os.WriteFile(written, []byte(test.contents), 0o600), os.Chtimes(written, time.Time{}, file.GetModifiedTime()), os.Rename(written, path))
		}
		opened, err := tree.OpenUnchanged(t.Context(), file)
		if err == nil {
			err = opened.Close()
		}
		for _, err := range []error{err, tree.CheckUnchanged(t.Context())} {
			if isChanged := test.contents != "data"; (err != nil) != isChanged || (isChanged && !strings.Contains(err.Error(), `"data" changed`)) {
				t.Errorf("%+v: error=%v, expected one that names the file only if its bytes differ", test, err)
			}
		}
	}
}

func TestFinalCheckDetectsARewriteThatChangesNoTime(t *testing.T) {
	path := filepath.Join(writeTree(t, map[string]string{"data": "data"}), "data")
	tree, _ := scanPath(t, path, Options{})
	file := getFirstFile(tree)
	require.NoError(t, os.WriteFile(path, []byte("DATA"), 0o600), os.Chtimes(path, time.Time{}, file.GetModifiedTime()))
	file.Fingerprint = hashcache.Fingerprint{Digest: readFingerprint(t, path).Digest} // As on a file system with coarse times.
	require.NoError(t, tree.files.set(file.Name, file))
	if err := tree.CheckUnchanged(t.Context()); err == nil || !strings.Contains(err.Error(), `"data" changed`) {
		t.Errorf("CheckUnchanged = %v, expected an error that names the file", err)
	}
}

func TestUnchangedFileIsNotReadUnlessRehashed(t *testing.T) {
	directory, cacheDirectory := writeTree(t, map[string]string{"data": "data"}), t.TempDir()
	path := filepath.Join(directory, "data")
	waitUntilStable(t, path)
	if !readFingerprint(t, path).IsConclusive {
		t.Skip("TMPDIR is in memory")
	}
	// No read can have produced these hashes.
	cached := hashcache.Facts{BLAKE3: content.ID{1}, SHA256: content.ID{2}}
	for _, test := range []struct {
		keyScanVersion     uint8
		rehashes, isCached bool
	}{{0, false, false}, {keyScanVersion, false, true}, {keyScanVersion, true, false}} {
		cached.KeyScanVersion = test.keyScanVersion
		cache := hashcache.Open(cacheDirectory, directory)
		opened, err := os.Open(path)
		require.NoError(t, err)
		_, err = cache.Compute("data", opened, func() (hashcache.Facts, error) { return cached, nil })
		require.NoError(t, err, opened.Close())
		cache.Close()
		for _, rehashes := range []bool{test.rehashes, false} { // The first scan corrects the entry.
			tree, _ := scanPath(t, directory, Options{CacheDirectory: cacheDirectory, Rehashes: rehashes})
			require.NoError(t, tree.CheckUnchanged(t.Context()))
			if actual := getFirstFile(tree).BLAKE3 == cached.BLAKE3; actual != test.isCached {
				t.Errorf("%+v: isCached=%t", test, actual)
			}
		}
	}
}

func TestCacheHidesNoKeyAndNoWrongChecksum(t *testing.T) {
	directory := writeTree(t, map[string]string{"data": "data", "key": testKey, "SUMS": strings.Repeat("0", 64) + "  data\n"})
	options := Options{CacheDirectory: t.TempDir()}
	for _, name := range []string{"data", "key"} {
		waitUntilStable(t, filepath.Join(directory, name))
	}
	for range 2 {
		if _, keyCount := scanPath(t, directory, options); keyCount != 1 {
			t.Errorf("keyCount=%d, expected 1", keyCount)
		}
	}
	tree, err := OpenChecksumList(t.Context(), directory, filepath.Join(directory, "SUMS"), options)
	checkResult(t, tree, err, `"data" has sha256=`)
}
