package dashboard

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var changePattern = regexp.MustCompile(`<bdi>([^<]*)</bdi></a></td><td>(\w+)</td><td class="short">epoch (\d+), \d{4}-`)

func (f *fixture) listShownChanges(t *testing.T, directory string) (rows []string) {
	for _, match := range changePattern.FindAllStringSubmatch(f.fetchPage(t, pathPrefix+"/dashboard/changes?path="+directory, http.StatusOK), -1) {
		rows = append(rows, strings.Join(match[1:], " "))
	}
	return rows
}

func TestChangesAreDatedAndNewestFirst(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.publishDirectory(5 * changePageSize)
	f.ledger.Publish(map[string][]byte{"surveys/results.csv": {1}})
	f.ledger.Retire("obsolete", "large/000499")
	expected := []string{"large/000499 retired 5", "surveys/results.csv replaced 4"}
	for index := range changePageSize - len(expected) {
		expected = append(expected, fmt.Sprintf("large/%06d added 3", index))
	}
	if actual := f.listShownChanges(t, ""); !slices.Equal(actual, expected) {
		t.Errorf("changes=%q, expected %q", actual, expected)
	}
	f.checkPage(t, pathPrefix+"/dashboard/changes", "Only 100 changes are shown")
	expected = []string{"surveys/results.csv replaced 4", "surveys/results.csv added 1"}
	if actual := f.listShownChanges(t, "surveys"); !slices.Equal(actual, expected) {
		t.Errorf("changes=%q, expected %q", actual, expected)
	}
}

func TestVersionsArePaged(t *testing.T) {
	f := newFixture(t, 9, 9)
	for version := range byte(versionPageSize + 2) {
		f.ledger.Publish(map[string][]byte{"index": {version}})
	}
	f.checkPage(t, filesPage+"index", "epoch 24, ", "epoch 5, ", "!epoch 4, ", `epoch=4">Older versions`)
	f.checkPage(t, filesPage+"index&epoch=4", "epoch 3, ", "!Older versions", "Newest version")
	f.fetchPage(t, filesPage+"index&epoch=2", http.StatusNotFound)
	f.fetchPage(t, filesPage+"index&epoch=x", http.StatusBadRequest)
}
