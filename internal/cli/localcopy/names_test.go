package localcopy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOnlyTheLaterOfTwoEquatedNamesCollides(t *testing.T) {
	paths := []string{"A/x", "B", "a.txt", "a/x", "a/y", "b/x", "c/X", "c/e\u0301", "c/x", "c/x.", "c/\u00e9", "d/x"}
	for name, test := range map[string]struct {
		isSameName func(_, first, second string) bool
		expected   []string
	}{
		"exact":        {func(_, first, second string) bool { return first == second }, nil},
		"ignores case": {func(_, first, second string) bool { return strings.EqualFold(first, second) }, []string{"a/x", "a/y", "b/x", "c/x"}},
		"ignores all":  {func(_, _, _ string) bool { return true }, []string{"a/x", "a/y", "b/x", "c/x", "c/x.", "c/\u00e9"}},
	} {
		detector := collisionDetector{isSameName: test.isSameName}
		var actual []string
		for _, path := range paths {
			if detector.checkPath(path) != nil {
				actual = append(actual, path)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: collisions=%q, expected %q", name, actual, test.expected)
		}
	}
}

func TestNameProbeLeavesNoEntry(t *testing.T) {
	local, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, local.Close()) }()
	isEqualSame, err := probeSameName(local, "absent/directory", "a", "a")
	require.NoError(t, err)
	isDifferentSame, err := probeSameName(local, "", "a", "b")
	require.NoError(t, err)
	if !isEqualSame || isDifferentSame {
		t.Error("probeSameName does not tell equal names from different ones")
	}
	if names, _ := fs.Glob(local.FS(), "*"); len(names) > 0 {
		t.Errorf("names=%q remain", names)
	}
}

func TestFailedNameProbeEndsTheListing(t *testing.T) {
	local, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, local.Close())
	filter := (&treeDownload{Tree: Tree{Local: local}}).newNameFilter(&orphanFinder{})
	_, firstErr := filter(&Target{Path: "A"})
	_, secondErr := filter(&Target{Path: "a"})
	if firstErr != nil || !errors.Is(secondErr, fs.ErrClosed) {
		t.Errorf("results=%v, %v, expected nil and %v", firstErr, secondErr, fs.ErrClosed)
	}
}

func TestLargeDirectoryIsForgottenOnlyIfItDistinguishesAllNames(t *testing.T) {
	for _, ignoresCase := range []bool{false, true} {
		detector := collisionDetector{isSameName: func(_, first, second string) bool { return ignoresCase && strings.EqualFold(first, second) }}
		for index := range maxRememberedNameCount + 1 {
			require.NoError(t, detector.checkPath(fmt.Sprintf("A%06d", index)))
		}
		if err := detector.checkPath("a000000"); (err != nil) != ignoresCase || (detector.levels[0].namesByFoldedName != nil) != ignoresCase {
			t.Errorf("ignoresCase=%v: checkPath = %v with %d remembered names", ignoresCase, err, len(detector.levels[0].namesByFoldedName))
		}
	}
}
