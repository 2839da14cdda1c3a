package main

import (
	"strings"
	"testing"
)

// The text of an archive file cannot be searched for its ID: JSON has several spellings of one key.
func TestStatusStartsWithTheWholeArchiveID(t *testing.T) {
	f := newReaderFixture(t, 1)
	actual, _, _ := strings.Cut(f.run(exitSuccess, "status"), "\n")
	if expected := f.Source.Archive.ID.String(); !strings.HasSuffix(actual, " "+expected) {
		t.Errorf("the first line is %q, expected it to end with %s", actual, expected)
	}
}
