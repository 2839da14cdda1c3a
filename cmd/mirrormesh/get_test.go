package main

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
)

func TestGetWithDeleteMirrorsOneDirectory(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"a/kept": {1}, "a/old/deep/retired": {2}, "a/changed": {3}, "b/other": {4}})
	f.run(exitSuccess, "get", "-r", "a", "-o", "copy")
	f.Source.Retire("obsolete", "a/old/deep/retired", "a/changed")
	f.Publish(map[string][]byte{"a/changed/file": {5}})
	outside := filepath.Join(t.TempDir(), "outside")
	f.checkNoError(os.WriteFile(outside, nil, 0o600))
	f.checkNoError(os.Symlink(filepath.Dir(outside), "copy/link"))
	f.checkNoError(os.WriteFile("copy/.mirrormesh-00.part", nil, 0o600))

	f.run(exitUsage, "get", "-r", "a", "--delete")
	f.run(exitNotFound, "get", "-r", "misspelled", "-o", "copy", "--delete")
	f.checkContains(f.run(exitSuccess, "get", "-r", "a", "-o", "copy", "--delete", "--json"), `"deleted_count": 4`)
	expected := []string{"changed/file", "kept"}
	if actual := slices.Sorted(maps.Keys(f.readTree("copy"))); !slices.Equal(actual, expected) {
		t.Errorf("files=%q, expected %q", actual, expected)
	}
	if _, err := os.Stat("copy/old"); err == nil {
		t.Error("the emptied directory copy/old remains")
	}
	_, err := os.Stat(outside)
	f.checkNoError(err)
}

func TestGetWithDeleteEmptiesTheCopyOfARetiredDirectory(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"a/deep/first": {1}, "a/second": {2}})
	f.run(exitSuccess, "get", "-r", "a", "-o", "copy")
	f.run(exitSuccess, "get", "-r", "a", "-o", "other")
	f.Source.Retire("takedown", "a/deep/first", "a/second")
	checkFiles := func(directory string, expected ...string) {
		t.Helper()
		if actual := slices.Sorted(maps.Keys(f.readTree(directory))); !slices.Equal(actual, expected) {
			t.Errorf("files=%q in %s, expected %q", actual, directory, expected)
		}
	}
	f.run(exitRetired, "get", "-r", "a", "-o", "copy")
	f.run(exitNotFound, "get", "-r", "misspelled", "-o", "copy", "--delete")
	checkFiles("copy", "deep/first", "second")
	f.run(exitRetired, "get", "-r", "a", "-o", "copy", "--delete")
	checkFiles("copy")

	f.Publish(map[string][]byte{"a": {3}, "file": {4}})
	f.run(exitSuccess, "get", "-r", "a", "-o", "other", "--delete")
	checkFiles("other", "a")
	f.run(exitSuccess, "get", "-r", "file", "-o", "other", "--delete")
	checkFiles("other", "a", "file")
}

func TestGetWithDeleteEmptiesTheCopyOfADeletedDirectory(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"other": {0}})
	f.Publish(map[string][]byte{"a/first": {1}})
	f.run(exitSuccess, "get", "-r", "a", "-o", "copy")
	f.Source.Apply(changesettest.Delete(f.Source.Tree(), "a/first"))
	f.run(exitNotFound, "get", "-r", "a", "-o", "copy", "--delete", "--epoch", "1")
	if actual := f.readTree("copy"); len(actual) != 1 {
		t.Errorf("files=%q after an epoch that precedes the directory, expected no deletion", actual)
	}
	f.run(exitNotFound, "get", "-r", "a", "-o", "copy", "--delete")
	if actual := f.readTree("copy"); len(actual) != 0 {
		t.Errorf("files=%q after the directory was deleted, expected none", actual)
	}
}
