package source

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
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
	if err := os.Symlink("v1", filepath.Join(directory, "latest")); err != nil {
		t.Fatal(err)
	}
	expected := []string{"latest/data", "v1/data"}
	tree, err := OpenPath(directory, Options{})
	if actual := checkResult(t, tree, err, ""); !slices.Equal(actual, expected) {
		t.Errorf("files=%q, expected %q", actual, expected)
	}
	if err := os.Symlink("..", filepath.Join(directory, "v1", "parent")); err != nil {
		t.Fatal(err)
	}
	tree, err = OpenPath(directory, Options{})
	checkResult(t, tree, err, `"latest/parent" is a link to a directory that contains it`)
	tree, err = OpenPath(directory, Options{SkipSpecial: true})
	if actual := checkResult(t, tree, err, ""); !slices.Equal(actual, expected) {
		t.Errorf("files=%q with SkipSpecial, expected %q", actual, expected)
	}
}
