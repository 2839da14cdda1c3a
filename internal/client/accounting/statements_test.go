package accounting

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

const today = usage.Day(20_000)

// createOperator returns an operator with serverCount servers.
func createOperator(name string, serverCount int) *operatorAccount {
	operator := &operatorAccount{name: name}
	for index := range serverCount {
		id := signing.PublicKey(signing.HashBytes("test", fmt.Append(nil, name, " ", index)))
		operator.servers = append(operator.servers, &serverAccount{Server: report.Server{ID: id, Name: fmt.Sprint(index), Operator: name}, isActive: true})
	}
	return operator
}

// answerRoute returns statement with counts on each day of route.
func answerRoute(route string, statement usage.Statement, counts map[string]usage.Counts) ([]byte, error) {
	parsed, _ := url.Parse(route)
	from, fromErr := usage.ParseDay(parsed.Query().Get("from"))
	to, toErr := usage.ParseDay(parsed.Query().Get("to"))
	for range to - from + 1 {
		statement.AppendDay(counts)
	}
	return signing.Encode(statement), errors.Join(fromErr, toErr)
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

func TestServerThatHasLostDaysIsNamed(t *testing.T) {
	statements := map[string]usage.Statement{
		"wiped": {FirstCountedDay: today - 1}, "restored": {UnrecordedDays: 0b110}, "new": {FirstCountedDay: today - 1}, "stopped": {UnrecordedDays: 0b110}, "idle": {},
	}
	var operators []*operatorAccount
	for _, name := range slices.Sorted(maps.Keys(statements)) {
		operators = append(operators, createOperator(name, 1))
	}
	totals := newTotals(today-4, today, nil)
	collectStatements(t.Context(), func(_ context.Context, server report.Server, route string, _ int64) ([]byte, error) {
		statement := statements[server.Operator]
		statement.Server = server.ID
		return answerRoute(route, statement, nil)
	}, operators, totals)
	for _, operator := range operators {
		operator.servers[0].checkDays(today-4, today, func(start, end time.Time) (observed, verified time.Duration) {
			if operator.name == "new" || operator.name == "stopped" {
				return end.Sub(start), time.Minute
			}
			return end.Sub(start), end.Sub(start)
		})
	}
	var actual []string
	for _, server := range totals.describe(operators).MissingServers {
		actual = append(actual, server.Operator+": "+server.Reason)
	}
	expected := []string{
		"restored: it has lost its counts of dayCount=2 on which it was verified, from 2024-10-01 to 2024-10-02",
		"wiped: it has lost its counts of dayCount=3 on which it was verified, from 2024-09-30 to 2024-10-02",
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
		statement.AppendDay(counts)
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
