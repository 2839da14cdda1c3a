package dashboard

import (
	"fmt"
	"html"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
)

var nextLinkPattern = regexp.MustCompile(`rel="next" href="([^"]*)"`)

// fetchAllPages returns the bodies of target and of the pages that follow it.
func (f *fixture) fetchAllPages(t *testing.T, target string) string {
	t.Helper()
	var bodies strings.Builder
	for range 20 {
		body := f.fetchPage(t, target, http.StatusOK)
		bodies.WriteString(body)
		next := nextLinkPattern.FindStringSubmatch(body)
		if next == nil {
			return bodies.String()
		}
		target = html.UnescapeString(next[1])
	}
	t.Fatalf("target=%s is page 21", target)
	return ""
}

func TestPagingListsEveryChangeOnce(t *testing.T) {
	f := newFixture(t, 9, 9)
	const fileCount, replacedCount = 250, 247
	f.publishDirectory(fileCount)
	var operations []changeset.Operation
	var expected, additions, actual []string
	for index := range fileCount {
		path := fmt.Sprintf("large/%06d", index)
		operation, kind := changesettest.Put(f.ledger.Tree(), path, []byte(path)), "replaced"
		if index >= replacedCount {
			operation, kind = changesettest.Delete(f.ledger.Tree(), path), "deleted"
		}
		operations, expected, additions = append(operations, operation), append(expected, path+" "+kind+" 4"), append(additions, path+" added 3")
	}
	f.ledger.Apply(operations...)
	for _, match := range changePattern.FindAllStringSubmatch(f.fetchAllPages(t, pathPrefix+"/dashboard/changes?path=large"), -1) {
		actual = append(actual, strings.Join(match[1:], " "))
	}
	if expected = append(expected, additions...); !slices.Equal(actual, expected) {
		t.Errorf("the pages list %d changes, expected %d: %q", len(actual), len(expected), actual)
	}
}

func TestRetiringAnOldVersionDoesNotListThePathAsRetired(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.ledger.Publish(map[string][]byte{"surveys/results.csv": {1}})
	f.ledger.RetireVersion("obsolete", "surveys/results.csv", 1)
	f.ledger.Purge("surveys/results.csv", 1)
	f.checkPage(t, pathPrefix+"/dashboard/changes?path=surveys", ">old version retired<", ">old version purged<", "!>retired<", "!>purged<")
}

func TestBreadcrumbsLinkOnlyToExistingDirectories(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.ledger.Publish(map[string][]byte{"surveys/old/a.csv": {1}})
	f.ledger.Apply(changesettest.Delete(f.ledger.Tree(), "surveys/old/a.csv"))
	f.checkPage(t, filesPage+"surveys/old/a.csv", `path=surveys"`, "<bdi>old</bdi>", `!path=surveys%2fold"`)
}

func TestDashboardPrefixRedirectsToTheOverview(t *testing.T) {
	f := newFixture(t, 9, 9)
	for _, target := range []string{"/dashboard", "/dashboard/"} {
		if body := f.fetchPage(t, pathPrefix+target, http.StatusFound); !strings.Contains(body, `"`+overviewPage+`"`) {
			t.Errorf("GET %s = %q, expected a redirect to %s", target, body, overviewPage)
		}
	}
}

func TestDirectoryOfRetiredFilesIsGone(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.ledger.Publish(map[string][]byte{"surveys/old/a.csv": {1}})
	f.ledger.Retire("personal data", "surveys/old/a.csv")
	if body := f.fetchPage(t, filesPage+"surveys/old", http.StatusGone); !strings.Contains(body, "personal data") {
		t.Errorf("body=%q, expected the reason", body)
	}
}
