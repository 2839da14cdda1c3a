package main

import (
	"bytes"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestCommandsReportNoAbsenceAndDeleteNothingWithoutConfirmation(t *testing.T) {
	f := newReaderFixture(t, 3)
	f.Publish(map[string][]byte{"survey/old": {1}, "known/file": {2}})
	f.Source.Retire("obsolete", "survey/old")
	f.run(exitSuccess, "get", "-r", "known", "-o", "copy")
	for _, server := range f.Servers {
		server.CutOff()
		server.IsIsolated.Store(true)
	}
	f.Publish(map[string][]byte{"survey/new": {3}, "known/new": {4}})
	f.checkNoError(os.WriteFile("list", []byte("file\nnew"), 0o644))
	for _, arguments := range [][]string{
		{"ls", "survey"}, {"ls", "--epoch", "3"}, {"versions", "survey/new"}, {"diff", "1", "3"}, {"export", "sha256sum", "survey"},
		{"verify", "copy", "--as", "survey"}, {"get", "survey/old"}, {"get", "-r", "survey", "--delete", "-o", "copy"},
		{"admin", "purge", "survey/old", "--dry-run"}, {"du", "known", "--files-from", "list"}, {"du", "known", "--include", "new"},
	} {
		f.run(exitUnavailable, arguments...)
	}
	if files := f.readTree("copy"); len(files) != 1 {
		t.Errorf("the copy has files=%v, expected its 1 file", files)
	}
	var stdout, stderr bytes.Buffer
	if exitCode := runCommandLine(t.Context(), []string{"ls", "known"}, &stdout, &stderr); exitCode != exitSuccess || stdout.String() != "known/file\n" {
		t.Errorf("ls known: exitCode=%d output=%q, expected the last certified listing", exitCode, &stdout)
	}
	f.checkContains(stderr.String(), "epoch 2 is unconfirmed")
	for _, command := range []string{"get -r known -o copy", "get known/file --dry-run", "ls known", "du known", "verify copy --as known"} {
		f.checkContains(f.run(exitSuccess, append(strings.Fields(command), "--json")...), `"unconfirmed": true`)
	}
}

func TestGetDoesNotEmptyACopyOfAnEpochThatArrivesLate(t *testing.T) {
	for staleCount := range int64(8) {
		f, stale := newReaderFixture(t, 1), apitest.Start(t, 1)
		f.Publish(map[string][]byte{"survey/a": {1}, "survey/b": {2}})
		f.Publish(map[string][]byte{"survey/a": {3}})
		f.run(exitSuccess, "get", "-r", "survey", "-o", "copy")
		t.Setenv(cacheDirectoryVariable, t.TempDir())
		var requestCount atomic.Int64
		f.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if requestCount.Add(1) <= staleCount {
				honest = stale.Servers[0].Handler
			}
			honest.ServeHTTP(writer, request)
		})
		var output bytes.Buffer
		runCommandLine(t.Context(), []string{"get", "-r", "survey", "--epoch", "2", "--delete", "-o", "copy"}, &output, &output)
		if files := f.readTree("copy"); len(files) != 2 {
			t.Fatalf("staleCount=%d: the copy has files=%v, expected 2\n%s", staleCount, files, &output)
		}
	}
}
