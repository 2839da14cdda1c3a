package dashboard

import (
	"html"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// checkPage requires each of texts in the page, and forbids those that start with "!".
func (f *fixture) checkPage(t *testing.T, target string, texts ...string) {
	t.Helper()
	body := html.UnescapeString(f.fetchPage(t, target, http.StatusOK))
	for _, text := range texts {
		if text, isForbidden := strings.CutPrefix(text, "!"); strings.Contains(body, text) == isForbidden {
			t.Fatalf("%s: text=%q isForbidden=%v in:\n%s", target, text, isForbidden, body)
		}
	}
}

func TestAStartingMirrorDoesNotCallTheArchiveSafe(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.status.Repair = protocol.RepairReport{IsStarting: true}
	f.checkPage(t, overviewPage, "!0 at risk", "not known yet", "!is safe")
}

func TestARepairIsInProgressBetweenReportedCopies(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.snapshot.Servers[0].Repairs, f.status.Repair.RepairCount = nil, 0
	f.checkPage(t, overviewPage, "!None is in progress", "122 still need copies")
}

func TestACutListOfFilesAtRiskSaysSo(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.checkPage(t, overviewPage, "120 more")
	f.checkPage(t, pathPrefix+"/dashboard/risk", "120 more")
}

func TestALostQuorumIsDescribedInSentences(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.status.Consensus = protocol.ConsensusReport{VoterCount: 9, QuorumSize: 7, QuorumMargin: -3, IsStalled: true, Explanation: "round 2 has no quorum: 6 of 9 voters are present"}
	f.checkPage(t, overviewPage, "!>-3", "4 of 9 voters are available, and 7 are needed. ", "!6 of 9", "3 more must return", ">4 of 9")
	f.status.Consensus.QuorumMargin, f.status.Consensus.Explanation = 0, "round 2 is in progress"
	f.checkPage(t, overviewPage, "may be delayed", "Round 2 is in progress. ")
}

func TestALaggingMirrorDoesNotJudgeSaving(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.freshness.MissingEpoch = 1300
	f.status.Consensus = protocol.ConsensusReport{VoterCount: 9, QuorumSize: 7, QuorumMargin: -3, IsStalled: true, LacksReceiptQuorum: true}
	f.checkPage(t, overviewPage, "!cannot be saved", "!may be delayed", "!must return", "Ask another mirror whether")
}

func TestAnExcludedMirrorNeverOffersItself(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.status.Server.State = "excluded"
	for _, otherURL := range []string{"", "https://verified.example.org"} {
		f.snapshot.Servers[4].PublicURL = otherURL
		for _, target := range []string{filesPage + "surveys/results.csv", filesPage + "surveys", pathPrefix + "/archive.json"} {
			f.checkPage(t, target, otherURL, "!www.example.org", "!/mirror/epochs/", "!/mirror/metalink/", "!From this mirror")
		}
	}
	f.checkPage(t, filesPage+"surveys/results.csv", `href="https://verified.example.org/epochs/1/files/surveys/results.csv" download`)
}

func TestOverviewReportsMissingReceipts(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.status.Consensus = protocol.ConsensusReport{FullOperators: []string{"first", "second"}}
	f.checkPage(t, overviewPage, "full servers of: first, second.")
	f.status.Consensus = protocol.ConsensusReport{LacksReceiptQuorum: true}
	f.checkPage(t, overviewPage, "Too few operators are online", "!full servers of")
}

func TestAnUnknownLastPassIsNotNever(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.snapshot.Servers[8].LastPassAt = time.Time{}
	f.checkPage(t, pathPrefix+"/dashboard/mirrors", "!never", ">unknown<")
}

func TestOnlyANewFileWithoutHoldersIsCalledNew(t *testing.T) {
	f := newFixture(t, 9, 9)
	for _, status := range f.snapshot.Servers {
		status.State = audit.Unverified
	}
	f.snapshot.Time = f.ledger.Current().Header.Time().Add(time.Hour)
	f.checkPage(t, filesPage+"surveys/results.csv", "!new file", "No verified mirror holds this file")
	f.snapshot.Time = f.ledger.Current().Header.Time()
	f.checkPage(t, filesPage+"surveys/results.csv", "new file", "!No verified mirror holds this file")
}

func TestAFilePageOffersTheVersionThatItShows(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.ledger.Publish(map[string][]byte{"surveys/results.csv": []byte("a,b,c")})
	f.checkPage(t, filesPage+"surveys/results.csv", `href="/mirror/epochs/3/files/surveys/results.csv" download`, "5 B", "results.csv&epoch=1")
	f.checkPage(t, filesPage+"surveys/results.csv&epoch=2", `href="/mirror/epochs/1/files/surveys/results.csv" download`,
		"/metalink/surveys/results.csv?epoch=1", "get --epoch 1 ", "(3 bytes)", "Replaced or deleted in epoch 3, 20")
}

func TestACitationUsesTheAddressOrElseAVerifiedMirror(t *testing.T) {
	f := newFixture(t, 9, 9)
	const page, suffix = filesPage + "surveys/results.csv", "/epochs/1/files/surveys/results.csv</code>"
	f.checkPage(t, page, "https://www.example.org/mirror"+suffix)
	f.status.Server.State, f.snapshot.Servers[4].PublicURL = "removed", "https://verified.example.org"
	f.checkPage(t, page, "https://verified.example.org"+suffix)
	f.snapshot.Members.Address = "https://data.example.org"
	f.checkPage(t, page, "https://data.example.org"+suffix)
}

func TestTheOverviewIsDatedAndRefreshesUntilPaused(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.checkPage(t, overviewPage, "As of "+formatTime(f.snapshot.Time), `http-equiv="refresh"`, `href="/mirror/?paused=true"`, "stays away for 30 minutes.")
	f.checkPage(t, overviewPage+"?paused=true", `!http-equiv="refresh"`, "Resume")
}

func TestAMirrorPageComparesStatedAndMeasuredLinks(t *testing.T) {
	f := newFixture(t, 9, 18)
	status, member := f.snapshot.Servers[2], &f.snapshot.Members.Servers[2]
	member.Region, member.LinkMbit = "eu", 2000
	status.Link = protocol.Link{Region: "us", LinkMbit: 60}
	status.Measured = audit.MeasuredLink{AuditorCount: 5, RoundTripMillis: 21, MaxRateMbit: 55}
	status.PublicURL, status.VerifiedSince = "https://other.example.org", f.snapshot.Time.Add(time.Hour)
	f.checkPage(t, formatMirrorPage(2), "eu, but its auditors' round trips fit us", "2,000 Mbit/s, but readers assume the measured 60",
		"up to 55 Mbit/s", "21 ms", `href="https://other.example.org/"`, formatTime(status.VerifiedSince), "!or earlier")
	status.State, status.UnverifiedSince, status.MayBeEarlier = audit.Unverified, f.snapshot.Time, true
	f.checkPage(t, formatMirrorPage(2), "https://other.example.org", `!href="https://other`, "or earlier")
}

func TestUnverifiedVotersAreNotSimplyCalledAvailable(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.checkPage(t, overviewPage, "!may already be offline")
	f.snapshot.Servers[3].State, f.snapshot.Servers[3].Cause = audit.Unverified, audit.CauseOpenChallenge
	f.checkPage(t, overviewPage, "1 unverified may already be offline")
}
