package dashboard

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// buildView returns ten days in which the first and the last server are offline outageCount times, for 6 hours in all, up to 12 hours ago.
func buildView(snapshot *audit.Snapshot, outageCount int) *history.View {
	servers := audit.DescribeServers(snapshot, snapshot.Servers...)
	var tracker history.Tracker
	observe := func(age time.Duration, isOutage bool) {
		current := history.Observation{UnixMilli: snapshot.Time.Add(-age).UnixMilli(), Servers: []report.Server{servers[0], servers[len(servers)-1]}, Consensus: report.Consensus{QuorumSize: 7}}
		for index := range current.Servers {
			if current.Servers[index].State, current.Servers[index].Cause = "verified", "offline"; isOutage {
				current.Servers[index].State, current.Consensus.QuorumMargin, current.Repair.AtRiskFileCount = "unverified", -2, 7044
			}
		}
		tracker.Observe(current)
	}
	observe(240*time.Hour, false)
	step := 6 * time.Hour / time.Duration(outageCount)
	for index := outageCount; index > 0; index-- {
		observe(12*time.Hour+time.Duration(2*index-1)*step, true)
		observe(12*time.Hour+time.Duration(2*index-2)*step, false)
	}
	observe(0, false)
	return history.CollectView(history.Query{
		Servers: servers, Policy: membership.DefaultPolicy(), Since: snapshot.Time.AddDate(0, 0, -30), Now: snapshot.Time,
		FetchLog: func(server report.Server, _ string) ([]byte, error) {
			if server.ID == servers[2].ID {
				return nil, errors.New("dial tcp 10.0.0.1: refused")
			}
			return history.Log{Observer: server.ID, StartMilli: tracker.Events[0].UnixMilli, UntilMilli: tracker.UntilMilli, Events: tracker.Events}.Encode(), nil
		},
	})
}

func TestEventPagesListEveryOutageOnce(t *testing.T) {
	const outageCount, target = eventPageSize/2 + 1, pathPrefix + "/dashboard/events"
	f := newFixture(t, 9, 18)
	f.view = buildView(f.snapshot, outageCount)
	bodies := f.fetchAllPages(t, target)
	for text, expected := range map[string]int{"The quorum was lost, with 5 voters": outageCount, "became unverified": 0, "No log came from": 3, "10.0.0.1": 0} {
		if actual := strings.Count(bodies, text); actual != expected {
			t.Errorf("the pages have %q %d times, expected %d", text, actual, expected)
		}
	}
	f.fetchPage(t, target+"?page=x", http.StatusBadRequest)
}

func TestMirrorPageStatesItsAvailabilityOrThatItIsUnknown(t *testing.T) {
	f := newFixture(t, 9, 18)
	f.checkPage(t, formatMirrorPage(17), "Last 30 days:</strong> verified for 97.50% of the 240h0m0s observed", "became unverified (offline)")
	f.checkPage(t, formatMirrorPage(5), "Last 30 days:</strong> unknown")
}
