package repository

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var (
	// expectedFailurePatterns match the name of a test that is expected to fail, by file extension.
	expectedFailurePatterns = map[string]*regexp.Regexp{
		".go": regexp.MustCompile(`(?m)^func (` + knownissue.TestPrefix + `\w+)\(`),
		".py": regexp.MustCompile(`@unittest\.expectedFailure.*\n\s*def (test_\w+)\(`),
	}
	listedTestPattern = regexp.MustCompile("`(" + knownissue.TestPrefix + `\w+|test_\w+)` + "`")
)

func listCapturedNames(pattern *regexp.Regexp, text string) (names []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}

func listExpectedFailures(t *testing.T) (testNames []string) {
	err := fs.WalkDir(repositoryDirectory, ".", func(name string, entry fs.DirEntry, err error) error {
		// Some Python tests are under testdata.
		if err == nil && entry.IsDir() && entry.Name() != "testdata" && slices.Contains(ignoredDirectories, entry.Name()) {
			return fs.SkipDir
		}
		pattern := expectedFailurePatterns[path.Ext(name)]
		if err != nil || pattern == nil {
			return err
		}
		text, err := fs.ReadFile(repositoryDirectory, name)
		testNames = append(testNames, listCapturedNames(pattern, string(text))...)
		return err
	})
	require.NoError(t, err)
	return testNames
}

func TestPageOfKnownIssuesListsExactlyTheExpectedFailures(t *testing.T) {
	page, err := fs.ReadFile(repositoryDirectory, knownissue.PagePath)
	require.NoError(t, err)
	listed, marked := listCapturedNames(listedTestPattern, string(page)), listExpectedFailures(t)
	for line := range strings.Lines(string(page)) {
		if strings.HasPrefix(line, "- ") && !listedTestPattern.MatchString(line) {
			t.Errorf("the known issue %q names no test", line)
		}
	}
	for _, name := range listed {
		if !slices.Contains(marked, name) {
			t.Errorf("%s lists test=%s, which is not marked as expected to fail", knownissue.PagePath, name)
		}
	}
	for _, name := range marked {
		if !slices.Contains(listed, name) {
			t.Errorf("test=%s is expected to fail, but is not in %s", name, knownissue.PagePath)
		}
	}
}
