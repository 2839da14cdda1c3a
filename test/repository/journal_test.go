package repository

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const journalIndexPath = "journal/README.md"

// indexRowPattern matches a row of the index, and captures the entry's file name.
// A design decision has a status in a third column. A measurement or a review has none.
var indexRowPattern = regexp.MustCompile(`^\| \[[\w-]+\]\(([\w-]+\.md)\) \| [^|]+ \|( (?:Current|Superseded by \[)[^|]* \|)?\n`)

func TestJournalIndexListsEveryEntry(t *testing.T) {
	index, err := fs.ReadFile(repositoryDirectory, journalIndexPath)
	require.NoError(t, err)
	listedNames, needsStatus := []string{path.Base(journalIndexPath)}, false
	for line := range strings.Lines(string(index)) {
		if strings.HasPrefix(line, "| Entry |") {
			needsStatus = strings.Contains(line, "| Status |")
		}
		if match := indexRowPattern.FindStringSubmatch(line); match != nil && needsStatus == (match[2] != "") {
			listedNames = append(listedNames, match[1])
		}
	}
	entryPaths, err := fs.Glob(repositoryDirectory, "journal/*.md")
	require.NoError(t, err)
	for _, entryPath := range entryPaths {
		if !slices.Contains(listedNames, path.Base(entryPath)) {
			t.Errorf(`%s has no valid row in %s: add one, with the status "Current" or "Superseded by [ENTRY]" for a design decision, `+
				"or move the record of a single bug to journal/bugs/", entryPath, journalIndexPath)
		}
	}
}
