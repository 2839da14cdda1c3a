package hashcache

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var (
	testFacts = Facts{BLAKE3: [32]byte{1}, SHA256: [32]byte{2}, KeyScanVersion: 3}
	oldTime   = time.Unix(1_500_000_000, 0)
)

// openFixture returns a cache whose clock is an hour ahead, and the path of its tree's one file, "file".
func openFixture(t *testing.T) (*Cache, string) {
	treePath := t.TempDir()
	if traits, err := readDeviceTraits(treePath); err != nil || !traits.provesContent(treePath) {
		t.Skip("no entry is proof on the file system of TMPDIR")
	}
	cache := Open(t.TempDir(), treePath)
	t.Cleanup(cache.Close)
	cache.getTime = func() time.Time { return time.Now().Add(time.Hour) }
	path := filepath.Join(treePath, "file")
	require.NoError(t, os.WriteFile(path, []byte("first"), 0o600))
	require.NoError(t, os.Chtimes(path, oldTime, oldTime))
	time.Sleep(fineResolution)
	return cache, path
}

func statFile(t *testing.T, path string) os.FileInfo {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info
}

func computeFacts(t *testing.T, cache *Cache, path string, facts Facts, duringRead func()) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	_, err = cache.Compute("file", file, func() (Facts, error) {
		duringRead()
		return facts, nil
	})
	require.NoError(t, err)
}

func rewriteWithSameSizeAndTime(t *testing.T, path string) {
	require.NoError(t, os.WriteFile(path, []byte("other"), 0o600))
	require.NoError(t, os.Chtimes(path, oldTime, oldTime))
}

func TestEntryEndsWithARewriteThatRestoresSizeAndTime(t *testing.T) {
	cache, path := openFixture(t)
	computeFacts(t, cache, path, testFacts, func() {})
	computeFacts(t, cache, path, Facts{BLAKE3: testFacts.BLAKE3}, func() {})
	if actual, _ := cache.Lookup("file", statFile(t, path)); actual != testFacts {
		t.Fatalf("Lookup = %v, expected %v", actual, testFacts)
	}
	rewriteWithSameSizeAndTime(t, path)
	if _, isHit := cache.Lookup("file", statFile(t, path)); isHit {
		t.Error("the entry has outlasted a rewrite")
	}
}

func TestFileThatChangesDuringTheReadIsNotStored(t *testing.T) {
	cache, path := openFixture(t)
	before := statFile(t, path)
	computeFacts(t, cache, path, testFacts, func() { rewriteWithSameSizeAndTime(t, path) })
	for _, info := range []os.FileInfo{before, statFile(t, path)} {
		if _, isHit := cache.Lookup("file", info); isHit {
			t.Error("a hash of mixed contents was stored")
		}
	}
}

func TestOnlyStableStampIsStored(t *testing.T) {
	fine, coarse := time.Unix(1_800_000_000, 5), time.Unix(1_800_000_000, 0)
	for _, test := range []struct {
		name              string
		changed           time.Time
		age               time.Duration
		isLocal, expected bool
	}{
		{"same tick", fine, 10 * time.Millisecond, true, false},
		{"later tick", fine, 30 * time.Millisecond, true, true},
		{"coarse times", coarse, 2 * time.Second, true, false},
		{"coarse times, later", coarse, 3 * time.Second, true, true},
		{"clock stepped back", fine, -time.Hour, true, false},
		{"file server may be behind", fine, 5 * time.Minute, false, false},
		{"file server, later", fine, time.Hour, false, true},
		{"reproducible image", time.Unix(1, 0), 1000 * time.Hour, true, false},
	} {
		if actual := (stamp{changedUnixNano: test.changed.UnixNano()}).isStable(test.changed.Add(test.age), test.isLocal); actual != test.expected {
			t.Errorf("%s: isStable = %v, expected %v", test.name, actual, test.expected)
		}
	}
	cache, path := openFixture(t)
	cache.getTime = func() time.Time { return oldTime }
	computeFacts(t, cache, path, testFacts, func() {})
	if _, isHit := cache.Lookup("file", statFile(t, path)); isHit {
		t.Error("Compute has stored an unstable file")
	}
}

func TestWrittenFileIsStoredOnlyIfAWriteWouldShow(t *testing.T) {
	cache, path := openFixture(t)
	recordAndLookUp := func(modified time.Time) bool {
		file, err := os.Open(path)
		require.NoError(t, err)
		cache.RecordWritten("file", file, modified, testFacts)
		require.NoError(t, file.Close())
		_, isHit := cache.Lookup("file", statFile(t, path))
		return isHit
	}
	if recordAndLookUp(oldTime.Add(time.Second)) {
		t.Error("a file with another time than the caller's was stored")
	}
	if !recordAndLookUp(oldTime) {
		t.Error("a file with an old time was not stored")
	}
	cache.Forget("file", statFile(t, path))
	if _, isHit := cache.Lookup("file", statFile(t, path)); isHit {
		t.Error("the entry has outlasted Forget")
	}
	require.NoError(t, os.WriteFile(path, []byte("other"), 0o600))
	if recordAndLookUp(statFile(t, path).ModTime()) {
		t.Error("a file with two equal times was stored")
	}
}

func TestReadRemovesAnEntryThatItContradictsAndCannotReplace(t *testing.T) {
	for name, test := range map[string]struct {
		facts  Facts
		err    error
		isKept bool
	}{"same bytes": {testFacts, nil, true}, "other bytes": {Facts{BLAKE3: [32]byte{9}}, nil, false}, "read error": {testFacts, syscall.EIO, false}} {
		cache, path := openFixture(t)
		computeFacts(t, cache, path, testFacts, func() {})
		cache.getTime = func() time.Time { return oldTime }
		file, err := os.Open(path)
		require.NoError(t, err)
		_, err = cache.Compute("file", file, func() (Facts, error) { return test.facts, test.err })
		require.ErrorIs(t, err, test.err)
		require.NoError(t, file.Close())
		_, isHit := cache.Lookup("file", statFile(t, path))
		require.Equal(t, name+": isHit", isHit, test.isKept)
	}
}

func TestCacheIsNeverInsideTheTree(t *testing.T) {
	treePath := t.TempDir()
	if cache := Open(filepath.Join(treePath, ".cache"), treePath); cache != nil {
		t.Error("Open has returned a cache inside the tree")
	}
}

func createTable(t testing.TB, levelCount int) *table {
	file, err := os.Create(filepath.Join(t.TempDir(), tableName))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return &table{file: file, levelCount: levelCount}
}

func createEntry(index int) (key, Facts) {
	hash := sha256.Sum256(binary.AppendVarint(nil, int64(index)))
	return key{inode: uint64(index), tag: binary.LittleEndian.Uint64(hash[:]) | 1, version: hash}, Facts{BLAKE3: hash}
}

// countHits fails for an entry with the facts of another.
func countHits(t testing.TB, entries *table, first, end int) (hitCount int) {
	for index := first; index < end; index++ {
		k, expected := createEntry(index)
		if actual, isHit := entries.get(k); isHit && actual != expected {
			t.Fatalf("entry %d = %v, expected %v", index, actual, expected)
		} else if isHit {
			hitCount++
		}
	}
	return hitCount
}

func TestConcurrentWritersLoseNoEntry(t *testing.T) {
	const entryCount, writerCount = 20_000, 8
	entries := createTable(t, maxLevelCount)
	var writers sync.WaitGroup
	for first := range writerCount {
		writers.Go(func() {
			for index := first; index < entryCount; index += writerCount {
				entries.put(createEntry(index))
			}
		})
	}
	writers.Wait()
	if actual := countHits(t, entries, 0, entryCount); actual != entryCount {
		t.Errorf("hitCount = %d, expected %d", actual, entryCount)
	}
}

func TestFullTableKeepsItsSizeAndTakesNewEntries(t *testing.T) {
	entries := createTable(t, 1)
	for index := range 30_000 {
		entries.put(createEntry(index))
	}
	if size := statFile(t, entries.file.Name()).Size(); size > firstBucketCount*bucketSize {
		t.Errorf("size = %d exceeds one level", size)
	}
	if actual := countHits(t, entries, 29_000, 30_000); actual < 700 {
		t.Errorf("%d of the newest 1000 entries are present", actual)
	}
}

func FuzzDamageCausesOnlyMisses(f *testing.F) {
	f.Add([]byte{1}, uint16(tagSize))
	f.Add(make([]byte, 100), uint16(50))
	f.Fuzz(func(t *testing.T, damage []byte, offset uint16) {
		entries := createTable(t, maxLevelCount)
		for index := range inodesPerRun {
			entries.put(createEntry(index))
		}
		_, err := entries.file.WriteAt(damage, key{}.getBucketOffset(0)+int64(offset%bucketSize))
		require.NoError(t, err)
		countHits(t, entries, 0, inodesPerRun)
		for index := range inodesPerRun {
			entries.put(createEntry(index))
		}
		if actual := countHits(t, entries, 0, inodesPerRun); actual != inodesPerRun {
			t.Errorf("hitCount = %d after storing the entries again, expected %d", actual, inodesPerRun)
		}
	})
}

func BenchmarkTwoMillionEntries(b *testing.B) {
	const entryCount = 2_000_000
	for b.Loop() {
		entries := createTable(b, maxLevelCount)
		for index := range entryCount {
			entries.put(createEntry(index))
		}
		b.ReportMetric(float64(entryCount-countHits(b, entries, 0, entryCount)), "misses")
		info, err := entries.file.Stat()
		require.NoError(b, err)
		b.ReportMetric(float64(info.Size()>>20), "MiB")
	}
}
