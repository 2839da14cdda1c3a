package main

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// generateKeyFile writes a new private key to path, and returns the file's bytes.
func (f readerFixture) generateKeyFile(path string) []byte {
	f.t.Helper()
	generatedPath := filepath.Join(f.t.TempDir(), "generated.key")
	f.run(exitSuccess, "keygen", generatedPath)
	key, err := os.ReadFile(generatedPath)
	f.checkNoError(err)
	f.checkNoError(os.MkdirAll(filepath.Dir(path), 0o755))
	f.checkNoError(os.WriteFile(path, key, 0o644))
	return key
}

func (f readerFixture) refuseObjects() {
	f.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if apitest.IsObjectRequest(request) {
			writer.WriteHeader(http.StatusNotFound)
			return
		}
		honest.ServeHTTP(writer, request)
	})
}

func TestGetNeverReplacesOrDeletesAPrivateKey(t *testing.T) {
	for name, arguments := range map[string][]string{
		"named output":     {"a/admin.key", "-o", "keys/admin.key"},
		"range":            {"b/data", "--range", "0-0", "-o", "keys/admin.key"},
		"output directory": {"a/admin.key", "-o", "keys"},
		"tree":             {"-r", "a", "-o", "keys"},
		"delete":           {"-r", "b", "-o", "keys", "--delete"},
		"retired tree":     {"-r", "c", "-o", "keys", "--delete"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReaderFixture(t, 1)
			f.Publish(map[string][]byte{"a/admin.key": {1}, "b/data": {2}, "c/data": {3}})
			f.Source.Retire("obsolete", "c/data")
			key := f.generateKeyFile("keys/admin.key")
			f.checkNoError(os.WriteFile("keys/about", []byte{4}, 0o644))
			f.checkContains(f.run(exitUsage, append([]string{"get"}, arguments...)...), "holds a private key")
			f.checkTree("keys", map[string][]byte{"admin.key": key, "about": {4}})
		})
	}
}

func TestGetReplacesAndDeletesAPublishedTestKey(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.publishUnder("a", map[string][]byte{"replaced.pem": f.generateKeyFile("first"), "retired.pem": f.generateKeyFile("second")})
	f.run(exitSuccess, "get", "-r", "a", "-o", "copy")
	f.publishUnder("a", map[string][]byte{"replaced.pem": {1}})
	f.Source.Retire("leaked", "a/retired.pem")
	f.run(exitSuccess, "get", "-r", "a", "-o", "copy", "--delete")
	f.checkTree("copy", map[string][]byte{"replaced.pem": {1}})
}

func TestGetDeletesNothingUntilEveryFileIsDownloaded(t *testing.T) {
	f := newReaderFixture(t, 1)
	oldFiles := map[string][]byte{"old": {1}, "first": {2}, "second/file": {3}}
	newFiles := map[string][]byte{"new": {4}, "first/file": {5}, "second": {6}}
	f.publishUnder("a", oldFiles)
	f.run(exitSuccess, "get", "-r", "a", "-o", "copy")
	f.Source.Retire("obsolete", "a/old", "a/first", "a/second/file")
	f.publishUnder("a", newFiles)

	f.refuseObjects()
	f.checkContains(f.run(exitUnavailable, "get", "-r", "a", "-o", "copy", "--delete"), "nothing was deleted")
	f.checkTree("copy", oldFiles)
	f.Servers[0].SetFault(nil)
	f.checkContains(f.run(exitFailure, "get", "-r", "a", "-o", "copy"), `"first" is a file`, `"second" is a directory`, "--delete")
	f.run(exitSuccess, "get", "-r", "a", "-o", "copy", "--delete")
	f.checkTree("copy", newFiles)
	f.run(exitRetired, "get", "-r", "a", "-o", "copy", "--delete", "--epoch", "1")
	f.checkTree("copy", newFiles)

	f.Source.Retire("obsolete", "a/new", "a/first/file", "a/second")
	f.Publish(map[string][]byte{"a": {7}})
	f.refuseObjects()
	f.run(exitUnavailable, "get", "-r", "a", "-o", "copy", "--delete")
	f.checkTree("copy", newFiles)
}

func TestGetTreeReplacesLinksInsteadOfFollowingThem(t *testing.T) {
	for _, flag := range []string{"--delete=false", "--delete"} {
		f := newReaderFixture(t, 1)
		f.publishUnder("a", map[string][]byte{"v1/data": {1}, "v1/notes": {2}})
		f.run(exitSuccess, "get", "-r", "a", "-o", "copy")
		f.checkNoError(os.Symlink("v1", "copy/latest"))
		f.checkNoError(os.Symlink("v1/notes", "copy/notes"))
		f.checkNoError(os.Symlink("absent", "copy/dangling"))
		expected := map[string][]byte{"v1/notes": {3}, "notes": {2}, "latest/data": {4}, "latest/deep/data": {5}, "dangling/data": {6}}
		f.publishUnder("a", expected)
		expected["v1/data"] = []byte{1}
		f.run(exitSuccess, "get", "-r", "a", "-o", "copy", "-j", "1", flag)
		f.checkTree("copy", expected)
		f.run(exitSuccess, "verify", "copy", "--as", "a")
	}
}

func TestVerifyAcceptsASourceWithALinkToADirectory(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.publishUnder("a", map[string][]byte{"v1/data": {1}, "latest/data": {1}})
	f.run(exitSuccess, "get", "-r", "a/v1", "-o", "source/v1")
	f.checkNoError(os.Symlink("v1", "source/latest"))
	f.run(exitSuccess, "verify", "source", "--as", "a")
}

func TestGetKeepsADownloadThatItCannotRename(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"file": []byte("0123456789")})
	f.checkNoError(os.MkdirAll("file/child", 0o755))
	f.run(exitFailure, "get", "file")
	f.checkNoError(os.RemoveAll("file"))
	f.checkContains(f.run(exitSuccess, "get", "file", "--json"), `"downloaded_byte_count": 1,`)
	f.checkTree(".", map[string][]byte{"file": []byte("0123456789")})
}
