package history

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestPeriodEndsIfMostLogsWithItsStartSaySo(t *testing.T) {
	servers := createServers(5)
	getMilli := func(seconds int) int64 { return origin.Add(time.Duration(seconds) * time.Second).UnixMilli() }
	for endCount, expected := range map[int]string{3: "map[files_at_risk:1 files_safe:1]", 2: "map[files_at_risk:1 files_safe:1]", 1: "map[files_at_risk:1]"} {
		logs := map[signing.PublicKey]Log{}
		for index, server := range servers {
			// The first three see the risk before any log is reliable, and its end when only the other two are.
			events := []Event{{UnixMilli: getMilli(0), Kind: report.EventObserverStarted, IsInitial: true}}
			if index < 3 {
				events = []Event{{UnixMilli: getMilli(10), Kind: report.EventObserverStarted, IsInitial: true}, {UnixMilli: getMilli(115), Kind: report.EventFilesAtRisk, Count: 88}}
			}
			if index < endCount {
				events = append(events, Event{UnixMilli: getMilli(125), Kind: report.EventFilesSafe, Count: 88})
			}
			logs[server.ID] = Log{Observer: server.ID, StartMilli: events[0].UnixMilli, UntilMilli: getMilli(6000), Events: events}
		}
		if actual := countKinds(collectLogs(servers, logs, origin)); actual != expected {
			t.Errorf("endCount=%d: the events are %s, expected %s", endCount, actual, expected)
		}
	}
}

func TestKnownIssuePastCountDependsOnTheLogsThatAnswer(t *testing.T) {
	servers, logs := createServers(3), map[signing.PublicKey]Log{}
	for index, count := range []int64{84, 212, 212} {
		events := []Event{{UnixMilli: origin.UnixMilli(), Kind: report.EventObserverStarted, IsInitial: true}, {UnixMilli: origin.Add(time.Hour).UnixMilli(), Kind: report.EventFilesAtRisk, Count: count}}
		logs[servers[index].ID] = Log{Observer: servers[index].ID, StartMilli: origin.UnixMilli(), UntilMilli: origin.Add(100 * time.Minute).UnixMilli(), Events: events}
	}
	expected := collectLogs(servers, logs, origin).Events.Events[0].Count
	delete(logs, servers[2].ID)
	actual := collectLogs(servers, logs, origin).Events.Events[0].Count
	knownissue.ExpectFailure(t, actual == expected, "count=%d without one log, and %d with it", actual, expected)
}
