package source

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestFilterLeavesOutVersionControlAndPatterns(t *testing.T) {
	files := map[string]string{}
	for name := range strings.FieldsSeq(".git/config .gitignore a.tmp build/out module/.git module/b.tmp module/build") {
		files[name] = name
	}
	directory := writeTree(t, files)
	for expected, filter := range map[string]Filter{
		".gitignore a.tmp build/out module/b.tmp module/build": {},
		".git/config .gitignore module/.git":                   {Patterns: []string{"*.tmp", "build"}, IncludesVersionControl: true},
		".gitignore module/b.tmp module/build":                 {Patterns: []string{"/*.tmp", "build/"}},
		".gitignore module/build":                              {Patterns: []string{"**/*.tmp", "./build"}},
	} {
		tree, err := OpenPath(directory, Options{Filter: filter})
		if actual := strings.Join(checkResult(t, tree, errors.Join(err, filter.Validate()), ""), " "); actual != expected {
			t.Errorf("filter=%+v selects %q, expected %q", filter, actual, expected)
		}
	}
	for _, pattern := range []string{"", "/", "[", "../a"} {
		if (Filter{Patterns: []string{pattern}}).Validate() == nil {
			t.Errorf("pattern=%q is accepted", pattern)
		}
	}
}

func TestLinkToADirectoryCountsAsACopyUnlessItIsALoop(t *testing.T) {
	directory := writeTree(t, map[string]string{"v1/data": "a"})
	require.NoError(t, os.Symlink("v1", filepath.Join(directory, "latest")))
	expected := []string{"latest/data", "v1/data"}
	tree, err := OpenPath(directory, Options{})
	if actual := checkResult(t, tree, err, ""); !slices.Equal(actual, expected) {
		t.Errorf("files=%q, expected %q", actual, expected)
	}
	require.NoError(t, os.Symlink("..", filepath.Join(directory, "v1", "parent")))
	tree, err = OpenPath(directory, Options{})
	checkResult(t, tree, err, `"latest/parent" is a link to a directory that contains it`)
	tree, err = OpenPath(directory, Options{SkipSpecial: true})
	if actual := checkResult(t, tree, err, ""); !slices.Equal(actual, expected) {
		t.Errorf("files=%q with SkipSpecial, expected %q", actual, expected)
	}
}

func TestPartialDownloadsAreSkipped(t *testing.T) {
	tree, err := OpenPath(writeTree(t, map[string]string{"data.part": "a", "raw/.mirrormesh-0a.part": "b", ".mirrormesh-staging.part/file": "c"}), Options{})
	if actual := checkResult(t, tree, err, ""); !slices.Equal(actual, []string{"data.part"}) || len(tree.Skipped) != 2 {
		t.Errorf("files=%q skipped=%q, expected data.part and 2 skipped names", actual, tree.Skipped)
	}
}

func TestLinkToExcludedContentIsRefused(t *testing.T) {
	filter := Filter{Patterns: []string{"private/", "/v1/secret"}}
	for target, isRefused := range map[string]bool{
		".git": true, ".git/config": true, "private": true, "private/file": true, "v1": true, "v1/data": false, ".git/annex/objects/hash": false,
	} {
		directory := writeTree(t, map[string]string{".git/config": "secret", ".git/annex/objects/hash": "a", "private/file": "secret", "v1/secret": "secret", "v1/data": "a"})
		require.NoError(t, os.Symlink(target, filepath.Join(directory, "link")))
		tree, err := OpenPath(directory, Options{Filter: filter})
		if err == nil {
			require.NoError(t, tree.Close())
		}
		if (err != nil) != isRefused {
			t.Errorf("target=%q: OpenPath = %v, expected isRefused=%t", target, err, isRefused)
		}
		tree, err = OpenPath(directory, Options{Filter: filter, SkipSpecial: true})
		if names := checkResult(t, tree, err, ""); tree.ByteCount > tree.FileCount {
			t.Errorf("target=%q: files=%q include excluded content", target, names)
		}
	}
}

func TestAnnexedFileOfASubmoduleIsListed(t *testing.T) {
	directory := writeTree(t, map[string]string{".git/modules/raw/annex/objects/hash": "a", ".git/modules/raw/config": "secret", "raw/README": "a"})
	require.NoError(t, os.Symlink("../.git/modules/raw", filepath.Join(directory, "raw/.git")), os.Symlink(".git/annex/objects/hash", filepath.Join(directory, "raw/data")))
	tree, err := OpenPath(directory, Options{})
	if actual, expected := checkResult(t, tree, err, ""), []string{"raw/README", "raw/data"}; !slices.Equal(actual, expected) {
		t.Errorf("files=%q, expected %q", actual, expected)
	}
	require.NoError(t, os.Symlink(".git/config", filepath.Join(directory, "raw/link")))
	tree, err = OpenPath(directory, Options{})
	checkResult(t, tree, err, "which is left out")
}

func TestLinkToAnExcludedAnnexedFileIsRefused(t *testing.T) {
	for _, target := range []string{"v1", "v1/", "v1/secret"} {
		t.Chdir(writeTree(t, map[string]string{".git/annex/objects/hash": "secret", "v1/data": "a"}))
		require.NoError(t, os.Symlink("../.git/annex/objects/hash", "v1/secret"), os.Symlink(target, "latest"))
		tree, err := OpenPath(".", Options{Filter: Filter{Patterns: []string{"/v1/secret"}}})
		checkResult(t, tree, err, `resolves to "v1/secret"`)
	}
}

func TestOnlyAPermanentErrorSkipsALink(t *testing.T) {
	for target, expected := range map[string]bool{"absent": true, "link": true, "data/child": true, "data": false} {
		tree, path := openSingleFile(t, "data")
		require.NoError(t, os.Symlink(target, filepath.Join(filepath.Dir(path), "link")))
		for _, code := range []syscall.Errno{syscall.ELOOP, syscall.EIO} {
			if actual := tree.isSkippable("link", &fs.PathError{Op: "statat", Err: code}); actual != expected {
				t.Errorf("target=%q error=%v: isSkippable = %t, expected %t", target, code, actual, expected)
			}
		}
	}
}

// A search of the list would build one string for each of its names.
func TestLookupOfAnOmittedFileDoesNotSearchAllVersionControlData(t *testing.T) {
	var tree Tree
	for index := range 1000 {
		tree.exclude(Filter{}, fmt.Sprintf("a-directory-with-a-name-of-some-length/%d/.svn", index), true)
	}
	for name, expected := range map[string]bool{"999/.svn": true, "999/.svn/a/b": true, "999/.svn2": false, "999/a": false} {
		name, actual := "a-directory-with-a-name-of-some-length/"+name, false
		if allocationCount := testing.AllocsPerRun(10, func() { actual = tree.HasOmittedFile(name) }); actual != expected || allocationCount > 100 {
			t.Errorf("HasOmittedFile(%q) = %t with allocationCount=%v, expected %t and at most 100", name, actual, allocationCount, expected)
		}
	}
}
