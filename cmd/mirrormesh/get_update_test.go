package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// settleTime exceeds the tick of a file system's clock.
const settleTime = 30 * time.Millisecond

func TestUpdateTrustsTheHashCacheUntilTheFileChanges(t *testing.T) {
	for _, get := range [][]string{{"get", "-r", "a", "-o", "copy"}, {"get", "a/file", "-o", "copy/"}} {
		f, expected := newReaderFixture(t, 1), map[string][]byte{"file": []byte("right")}
		f.publishUnder("a", expected)
		f.run(exitSuccess, get...)
		corrupt := func() os.FileInfo {
			time.Sleep(settleTime)
			info, err := os.Stat("copy/file")
			f.checkNoError(err)
			f.checkNoError(os.WriteFile("copy/file", []byte("wrong"), 0o644))
			f.checkNoError(os.Chtimes("copy/file", time.Time{}, info.ModTime()))
			info, err = os.Stat("copy/file")
			f.checkNoError(err)
			return info
		}
		corrupt()
		f.run(exitSuccess, get...)
		f.checkTree("copy", expected)

		// Decay changes the bytes and no metadata, so the cache still has the right hash.
		for _, repair := range []func(){func() { f.run(exitSuccess, append(get, "--rehash")...) }, func() {
			f.run(exitVerification, "verify", "copy", "--as", "a")
			f.run(exitSuccess, get...)
		}} {
			info, cache := corrupt(), hashcache.Open(findCacheDirectory(), "copy")
			file, err := os.Open("copy/file")
			f.checkNoError(err)
			cache.RecordWritten("file", file, info.ModTime(), hashcache.Facts{BLAKE3: content.DescribeBytes(expected["file"]).ID})
			cache.Close()
			time.Sleep(settleTime)
			fingerprint := hashcache.ReadFingerprint(file)
			if f.checkNoError(file.Close()); fingerprint.IsStable && !fingerprint.IsConclusive {
				t.Skip("TMPDIR is in memory, where no entry is proof")
			}
			f.checkContains(f.run(exitSuccess, append(get, "--json")...), `"downloaded_byte_count": 0`)
			repair()
			f.checkTree("copy", expected)
		}
	}
}

func TestConcurrentRunsDownloadEachFileOnce(t *testing.T) {
	f, files := newReaderFixture(t, 1), map[string][]byte{"large": make([]byte, 17<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(files["large"])
	for index := range 200 {
		files[fmt.Sprint(index%7, "/", index)] = []byte{byte(index)}
	}
	f.publishUnder("a", files)
	for _, test := range []struct {
		arguments []string
		expected  int64
	}{{[]string{"-r", "a", "-o", "copy", "--delete"}, 17<<20 + 200}, {[]string{"a/large"}, 17 << 20}, {[]string{"a/1/1"}, 1}} {
		var runs sync.WaitGroup
		var byteCount atomic.Int64
		for range 4 {
			runs.Go(func() {
				var output bytes.Buffer
				var result getResult
				if exitCode := runCommandLine(t.Context(), append([]string{"get", "--json"}, test.arguments...), &output, io.Discard); exitCode != exitSuccess || json.Unmarshal(output.Bytes(), &result) != nil {
					t.Errorf("%q: exitCode=%d output=%q", test.arguments, exitCode, &output)
				}
				byteCount.Add(result.DownloadedByteCount)
			})
		}
		if runs.Wait(); byteCount.Load() != test.expected {
			t.Errorf("%q: downloadedByteCount=%d, expected %d", test.arguments, byteCount.Load(), test.expected)
		}
	}
	f.checkTree("copy", files)
	f.checkNoError(os.RemoveAll("copy"))
	f.checkTree(".", map[string][]byte{"large": files["large"], "1": {1}})
}

func TestFilesThatNobodyHasStopNoOtherDownload(t *testing.T) {
	f, files := newReaderFixture(t, 1), map[string][]byte{}
	for index := range 30 {
		files[fmt.Sprint("lost/", index)] = []byte{0, byte(index)}
	}
	f.publishUnder("a", files)
	f.publishUnder("a", map[string][]byte{"present": {}})
	f.refuseObjects()
	f.checkContains(f.run(exitUnavailable, "get", "-r", "a", "-o", "copy", "-j", "1"), `"lost/0"`, "no mirror has delivered 10 more files", "1 files are complete")
	f.checkTree("copy", map[string][]byte{"present": {}})
}
