package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// The sizes of docs/design/storage.md, for 150 voters.
const (
	// entryBytes is 0.3 KB and twice a path of 60 bytes.
	entryBytes       = 420
	certificateBytes = 8900
	voterChangeBytes = 14_000
	// fixedLedgerBytes covers Pebble's logs and the replaced manifest pages.
	fixedLedgerBytes = 18 << 20
	// liveLedgerShare is the share of the ledger that is not deleted values.
	liveLedgerShare = 0.7
	// maxCacheBytes is the default of cache.size, which the soak keeps.
	maxCacheBytes = 256 << 20
)

// growthRule limits the growth of a resource from one window to a later one. Each server counts
// with its median in the window.
type growthRule struct {
	resource       resource
	earlier, later int
	// meanPercent limits the mean over the servers, and serverPercent each server.
	meanPercent, serverPercent float64
	// bytesPerEpoch is allowed in addition for each epoch between the windows.
	bytesPerEpoch float64
}

// listGrowthRules returns the definition of "levels off". Windows 0 and 1 have writes, and 3 and 4 have none.
func listGrowthRules() []growthRule {
	rules := []growthRule{
		{resource: objectBytes, earlier: 3, later: 4, meanPercent: 1, serverPercent: 25},
		{resource: ledgerBytes, earlier: 3, later: 4, meanPercent: 2, serverPercent: 25, bytesPerEpoch: voterChangeBytes},
		{resource: otherBytes, earlier: 3, later: 4, meanPercent: 5, serverPercent: 50},
	}
	for _, resource := range []resource{residentBytes, goroutineCount, descriptorCount} {
		for _, windows := range [][2]int{{0, 1}, {3, 4}, {0, 4}} {
			rules = append(rules, growthRule{resource: resource, earlier: windows[0], later: windows[1], meanPercent: 10, serverPercent: 50})
		}
	}
	return rules
}

// windowMedians holds one server's median of each resource in each window.
type windowMedians [windowCount][resourceCount]float64

// judgeResources returns a table of each window's mean and maximum over the servers, and the violated rules.
func judgeResources(samples []resourceSample, firstOffset, windowDuration time.Duration) (table string, violations []string) {
	series := map[string]*[windowCount][resourceCount][]float64{}
	for _, sample := range samples {
		if series[sample.server] == nil {
			series[sample.server] = new([windowCount][resourceCount][]float64)
		}
		if window := (sample.offset - firstOffset) / windowDuration; sample.offset >= firstOffset && window < windowCount {
			for resource, value := range sample.values {
				series[sample.server][window][resource] = append(series[sample.server][window][resource], value)
			}
		}
	}
	if len(series) == 0 {
		return "", []string{"there is no resource sample"}
	}
	var means, maxima windowMedians
	for _, server := range slices.Sorted(maps.Keys(series)) {
		var medians windowMedians
		for window := range windowCount {
			for resource, values := range series[server][window] {
				if len(values) == 0 {
					return "", []string{fmt.Sprintf("%s has no sample in window %d", server, window)}
				}
				slices.Sort(values)
				medians[window][resource] = values[len(values)/2]
				means[window][resource] += medians[window][resource] / float64(len(series))
				maxima[window][resource] = max(maxima[window][resource], values[len(values)-1])
			}
		}
		violations = append(violations, medians.listViolations(server, func(rule growthRule) float64 { return rule.serverPercent })...)
		for window, values := range series[server] {
			if peak := slices.Max(values[cacheBytes]); peak > maxCacheBytes {
				violations = append(violations, fmt.Sprintf("%s: cache_bytes=%.0f in window %d exceeds cache.size=%d", server, peak, window, maxCacheBytes))
			}
		}
		last := medians[windowCount-1]
		if bound := (last[entryCount]*entryBytes + last[epochNumber]*certificateBytes + fixedLedgerBytes) / liveLedgerShare; last[ledgerBytes] > bound {
			violations = append(violations, fmt.Sprintf("%s: ledger_bytes=%.0f exceeds the documented bound of %.0f", server, last[ledgerBytes], bound))
		}
	}
	violations = append(violations, means.listViolations("mean", func(rule growthRule) float64 { return rule.meanPercent })...)
	for resource, name := range resourceNames {
		table += fmt.Sprintf("%-15s", name)
		for window := range windowCount {
			table += fmt.Sprintf("%24s", fmt.Sprintf("%.0f (%.0f)", means[window][resource], maxima[window][resource]))
		}
		table += "\n"
	}
	return table, violations
}

func (m windowMedians) listViolations(subject string, getPercent func(growthRule) float64) (violations []string) {
	for _, rule := range listGrowthRules() {
		earlier, later := m[rule.earlier], m[rule.later]
		limit := earlier[rule.resource]*(1+getPercent(rule)/100) + rule.bytesPerEpoch*(later[epochNumber]-earlier[epochNumber])
		if later[rule.resource] > limit {
			violations = append(violations, fmt.Sprintf("%s: %s grew from %.0f in window %d to %.0f in window %d, expected at most %.0f",
				subject, resourceNames[rule.resource], earlier[rule.resource], rule.earlier, later[rule.resource], rule.later, limit))
		}
	}
	return violations
}

func TestJudgeResourcesReportsTheGrowthOfEachResource(t *testing.T) {
	judgeSeries := func(edit func(minute int, values *[resourceCount]float64)) string {
		var samples []resourceSample
		for minute := range 10 * windowCount {
			values := [resourceCount]float64{140e6, 250, 1000, 50e6, 50e6, 1e5, 2000, 45_000}
			edit(minute, &values)
			samples = append(samples, resourceSample{offset: time.Duration(minute) * time.Minute, server: "server-000", values: values})
		}
		_, violations := judgeResources(samples, 0, 10*time.Minute)
		return strings.Join(violations, "\n")
	}
	if actual := judgeSeries(func(int, *[resourceCount]float64) {}); actual != "" {
		t.Errorf("constant resources have the violations %q, expected none", actual)
	}
	for resource := range epochNumber {
		actual := judgeSeries(func(minute int, values *[resourceCount]float64) { values[resource] *= 1 + float64(minute)/100 })
		if expected := "mean: " + resourceNames[resource] + " grew"; !strings.Contains(actual, expected) {
			t.Errorf("growth of 1%% a minute has the violations %q, expected %q", actual, expected)
		}
	}
	if actual := judgeSeries(func(_ int, values *[resourceCount]float64) { values[ledgerBytes] *= 2 }); !strings.Contains(actual, "documented bound") {
		t.Errorf("a ledger of 100 MB has the violations %q, expected the documented bound", actual)
	}
	if actual := judgeSeries(func(minute int, values *[resourceCount]float64) { values[cacheBytes] = float64(minute) * 5e6 }); actual != "" {
		t.Errorf("a cache that grows to 245 MB has the violations %q, expected none", actual)
	}
	if actual := judgeSeries(func(minute int, values *[resourceCount]float64) { values[cacheBytes] = float64(minute) * 5.5e6 }); !strings.Contains(actual, "cache.size") {
		t.Errorf("a cache that grows to 270 MB has the violations %q, expected cache.size", actual)
	}
}
