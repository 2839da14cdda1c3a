package history

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

var origin = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func createServers(count int) (servers []report.Server) {
	for index := range count {
		servers = append(servers, report.Server{ID: signing.PublicKey{1, byte(index), byte(index >> 8)}, Name: "s", Operator: strconv.Itoa(index), State: "verified", PublicURL: "http://s"})
	}
	return servers
}

// simulateOutage returns the logs of 100 minutes, in which the first absentCount of servers are down or cut off from minute 40 to minute 60.
func simulateOutage(servers []report.Server, absentCount int, isCutOff bool) map[signing.PublicKey]Log {
	logs := map[signing.PublicKey]Log{}
	for self := range servers {
		var tracker Tracker
		for minute := range 101 {
			isOutage, isAbsent := 40 <= minute && minute < 60, self < absentCount
			if isOutage && isAbsent && !isCutOff {
				tracker.hasStarted = false
				continue
			}
			current, heardCount := Observation{UnixMilli: origin.Add(time.Duration(minute)*time.Minute + time.Duration(self)*time.Second).UnixMilli(), Servers: slices.Clone(servers)}, len(servers)
			for index := range servers {
				if isOutage && (index < absentCount) != isAbsent {
					current.Servers[index].State, current.Servers[index].Cause, heardCount = "unverified", "offline", heardCount-1
				}
			}
			current.IsIsolated = 2*heardCount < len(servers)
			current.Consensus = report.Consensus{QuorumSize: 7, QuorumMargin: heardCount - 7}
			if heardCount < 7 {
				current.Repair.AtRiskFileCount = 7044
			}
			tracker.Observe(current)
		}
		logs[servers[self].ID] = Log{Observer: servers[self].ID, StartMilli: tracker.Events[0].UnixMilli, UntilMilli: tracker.UntilMilli, Events: tracker.Events}
	}
	return logs
}

func collectLogs(servers []report.Server, logs map[signing.PublicKey]Log, since time.Time) *View {
	return CollectView(Query{
		Servers: servers, Policy: membership.DefaultPolicy(), Since: since, Now: origin.Add(101 * time.Minute),
		FetchLog: func(server report.Server, route string) ([]byte, error) {
			log, isKnown := logs[server.ID]
			sinceMilli, err := strconv.ParseInt(strings.TrimPrefix(route, Route+"?since="), 10, 64)
			if !isKnown {
				err = errors.New("refused")
			}
			log.Events = Trim(log.Events, sinceMilli)
			return log.Encode(), err
		},
	})
}

func countKinds(view *View) string {
	counts := map[report.EventKind]int{}
	for _, event := range view.Events.Events {
		counts[event.Kind]++
	}
	return fmt.Sprint(counts)
}

func measureMinutes(view *View, server report.Server) [2]int {
	observed, verified := view.BuildTimeline(server.ID).Measure(origin, origin.Add(100*time.Minute))
	return [2]int{int(observed.Round(time.Minute).Minutes()), int(verified.Round(time.Minute).Minutes())}
}

func TestMergedLogsShowWhatHappenedToTheMesh(t *testing.T) {
	const archiveKinds = "files_at_risk:1 files_safe:1 "
	for _, test := range []struct {
		name          string
		absentCount   int
		isCutOff      bool
		expectedKinds string
		// expectedMinutes are the observed and the verified ones of the first server.
		expectedMinutes [2]int
	}{
		{"two are cut off", 2, true, "server_left:2 server_returned:2", [2]int{100, 80}},
		{"four are cut off", 4, true, archiveKinds + "quorum_lost:1 quorum_restored:1 server_left:4 server_returned:4", [2]int{100, 80}},
		{"four are down", 4, false, archiveKinds + "quorum_lost:1 quorum_restored:1 server_left:4 server_returned:4", [2]int{100, 80}},
		{"seven are down", 7, false, archiveKinds + "observer_isolated:1 observer_reconnected:1 observer_started:1 observer_stopped:1 " +
			"quorum_lost:1 quorum_restored:1 server_left:7 server_returned:7", [2]int{100, 80}},
		{"all are down", 9, false, "observer_started:1 observer_stopped:1", [2]int{79, 79}},
	} {
		servers := createServers(9)
		view := collectLogs(servers, simulateOutage(servers, test.absentCount, test.isCutOff), origin.Add(10*time.Minute))
		if actual := countKinds(view); actual != "map["+test.expectedKinds+"]" {
			t.Errorf("%s: kinds = %s, expected %s", test.name, actual, test.expectedKinds)
		}
		if actual := measureMinutes(view, servers[0]); actual != test.expectedMinutes {
			t.Errorf("%s: minutes = %v, expected %v", test.name, actual, test.expectedMinutes)
		}
	}
}

func TestOneLiarNeitherHidesNorInventsAnOutage(t *testing.T) {
	servers := createServers(9)
	for absentCount, falseCount := range map[int]int{4: 0, 0: 4, 6: 0} {
		logs := simulateOutage(servers, absentCount, false)
		honest := collectLogs(servers, logs, origin)
		logs[servers[8].ID] = simulateOutage(servers, falseCount, false)[servers[8].ID]
		actual := collectLogs(servers, logs, origin)
		if countKinds(actual) != countKinds(honest) || measureMinutes(actual, servers[0]) != measureMinutes(honest, servers[0]) {
			t.Errorf("absentCount=%d: kinds=%s minutes=%v, expected %s %v", absentCount, countKinds(actual), measureMinutes(actual, servers[0]), countKinds(honest), measureMinutes(honest, servers[0]))
		}
	}
}

func TestInvalidLogsAreNamedAndUnobservedTimeIsUnknown(t *testing.T) {
	servers := createServers(4)
	logs := simulateOutage(servers, 0, false)
	unordered := logs[servers[1].ID]
	unordered.Events[0].UnixMilli++
	view := collectLogs(servers, map[signing.PublicKey]Log{servers[0].ID: logs[servers[3].ID], servers[1].ID: unordered}, origin)
	if len(view.MissingObservers) != 4 || !view.RecordedSince.IsZero() || measureMinutes(view, servers[0]) != [2]int{} {
		t.Errorf("events = %+v, expected no observer", view.Events)
	}
}

func TestFlappingServersDisplaceOnlyTheirOwnEvents(t *testing.T) {
	servers := createServers(701)
	events := []Event{{Kind: report.EventQuorumLost}, {Kind: report.EventServerLeft, Server: servers[0].ID}, {Kind: report.EventServerReturned, Server: servers[0].ID}}
	for index := range 2 * maxServerEventCount {
		events = append(events, Event{UnixMilli: int64(index), Kind: report.EventServerLeft, Server: servers[1+index%700].ID, Cause: "awaiting_audit"})
	}
	kept := Trim(events, 0)
	if len(kept) > maxServerEventCount || len(kept) < maxServerEventCount-700 || !slices.Equal(kept[:3], events[:3]) || kept[len(kept)-1] != events[len(events)-1] {
		t.Errorf("Trim kept eventCount=%d, starting with %+v", len(kept), kept[:3])
	}
	if actual := len(Log{Events: kept}.Encode()); actual > MaxLogBytes {
		t.Errorf("a full log has byteCount=%d, expected at most %d", actual, MaxLogBytes)
	}
}

func TestRiskIsRecordedWhenItDoublesAndEndsWithItsPeak(t *testing.T) {
	var tracker Tracker
	var actual []string
	for index, fileCount := range []int64{0, 10, 15, 20, 39, 5, 0, 1} {
		for _, event := range tracker.Observe(Observation{UnixMilli: int64(index), Repair: report.Repair{AtRiskFileCount: fileCount, RepairCount: index / 4}}) {
			actual = append(actual, fmt.Sprint(event.Kind, " ", event.Count))
		}
	}
	expected := []string{"observer_started 0", "files_at_risk 10", "files_at_risk 20", "repair_started 39", "files_safe 39", "files_at_risk 1", "repair_started 1"}
	if !slices.Equal(actual, expected) {
		t.Errorf("events = %q, expected %q", actual, expected)
	}
}

func FuzzCollectView(f *testing.F) {
	servers := createServers(3)
	logs := simulateOutage(servers, 1, false)
	f.Add(logs[servers[0].ID].Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		view := CollectView(Query{Servers: servers, Policy: membership.DefaultPolicy(), Since: origin, Now: origin.Add(2 * time.Hour), FetchLog: func(server report.Server, _ string) ([]byte, error) {
			if server.ID == servers[0].ID {
				return encoded, nil
			}
			return logs[server.ID].Encode(), nil
		}})
		if minutes := measureMinutes(view, servers[0]); minutes[1] < 0 || minutes[1] > minutes[0] || minutes[0] > 100 {
			t.Errorf("minutes = %v", minutes)
		}
	})
}

// BenchmarkLargeView merges nine full logs of 1,300 servers, and measures the availability of each.
func BenchmarkLargeView(b *testing.B) {
	servers, events := createServers(1300), []Event{{Kind: report.EventObserverStarted}}
	for index := range maxServerEventCount {
		kind := []report.EventKind{report.EventServerLeft, report.EventServerReturned}[index/len(servers)%2]
		events = append(events, Event{UnixMilli: origin.UnixMilli() + int64(index)*60, Kind: kind, Server: servers[index%len(servers)].ID})
	}
	logs := map[signing.PublicKey][]byte{}
	for _, server := range servers[:MaxObserverCount] {
		logs[server.ID] = Log{Observer: server.ID, UntilMilli: origin.Add(time.Hour * 2).UnixMilli(), Events: events}.Encode()
	}
	for b.Loop() {
		view := CollectView(Query{Servers: servers, Policy: membership.DefaultPolicy(), Since: origin, Now: origin.Add(2 * time.Hour),
			FetchLog: func(server report.Server, _ string) ([]byte, error) { return logs[server.ID], nil }})
		for _, server := range servers {
			view.BuildTimeline(server.ID)
		}
		if len(view.Events.Events) < maxServerEventCount-len(servers) {
			b.Fatalf("eventCount = %d", len(view.Events.Events))
		}
	}
}
