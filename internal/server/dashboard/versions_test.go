package dashboard

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func TestMalformedOrUnknownVersionShowsNoPage(t *testing.T) {
	f := newFixture(t, 9, 9)
	for query, expected := range map[string]int{"epoch=1;": http.StatusBadRequest, "tag=v1": http.StatusBadRequest, "epoch=99": http.StatusNotFound} {
		f.fetchPage(t, pathPrefix+"/dashboard/files?path=surveys/results.csv&"+query, expected)
		f.fetchPage(t, pathPrefix+"/dashboard/changes?"+query, expected)
	}
	f.fetchPage(t, pathPrefix+"/dashboard/changes?path=absent", http.StatusNotFound)
}

func TestCutOffMirrorMarksItsPagesAndCallsNoDirectoryGone(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.ledger.Retire("withdrawn", "surveys/results.csv")
	f.fetchPage(t, pathPrefix+"/dashboard/files?path=surveys", http.StatusGone)
	f.freshness.IsUnconfirmed, f.confirmLedger = true, func() error { return errors.New("cut off") }
	f.fetchPage(t, pathPrefix+"/dashboard/files?path=surveys", http.StatusServiceUnavailable)
	response := httptest.NewRecorder()
	if f.ServeHTTP(response, httptest.NewRequest(http.MethodGet, pathPrefix+"/dashboard/files", nil)); response.Header().Get(protocol.UnconfirmedHeader) == "" {
		t.Errorf("header=%v, expected the mark", response.Header())
	}
}

func TestRenamedFileIsCountedByTheEpochOfItsBytes(t *testing.T) {
	f := newFixture(t, 9, 9)
	for _, status := range f.snapshot.Servers {
		status.Audited.Epoch = f.ledger.Current().Header.Epoch
	}
	f.ledger.Publish(map[string][]byte{"renamed": []byte("a,b")})
	findHolders := func(path string) string {
		_, text, _ := strings.Cut(f.fetchPage(t, pathPrefix+"/dashboard/files?path="+path, http.StatusOK), "<h2>Audited holders: ")
		return text[:strings.Index(text, "</h2>")]
	}
	if actual, expected := findHolders("renamed"), findHolders("surveys/results.csv"); actual != expected || strings.HasPrefix(expected, "0") {
		t.Errorf("the later path has %q, expected %q", actual, expected)
	}
}

func TestExcludedMirrorOffersEvidenceFromAnother(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.status.Server.State, f.snapshot.Servers[2].PublicURL = "excluded", "https://verified.example"
	if body := f.fetchPage(t, pathPrefix+"/dashboard/exclusions", http.StatusOK); !strings.Contains(body, `href="https://verified.example/v1/evidence/`) || strings.Contains(body, pathPrefix+"/v1/evidence/") {
		t.Errorf("the page offers its own evidence:\n%s", body)
	}
}

func TestMirrorThatReachesMostVotersSaysThatTheArchiveCannotSave(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.freshness.IsUnconfirmed = true
	f.checkPage(t, overviewPage, "through this mirror", "!more may go offline")
	f.status.Consensus.QuorumMargin = -1
	f.checkPage(t, overviewPage, "6 of 9 voters are available, and 7 are needed", "!through this mirror")
}
