package accounting

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

const today = usage.Day(20_000)

// createOperator returns an operator with serverCount servers.
func createOperator(name string, serverCount int) *operatorAccount {
	operator := &operatorAccount{name: name}
	for index := range serverCount {
		id := signing.PublicKey(signing.HashBytes("test", fmt.Append(nil, name, " ", index)))
		operator.servers = append(operator.servers, &serverAccount{Server: report.Server{ID: id, Name: fmt.Sprint(index), Operator: name}, isActive: true, measureTime: history.Timeline{}.Measure})
	}
	return operator
}

func parseRoute(route string) (from, to usage.Day, _ error) {
	parsed, _ := url.Parse(route)
	from, fromErr := usage.ParseDay(parsed.Query().Get("from"))
	to, toErr := usage.ParseDay(parsed.Query().Get("to"))
	return from, to, errors.Join(fromErr, toErr)
}

// answerRoute returns statement with counts on each day of route.
func answerRoute(route string, statement usage.Statement, counts map[string]usage.Counts) ([]byte, error) {
	from, to, err := parseRoute(route)
	for range to - from + 1 {
		statement.AppendDay(counts, usage.Minutes{})
	}
	return signing.Encode(statement), err
}

func TestLiarsAndSilentServersDoNotBreakTheReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dayCount = 40
		operators := []*operatorAccount{
			createOperator("honest", 2), createOperator("inflating", 700), createOperator("silent", 700), createOperator("impossible", 1), createOperator("copying", 1), createOperator("new", 1),
		}
		fetch := func(_ context.Context, server report.Server, route string, _ int64) ([]byte, error) {
			statement, counts := usage.Statement{Server: server.ID, FreeBytes: 5}, map[string]usage.Counts{"a": {DownloadCount: 1, ByteCount: 10}}
			switch server.Operator {
			case "inflating":
				statement.FreeBytes, counts = 1<<58, map[string]usage.Counts{"invented" + server.Name: {ByteCount: 1e15}}
			case "silent":
				time.Sleep(requestTimeout)
				return nil, errors.New("timeout")
			case "impossible":
				counts["b"] = usage.Counts{DownloadCount: math.MaxInt64}
			case "copying":
				statement.Server = operators[0].servers[0].ID
			case "new":
				statement.FirstCountedDay, counts = today+1, nil
			}
			return answerRoute(route, statement, counts)
		}
		totals, startedAt := newTotals(today-dayCount+1, today, []string{"a", "b", "a"}), time.Now()
		collectStatements(t.Context(), fetch, operators, totals)
		actual := totals.describe(operators)
		if elapsed := time.Since(startedAt); elapsed > 90*time.Second {
			t.Errorf("elapsed = %v", elapsed)
		}
		expected := []report.DataSetUsage{{DataSet: "a", DownloadCount: 2 * dayCount, ByteCount: 20 * dayCount}, {ByteCount: math.MaxInt64}}
		if !slices.Equal(actual.DataSets, expected) || len(actual.Days) != 2*dayCount || len(actual.MissingServers) != 702 || *actual.ByteCount != math.MaxInt64 {
			t.Errorf("dataSets=%+v dayRowCount=%d missingCount=%d, expected %+v", actual.DataSets, len(actual.Days), len(actual.MissingServers), expected)
		}
		if honest := actual.Operators[0]; *honest.ServedBytes != 20*dayCount || *honest.FreeBytes != 10 || honest.AnsweredCount != 2 || *actual.Operators[1].FreeBytes != math.MaxInt64 {
			t.Errorf("operators = %+v", actual.Operators[:2])
		}
		for _, row := range actual.Operators[2:] {
			if row.ServedBytes != nil || row.DownloadCount != nil || (row.FreeBytes != nil) != (row.Operator == "new") {
				t.Errorf("operator=%+v, expected unknown numbers", row)
			}
		}
	})
}

func TestServerThatHasLostCountsIsNamed(t *testing.T) {
	const dayCount = 2 * usage.MaxDayCount
	noon := today.Start().Add(12 * time.Hour)
	// Each server lacks the counts of one period. Those whose names start with "stopped" or "new" were verified for a minute of it.
	gaps := map[string][2]time.Time{
		"wiped": {{}, (today - 1).Start()}, "new": {{}, (today - 1).Start()}, "idle": {},
		"restored": {(today - 3).Start(), (today - 1).Start()}, "stopped": {(today - 3).Start(), (today - 1).Start()},
		"restored today": {noon, noon.Add(11 * time.Minute)}, "stopped today": {noon, noon.Add(time.Hour)},
	}
	var operators []*operatorAccount
	for _, name := range slices.Sorted(maps.Keys(gaps)) {
		operators = append(operators, createOperator(name, 1))
		operators[len(operators)-1].servers[0].measureTime = func(start, end time.Time) (observed, verified time.Duration) {
			if name == "new" || strings.HasPrefix(name, "stopped") {
				return end.Sub(start), time.Minute
			}
			return end.Sub(start), end.Sub(start)
		}
	}
	totals := newTotals(today-dayCount+1, today, nil)
	collectStatements(t.Context(), func(_ context.Context, server report.Server, route string, _ int64) ([]byte, error) {
		statement, gap := usage.Statement{Server: server.ID}, gaps[server.Operator]
		if gap[0].IsZero() {
			statement.FirstCountedDay = usage.GetDay(gap[1])
		}
		from, to, err := parseRoute(route)
		for day := from; day <= to; day++ {
			var minutes usage.Minutes
			for instant := day.Start(); usage.GetDay(instant) == day; instant = instant.Add(time.Minute) {
				if instant.Before(gap[0]) || !instant.Before(gap[1]) {
					minutes.Add(usage.GetMinute(instant))
				}
			}
			statement.AppendDay(nil, minutes)
		}
		return signing.Encode(statement), err
	}, operators, totals)
	var actual []string
	for _, server := range totals.describe(operators).MissingServers {
		actual = append(actual, server.Operator+": "+server.Reason)
	}
	expected := []string{
		"restored: it has lost counts of dayCount=2 on which it was verified, from 2024-10-01 to 2024-10-02",
		"restored today: it has lost counts of dayCount=1 on which it was verified, from 2024-10-04 to 2024-10-04",
		"wiped: it has lost counts of dayCount=60 on which it was verified, from 2024-08-04 to 2024-10-02",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("missing servers = %q, expected %q", actual, expected)
	}
}

// BenchmarkLargeReport sums 30 days in which each of 1,300 servers has served each of 10,000 data sets. It uses no network.
func BenchmarkLargeReport(b *testing.B) {
	var dataSets []string
	var statement usage.Statement
	counts := map[string]usage.Counts{}
	for index := range 10_000 {
		dataSets = append(dataSets, fmt.Sprintf("surveys/%05d", index))
		counts[dataSets[index]] = usage.Counts{DownloadCount: 290, ByteCount: 290 << 20}
	}
	for range 30 {
		statement.AppendDay(counts, usage.Minutes{})
	}
	b.SetBytes(1300 * int64(len(signing.Encode(statement))))
	for b.Loop() {
		operators := []*operatorAccount{createOperator("sybil", 700)}
		for index := range 150 {
			operators = append(operators, createOperator(fmt.Sprint(index), 4))
		}
		totals := newTotals(today-29, today, dataSets)
		collectStatements(b.Context(), func(_ context.Context, server report.Server, _ string, _ int64) ([]byte, error) {
			own := statement
			own.Server = server.ID
			return signing.Encode(own), nil
		}, operators, totals)
		if actual := totals.describe(operators); *actual.DownloadCount != 1300*30*10_000*290 {
			b.Fatalf("downloadCount = %d", *actual.DownloadCount)
		}
	}
}
