package accounting

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

// totals sums statements by day and data set. Its memory depends only on the days and on the manifest. It is safe for concurrent use.
type totals struct {
	firstDay, lastDay usage.Day
	// dataSets is sorted, so its first name is [usage.NoDataSet].
	dataSets []string
	indexes  map[string]int
	days     []dayTotals
}

type dayTotals struct {
	mutex sync.Mutex
	// counts has the indexes of dataSets, or is nil without reads.
	counts []usage.Counts
}

func newTotals(firstDay, lastDay usage.Day, dataSets []string) *totals {
	dataSets = append(dataSets, usage.NoDataSet)
	slices.Sort(dataSets)
	t := &totals{firstDay: firstDay, lastDay: lastDay, dataSets: slices.Compact(dataSets), indexes: map[string]int{}, days: make([]dayTotals, lastDay-firstDay+1)}
	for index, name := range t.dataSets {
		t.indexes[name] = index
	}
	return t
}

// addStatement returns the sum of statement, whose first day is from. A name that the manifest lacks counts as no data set.
func (t *totals) addStatement(statement *usage.Statement, from usage.Day) (sum usage.Counts) {
	indexes := make([]int, len(statement.DataSets))
	for index, name := range statement.DataSets {
		indexes[index] = t.indexes[name]
	}
	for dayIndex, rows := range statement.Days {
		day := &t.days[int(from-t.firstDay)+dayIndex]
		day.mutex.Lock()
		if day.counts == nil && len(rows) > 0 {
			day.counts = make([]usage.Counts, len(t.dataSets))
		}
		_ = statement.VisitRows(dayIndex, func(dataSetIndex int, counts usage.Counts) { // ParseStatement has checked the rows.
			cell := &day.counts[indexes[dataSetIndex]]
			*cell, sum = cell.Add(counts), sum.Add(counts)
		})
		day.mutex.Unlock()
	}
	return sum
}

// describe returns the report without the audited bytes and the availability. Its Operators has the indexes of operators.
func (t *totals) describe(operators []*operatorAccount) report.Usage {
	result := report.Usage{
		From: t.firstDay.String(), To: t.lastDay.String(), Notice: report.UsageNotice,
		DataSets: []report.DataSetUsage{}, Days: []report.DataSetUsage{}, MissingServers: []report.MissingServer{},
	}
	appendRows := func(rows []report.DataSetUsage, day string, cells []usage.Counts) []report.DataSetUsage {
		for index, counts := range cells {
			if counts != (usage.Counts{}) {
				rows = append(rows, report.DataSetUsage{Day: day, DataSet: t.dataSets[index], DownloadCount: counts.DownloadCount, ByteCount: counts.ByteCount})
			}
		}
		return rows
	}
	var sum usage.Counts
	byDataSet := make([]usage.Counts, len(t.dataSets))
	for dayIndex := range t.days {
		result.Days = appendRows(result.Days, (t.firstDay + usage.Day(dayIndex)).String(), t.days[dayIndex].counts)
		for index, counts := range t.days[dayIndex].counts {
			byDataSet[index], sum = byDataSet[index].Add(counts), sum.Add(counts)
		}
	}
	result.DataSets = appendRows(result.DataSets, "", byDataSet)
	slices.SortStableFunc(result.DataSets, func(a, b report.DataSetUsage) int { return cmp.Compare(b.DownloadCount, a.DownloadCount) })
	countedSince := t.lastDay + 1
	for _, operator := range operators {
		result.Operators = append(result.Operators, t.describeOperator(operator))
		for _, server := range operator.servers {
			if server.hasAnswered {
				countedSince = min(countedSince, server.firstCountedDay)
			}
			if server.err != nil {
				result.MissingServers = append(result.MissingServers, report.MissingServer{ServerName: history.GetName(server.Server), Reason: fmt.Sprintf("%.200s", server.err)})
			}
		}
	}
	if countedSince <= t.lastDay {
		result.CountedSince, result.DownloadCount, result.ByteCount = countedSince.String(), &sum.DownloadCount, &sum.ByteCount
	}
	return result
}

func (t *totals) describeOperator(operator *operatorAccount) report.OperatorUsage {
	row, countedSince := report.OperatorUsage{Operator: operator.name}, t.firstDay
	var sum usage.Counts
	var freeBytes int64
	for _, server := range operator.servers {
		if server.isActive {
			row.ServerCount++
		}
		if server.err == nil {
			row.AnsweredCount++
		}
		if !server.hasAnswered {
			continue
		}
		freeBytes += min(server.freeBytes, math.MaxInt64-freeBytes)
		row.FreeBytes, sum, countedSince = &freeBytes, sum.Add(server.counts), max(countedSince, server.firstCountedDay)
		if server.firstCountedDay <= t.lastDay {
			row.DownloadCount, row.ServedBytes = &sum.DownloadCount, &sum.ByteCount
		}
	}
	if countedSince > t.firstDay && row.ServedBytes != nil {
		row.CountedSince = countedSince.String()
	}
	return row
}
