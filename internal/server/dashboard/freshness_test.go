package dashboard

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func TestEveryPageWarnsOfAnUnreliableView(t *testing.T) {
	f := newFixture(t, 9, 18)
	for _, test := range []struct {
		freshness       protocol.Freshness
		state, expected string
	}{
		{protocol.Freshness{IsUnconfirmed: true}, "verified", "This mirror reaches too few voters"},
		{protocol.Freshness{MissingEpoch: 1300}, "verified", "It has not stored epoch 1300"},
		{protocol.Freshness{}, "excluded", "This mirror is excluded"},
		{protocol.Freshness{}, "", "This mirror is not admitted"},
		{protocol.Freshness{}, "verified", ""},
	} {
		f.freshness, f.status.Server.State = test.freshness, test.state
		for _, page := range pages {
			body := f.fetchPage(t, page.target, page.status)
			if !strings.Contains(body, test.expected) || strings.Contains(body, "view may be wrong") != (test.expected != "") {
				t.Errorf("page=%s: expected warning=%q", page.name, test.expected)
			}
		}
	}
}

func TestCutOffMirrorStatesNothingAboutTheArchive(t *testing.T) {
	f := newFixture(t, 9, 9)
	for _, status := range f.snapshot.Servers {
		status.State = audit.Unverified
	}
	f.snapshot.Time = f.ledger.Current().Header.Time().Add(time.Hour)
	f.freshness.IsUnconfirmed, f.status.Consensus.QuorumMargin = true, -6
	f.checkPage(t, filesPage+"surveys/results.csv", "!No verified mirror holds", "!>current<", "latest as of epoch")
	f.checkPage(t, filesPage+"surveys", "!>at risk<")
	f.checkPage(t, overviewPage, "!Reads, audits and repair continue", "!<h2>122 files", "through this mirror")
	f.confirmLedger = func() error { return errors.New("too few voters") }
	if body := f.fetchPage(t, filesPage+"absent", http.StatusServiceUnavailable); !strings.Contains(body, "view may be wrong") {
		t.Errorf("the error page has no warning:\n%s", body)
	}
}

func TestFullMirrorHasARemedy(t *testing.T) {
	f := newFixture(t, 9, 18)
	f.snapshot.Servers[0].Full, f.snapshot.Servers[0].Remedy = true, "No action is needed."
	f.checkPage(t, formatMirrorPage(0), "!No action is needed", "Free disk space")
}
