package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestPublishRefusesAnExcludeThatNamesAFileWithoutMatchingIt(t *testing.T) {
	f := newOwnerFixture(t)
	f.writeSourceFiles(map[string]string{"source/private/names.csv": "1", "source/b [old]/x": "2", "source/deep/e\u0301/x": "3", "source/source/data": "4"})
	f.checkNoError(os.Symlink("source/private", "link"))
	workingDirectory, err := os.Getwd()
	f.checkNoError(err)
	t.Setenv("HOME", workingDirectory)
	for pattern, expected := range map[string]string{
		"source/private/": "/private", "./source/private": "/private", workingDirectory + "/source/private": "/private", "~/source/private": "/private",
		"source/private/*.csv": "/private/*.csv", "link/": "/private", "new/private": "/private", "private,*.tmp": "private", "private\r": "private",
		"b [old]": `b \\[old\\]`, "\u00e9": "e\u0301",
	} {
		f.checkContains(f.planPublication(exitUsage, "source", "--as", "new", "--exclude", pattern), `pass --exclude="`+expected+`"`)
	}
	for pattern, expected := range map[string]string{"*.tmp": "5 added", "source/absent": "5 added", "private": "4 added", "source/data": "4 added", "*.{csv,tsv}": "4 added"} {
		f.checkContains(f.planPublication(exitSuccess, "source", "--as", "new", "--exclude", pattern), expected)
	}
	f.checkContains(f.planPublication(exitUsage, "source/private/names.csv", "--as", "new/", "--exclude", "*.csv"), "one file")
	f.checkContains(f.planPublication(exitUsage, "source", "--as", "directory", "--delete", "--exclude", "directory/file"), `pass --exclude="/file"`)
}

func TestPublishRefusesAnExcludeThatStartsWithANameOfTheTree(t *testing.T) {
	f := newOwnerFixture(t)
	f.writeSourceFiles(map[string]string{"lab/survey/private/names.csv": "1", "lab/survey/lab/data": "2", "lab/survey/data": "3"})
	for _, pattern := range []string{"survey/private", "/survey/private/", "/surveys/2026/private"} {
		f.checkContains(f.planPublication(exitUsage, "lab/survey", "--as", "surveys/2026", "--exclude", pattern), `pass --exclude="/private`)
	}
	f.checkContains(f.planPublication(exitSuccess, "lab/survey", "--as", "lab", "--exclude", "/lab/d*"), "2 added")
}

func TestPublishAcceptsAnExcludeWithALiteralCommaOrSpace(t *testing.T) {
	f := newOwnerFixture(t)
	f.writeSourceFiles(map[string]string{"source/a.py": "1", "source/a.py,v": "2", "source/cover": "3"})
	for pattern, expected := range map[string]string{"*,v": "3 added", "*,*": "3 added", "* ": "4 added", `*.py\,cover`: "4 added"} {
		f.checkContains(f.planPublication(exitSuccess, "source", "--as", "new", "--exclude", pattern), expected)
	}
	f.checkContains(f.planPublication(exitUsage, "source", "--as", "new", "--exclude", "*.py,cover"), `a literal comma is \,`)
}

func TestGetKeepsAFileThatAnExcludeNamesWithoutMatchingIt(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"survey/README": []byte("archive")})
	f.writeSourceFiles(map[string]string{"copy/notes/analysis": "own", "copy/README": "edited"})
	f.run(exitUsage, "get", "survey", "-o", "copy", "--delete", "--exclude", "copy/notes/")
	f.run(exitUsage, "get", "survey", "-o", "copy", "--exclude", "copy/README")
	f.checkTree("copy", map[string][]byte{"notes/analysis": []byte("own"), "README": []byte("edited")})
}

func TestDeleteKeepsVersionControlDataAndTheFilesOfTheCommand(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"survey/results": {1}, "survey/published/.git/HEAD": {2}})
	archiveText, err := os.ReadFile(f.ArchiveFile)
	f.checkNoError(err)
	kept := map[string]string{".git/HEAD": "1", "module/.git": "2", "settings/archive.json": string(archiveText), ".cache/other": "3"}
	deleted := map[string]string{"extra": "4", "module/extra": "5", "published/.git/extra": "6"}
	f.writeSourceFiles(kept)
	f.writeSourceFiles(deleted)
	f.checkNoError(os.Symlink(filepath.Join("settings", "archive.json"), "archive.json"))
	t.Setenv(cacheDirectoryVariable, ".cache")
	arguments := []string{"get", "-r", "survey", "--delete", "-o", ".", "--archive", "archive.json"}
	f.checkContains(f.run(exitSuccess, slices.Concat(arguments, []string{"--dry-run"})...), "Would delete 3 files")
	f.run(exitSuccess, arguments...)
	files := f.readTree(".")
	for name, expected := range kept {
		require.Equal(t, name, string(files[name]), expected)
	}
	for name := range deleted {
		require.Equal(t, name, string(files[name]), "")
	}
	f.run(exitSuccess, arguments...)
}
