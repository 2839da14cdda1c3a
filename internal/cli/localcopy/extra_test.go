package localcopy

import (
	"io/fs"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// caseInsensitiveFS holds lowercase names, and opens them by any spelling.
type caseInsensitiveFS struct{ files fs.FS }

func (c caseInsensitiveFS) Open(name string) (fs.File, error) {
	return c.files.Open(strings.ToLower(name))
}

func TestAnotherSpellingIsExtraOnlyIfTheFileSystemDistinguishesIt(t *testing.T) {
	files := fstest.MapFS{"data/readme": {}, "data/stale": {}}
	listed := pathSet{}
	listed.addFile("Data/README")
	for _, test := range []struct {
		local    fs.FS
		expected []extraEntry
	}{
		{files, []extraEntry{{path: "data/readme"}, {path: "data/stale"}, {path: "data", isDirectory: true}}},
		{caseInsensitiveFS{files}, []extraEntry{{path: "Data/stale"}}},
		{fstest.MapFS{"Data/README": {}, "Data/readme": {}}, []extraEntry{{path: "Data/readme"}}},
	} {
		if actual, err := listExtra(t.Context(), test.local, listed); err != nil || !slices.Equal(actual, test.expected) {
			t.Errorf("listExtra(%T) = %v, %v, expected %v", test.local, actual, err, test.expected)
		}
	}
}

func TestNameOfDotsOrSpacesIsNotTheRoot(t *testing.T) {
	listed := pathSet{}
	listed.addFile("kept")
	expected := []extraEntry{{path: " "}, {path: ".../file"}, {path: "...", isDirectory: true}}
	actual, err := listExtra(t.Context(), fstest.MapFS{" ": {}, ".../file": {}, "kept": {}}, listed)
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("listExtra = %v, %v, expected %v", actual, err, expected)
	}
}
