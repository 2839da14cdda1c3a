package main

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// readerFixture runs reader commands in an empty working directory.
type readerFixture struct {
	*apitest.Mesh
	t *testing.T
}

func newReaderFixture(t *testing.T, serverCount int) readerFixture {
	return attachReaderFixture(t, apitest.Start(t, serverCount))
}

func attachReaderFixture(t *testing.T, mesh *apitest.Mesh) readerFixture {
	t.Setenv(archiveVariable, mesh.ArchiveFile)
	t.Setenv(cacheDirectoryVariable, t.TempDir())
	t.Chdir(t.TempDir())
	return readerFixture{mesh, t}
}

// run checks the exit code, and returns standard output followed by standard error on a failure.
func (f readerFixture) run(expectedExitCode int, arguments ...string) string {
	f.t.Helper()
	var stdout, stderr bytes.Buffer
	if actual := runCommandLine(f.t.Context(), arguments, &stdout, &stderr); actual != expectedExitCode {
		f.t.Fatalf("mirrormesh %q: exitCode=%d, expected %d\n%s", arguments, actual, expectedExitCode, &stderr)
	}
	if expectedExitCode != exitSuccess {
		stdout.Write(stderr.Bytes())
	}
	return stdout.String()
}

func (f readerFixture) checkOutput(expected string, arguments ...string) {
	f.t.Helper()
	if actual := f.run(exitSuccess, arguments...); actual != expected {
		f.t.Errorf("mirrormesh %q printed %q, expected %q", arguments, actual, expected)
	}
}

func (f readerFixture) checkContains(actual string, expected ...string) {
	f.t.Helper()
	for _, text := range expected {
		if !strings.Contains(actual, text) {
			f.t.Errorf("output does not contain %q:\n%s", text, actual)
		}
	}
}

func (f readerFixture) readTree(directory string) map[string][]byte {
	f.t.Helper()
	files := map[string][]byte{}
	f.checkNoError(fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	return files
}

func (f readerFixture) checkTree(directory string, expected map[string][]byte) {
	f.t.Helper()
	if actual := f.readTree(directory); !maps.EqualFunc(actual, expected, bytes.Equal) {
		f.t.Errorf("%s holds %.20q, expected %.20q", directory, actual, expected)
	}
}

func (f readerFixture) checkNoError(err error) {
	f.t.Helper()
	require.NoError(f.t, err)
}

func (f readerFixture) publishUnder(directory string, files map[string][]byte) {
	prefixed := map[string][]byte{}
	for path, data := range files {
		prefixed[directory+"/"+path] = data
	}
	f.Publish(prefixed)
}

func TestGetTreeThenVerify(t *testing.T) {
	f := newReaderFixture(t, 2)
	files := map[string][]byte{
		"empty": {}, "a b/%41#?é": []byte("same"), "a b/copy": []byte("same"), "-dash": {1}, "line\nbreak": {2}, `back\slash`: {3},
		"deep/er/" + strings.Repeat("n", 255): {4},
	}
	f.publishUnder("tree", files)
	f.Publish(map[string][]byte{"tree2/other": {5}})
	f.run(exitSuccess, "get", "-r", "tree", "-o", "copy")
	f.checkTree("copy", files)
	f.checkOutput("7 files match epoch 2\n", "verify", "copy", "--as", "tree/")
	f.run(exitSuccess, "verify", "copy/-dash", "--as", "tree/-dash")

	f.checkNoError(os.WriteFile("copy/a b/copy", []byte("SAME"), 0o644))
	f.checkNoError(os.Rename("copy/empty", "copy/surplus"))
	f.checkContains(f.run(exitVerification, "verify", "copy", "--as", "tree"), "modified    a b/copy", "missing     empty", "extra       surplus")
	f.checkContains(f.run(exitSuccess, "get", "-r", "tree", "-o", "copy", "--json"), `"unchanged_count": 5`, `"downloaded_byte_count": 4`)
	f.run(exitSuccess, "verify", "copy", "--as", "tree", "--ignore-extra")
}

func TestGetSelectsOutputAndExitCode(t *testing.T) {
	f := newReaderFixture(t, 1)
	data := []byte("0123456789")
	id := content.DescribeBytes(data).ID.String()
	f.Publish(map[string][]byte{"directory/file": data, "old": {1}})
	f.Source.Retire("consent withdrawn", "old")
	f.checkOutput("234", "get", "directory/file", "--range", "2-4", "-o", "-")
	f.run(exitSuccess, "get", "directory/file")
	f.run(exitSuccess, "get", "directory/file", "-o", "new/")
	f.run(exitSuccess, "get", "blake3:"+id)
	f.run(exitSuccess, "get", "directory/file", "--range", "-2", "-o", "tail")
	f.run(exitSuccess, "get", "-r", "directory/file", "-o", "single")
	f.checkContains(f.run(exitUsage, "get", "directory"), "add -r")
	f.checkContains(f.run(exitRetired, "get", "old"), "consent withdrawn")
	f.run(exitNotFound, "get", "absent")
	f.run(exitNotFound, "get", "-r", "absent")
	f.run(exitNotFound, "get", "directory/file", "--epoch", "9")
	for _, arguments := range [][]string{
		{"get"}, {"get", "a/../b"}, {"get", "file", "--range", "5-1"}, {"get", "directory/file", "--range", "10-"}, {"get", "file", "--epoch", "0"},
		{"get", "-r", "directory", "-o", "-"}, {"get", "file", "--server", "ftp://host"}, {"diff", "1", "x"}, {"verify", "."}, {"unknown"},
	} {
		f.run(exitUsage, arguments...)
	}
	f.Servers[0].Kill()
	f.checkContains(f.run(exitUnavailable, "get", "directory/file", "-o", "late"), f.Servers[0].URL)
	f.checkTree(".", map[string][]byte{"file": data, "new/file": data, id: data, "tail": data[8:], "single/file": data})
}

func TestGetResumesAndChecksThePartialFile(t *testing.T) {
	data := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, isDamaged := range []bool{false, true} {
		f := newReaderFixture(t, 1)
		f.Publish(map[string][]byte{"large": data})
		var isLying atomic.Bool
		isLying.Store(true)
		f.Servers[0].SetFault(apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
			if isLying.Load() && apitest.IsObjectRequest(request) && request.URL.Query().Get("offset") != "0" {
				body[len(body)-1] ^= 1
			}
			return body
		}))
		f.checkContains(f.run(exitVerification, "get", "large"), f.Servers[0].URL)
		partials, _ := filepath.Glob("*")
		if len(partials) != 1 || !strings.HasSuffix(partials[0], ".part") {
			t.Fatalf("after the failure the directory holds %q, expected one partial file", partials)
		}
		partial := f.readTree(".")[partials[0]]
		expectedByteCount := len(data) - len(partial)
		if isDamaged {
			partial[100] ^= 1
			f.checkNoError(os.WriteFile(partials[0], partial, 0o644))
			expectedByteCount = len(data)
		}
		isLying.Store(false)
		var result getResult
		f.checkNoError(json.Unmarshal([]byte(f.run(exitSuccess, "get", "large", "--json")), &result))
		if result.DownloadedByteCount != int64(expectedByteCount) {
			t.Errorf("isDamaged=%v: downloadedByteCount=%d, expected %d", isDamaged, result.DownloadedByteCount, expectedByteCount)
		}
		f.checkTree(".", map[string][]byte{"large": data})
	}
}

func TestGetTreeWritesNothingOutsideOutput(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.publishUnder("tree", map[string][]byte{"linked/target": {1}, "link": {2}, "good": {3}, ".mirrormesh-00.part": {4}})
	f.checkNoError(os.Mkdir("outside", 0o755))
	f.checkNoError(os.Mkdir("copy", 0o755))
	f.checkNoError(os.WriteFile("outside/target", []byte("kept"), 0o644))
	f.checkNoError(os.Symlink("../outside", "copy/linked"))
	f.checkNoError(os.Symlink("../outside/target", "copy/link"))
	f.checkContains(f.run(exitFailure, "get", "-r", "tree", "-o", "copy"), `"linked/target"`, "reserved", "2 files are complete")
	f.checkTree(".", map[string][]byte{"outside/target": []byte("kept"), "copy/link": {2}, "copy/good": {3}})
}

func TestListDiffAndCompletion(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.checkOutput("", "ls")
	f.Publish(map[string][]byte{"a/one": {1}, "a/sub/two": {2}, "b\x1b[2J": {3}})
	f.Publish(map[string][]byte{"a/one": {4, 4}, "a/own": {5}})
	f.Source.Retire("gone", "a/sub/two")
	f.checkOutput("a/\nb\\x1b[2J\n", "ls", "/")
	f.checkOutput("a/one\na/own\n", "ls", "a")
	f.checkOutput("a/one\na/sub/\n", "ls", "a/", "--epoch", "1")
	f.checkOutput("a/one\na/sub/two\n", "ls", "-r", "a", "--epoch", "1")
	f.checkOutput("a/own\n", "ls", "a/own")
	f.run(exitNotFound, "ls", "absent")
	f.checkOutput("replaced  a/one\nadded     a/own\nretired   a/sub/two\n", "diff", "1", "3")
	f.run(exitNotFound, "diff", "1", "4")
	f.checkOutput("a/one\na/own\n:4\n", "__complete", "get", "a/o")

	var listing struct {
		Epoch   uint64
		Entries []struct {
			Path, Type string
			Size       int64
		}
	}
	f.checkNoError(json.Unmarshal([]byte(f.run(exitSuccess, "ls", "-r", "--json")), &listing))
	if listing.Epoch != 3 || len(listing.Entries) != 3 || listing.Entries[0].Size != 2 || listing.Entries[2].Path != "b\x1b[2J" {
		t.Errorf("ls --json = %+v, expected the 3 files of epoch 3", listing)
	}
}

func TestStatusExplainsStallAndRisk(t *testing.T) {
	f := newReaderFixture(t, 4)
	data := []byte("data")
	f.Publish(map[string][]byte{"fragile": data})
	f.SetStatuses(func(status *audit.ServerStatus) {
		if status.Index >= 2 {
			status.State, status.Cause, status.Reason = audit.Unverified, audit.CauseOffline, "No recent attestation."
		}
	})
	f.VoterStatus.IsStalled, f.VoterStatus.Explanation = true, "Only 2 voters answer."
	shard := content.Shard(content.DescribeBytes(data).ID, f.Source.Genesis().Policy.ShardBits)
	f.RepairStatus = protocol.RepairReport{AtRiskFileCount: 1, SafeHolderCount: 4, RepairCount: 1, Shards: []protocol.ShardReport{{Shard: shard, HolderCount: 2, FileCount: 1}}}
	f.checkContains(f.run(exitSuccess, "status"), "LOST: 2 of 4 voters available, 3 needed", "Only 2 voters answer.",
		"operator-3, server server-3: No recent attestation.", "fragile (2 holders", "1 shard copies running")
	f.checkContains(f.run(exitSuccess, "status", "--json"), `"quorum_margin": -1`, `"epoch": 1`)
}

func TestGetTreeRefusesADirectoryThatItWouldRemoveAsAProbe(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.publishUnder("tree", map[string][]byte{"a/.mirrormesh-probe.part/file": {1}, "a/.mirrormesh-other.part/file": {2}})
	for range 2 {
		f.checkContains(f.run(exitFailure, "get", "-r", "tree", "-o", "copy"), "reserved")
		f.checkTree("copy", map[string][]byte{"a/.mirrormesh-other.part/file": {2}})
	}
}
