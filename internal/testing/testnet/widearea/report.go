package widearea

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	firstPhase = 30 * time.Second
	// crowdSpreadTime is the time that a crowd's file gets to spread.
	crowdSpreadTime = 15 * time.Second
	window          = 10 * time.Second
	// listedCount bounds the slow reads, the kinds of errors and the warnings of a report.
	listedCount = 6
	// A machine is starved if its hypervisor withholds starvedStealFraction of its CPU time.
	starvedStealFraction = 0.2
)

// Report describes one run of all machines.
type Report struct {
	// coordinator is the element of results that holds the members and the faults.
	coordinator  Result
	scenario     Scenario
	results      []Result
	reads, saves sampleSet
}

// NewReport merges results, which are of one run and include the coordinator's.
func NewReport(results []Result) (*Report, error) {
	index := slices.IndexFunc(results, func(result Result) bool { return result.Machine.Role == roleCoordinator })
	if index < 0 {
		return nil, errors.New("the results lack those of the coordinator")
	}
	r := &Report{coordinator: results[index], scenario: results[index].Scenario, results: results}
	isSeen := map[string]bool{}
	var all sampleSet
	for _, result := range results {
		if !result.StartTime.Equal(r.coordinator.StartTime) || isSeen[result.Machine.Host] {
			return nil, fmt.Errorf("the result of host=%s with startTime=%v is a duplicate or of another run", result.Machine.Host, result.StartTime)
		}
		isSeen[result.Machine.Host] = true
		isStarved := result.findPhase(phaseReads).StealFraction >= starvedStealFraction
		for index := range result.Samples {
			result.Samples[index].readerHost, result.Samples[index].isReaderStarved = result.Machine.Host, isStarved
			all = append(all, &result.Samples[index])
		}
	}
	slices.SortFunc(all, func(a, b *sample) int { return cmp.Compare(a.Offset, b.Offset) })
	r.reads = all.selectSamples(func(s *sample) bool { return s.Kind != kindSave })
	r.saves = all.selectSamples(func(s *sample) bool { return s.Kind == kindSave })
	return r, nil
}

// Check returns an error if an answer was wrong, a promise was violated or a machine's result is missing.
func (r *Report) Check() error {
	wrong := r.reads.selectSamples(func(s *sample) bool { return strings.HasPrefix(s.Error, errWrongAnswer.Error()) })
	switch {
	case len(wrong) > 0:
		return fmt.Errorf("%d answers were wrong; the first: %s", len(wrong), r.describeSample(wrong[0]))
	case r.coordinator.IsViolated:
		return errors.New("the checker did not pass the record")
	case slices.ContainsFunc(r.results, func(result Result) bool { return result.HasEquipmentFailed }):
		return errors.New("the equipment failed; see the warnings")
	case len(r.results) != r.coordinator.MachineCount:
		return fmt.Errorf("only %d of %d machines delivered a result", len(r.results), r.coordinator.MachineCount)
	}
	return nil
}

func (r *Report) String() string {
	var text strings.Builder
	subject := "mirrormesh"
	if r.scenario.IsPeer {
		subject = "nginx redirector and mirrors"
	}
	fmt.Fprintf(&text, "%s: %d servers, %d machines, first read at Unix time %d\n%+v\n\n",
		subject, len(r.coordinator.Members), len(r.results), r.coordinator.StartTime.Unix(), r.scenario)
	for _, writeSection := range []func(io.Writer){
		r.writeLatencies, r.writeCauses, r.writeTailMachines, r.writeTimeline, r.writeMachinePhases, r.writeMachines, r.writeTotals, r.writeDetails,
	} {
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		writeSection(table)
		_ = table.Flush() // A strings.Builder does not fail.
		text.WriteString("\n")
	}
	if err := r.Check(); err != nil {
		return text.String() + "INVALID: " + err.Error()
	}
	return text.String() + "No answer was wrong."
}

func (r *Report) writeLatencies(table io.Writer) {
	fmt.Fprintln(table, "reads\tcount\tp50 ms\tp99 ms\tlimit\ton time\tfailed")
	for kind := range kindSave {
		reads := r.reads.selectSamples(func(s *sample) bool { return s.Kind == kind })
		writeLatencyRow(table, kind.String(), reads)
		for class, label := range sizeClassLabels {
			writeLatencyRow(table, " "+label, reads.selectSamples(func(s *sample) bool { return s.findSizeClass() == class }))
		}
		for region, name := range testnet.RegionNames {
			writeLatencyRow(table, " "+name, reads.selectSamples(func(s *sample) bool { return s.Region == region }))
		}
		if others := reads.selectSamples(func(s *sample) bool { return !s.isReaderStarved }); len(others) < len(reads) {
			writeLatencyRow(table, " without starved readers", others)
		}
		r.writePhases(table, reads)
	}
}

func (r *Report) writePhases(table io.Writer, reads sampleSet) {
	s := r.scenario
	writeLatencyRow(table, " first 30 s", reads.selectInterval(0, firstPhase))
	writeLatencyRow(table, " after 30 s", reads.selectInterval(firstPhase, s.Duration))
	if s.Event != "" {
		writeLatencyRow(table, " 30 s to event", reads.selectInterval(firstPhase, s.EventStart))
		writeLatencyRow(table, " before the event", reads.selectInterval(0, s.EventStart))
		writeLatencyRow(table, " event's first 10 s", reads.selectInterval(s.EventStart, s.EventStart+window))
		writeLatencyRow(table, " event", reads.selectInterval(s.EventStart, s.getEventEnd()))
		writeLatencyRow(table, " event from 15 s", reads.selectInterval(s.EventStart+crowdSpreadTime, s.getEventEnd()))
		writeLatencyRow(table, " from 10 s after it", reads.selectInterval(s.getEventEnd()+window, s.Duration))
	}
	var worstStart, worstLatency time.Duration
	for start := time.Duration(0); start+window <= s.Duration; start += time.Second {
		if _, p99 := reads.selectInterval(start, start+window).computePercentiles((*sample).countLatency); p99 > worstLatency {
			worstStart, worstLatency = start, p99
		}
	}
	writeLatencyRow(table, fmt.Sprintf(" worst 10 s, at %.0f", worstStart.Seconds()), reads.selectInterval(worstStart, worstStart+window))
}

func writeLatencyRow(table io.Writer, label string, reads sampleSet) {
	if len(reads) == 0 {
		return
	}
	p50, p99 := reads.computePercentiles((*sample).countLatency)
	limitP50, limitP99 := reads.computePercentiles((*sample).computeLimit)
	fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s; %s\t%.2f%%\t%d\n", label, len(reads), formatLatency(p50), formatLatency(p99),
		formatLatency(limitP50), formatLatency(limitP99), computePercent(reads, isOnTime), len(reads.selectSamples(isFailed)))
}

func (r *Report) writeTimeline(table io.Writer) {
	fmt.Fprintln(table, "second\treads\tp50 ms\tp99 ms\tfailed\toffered\tcompleted, of the live links")
	for start := time.Duration(0); start < r.scenario.Duration; start += window {
		end := min(start+window, r.scenario.Duration)
		reads := r.reads.selectInterval(start, end)
		completed := r.reads.selectInterval(start-computeTimeout(r.scenario.CrowdFileBytes), end).selectSamples(func(s *sample) bool {
			return isCompleted(s) && s.Offset+s.Latency >= start && s.Offset+s.Latency < end
		})
		p50, p99 := reads.computePercentiles((*sample).countLatency)
		capacity := r.computeLiveCapacity(start, end)
		fmt.Fprintf(table, "%.0f\t%d\t%s\t%s\t%d\t%.0f%%\t%.0f%%\n", start.Seconds(), len(reads), formatLatency(p50), formatLatency(p99),
			len(reads.selectSamples(isFailed)), 100*reads.countBytes()/capacity, 100*completed.countBytes()/capacity)
	}
}

var numberPattern = regexp.MustCompile(`[0-9a-f]*[0-9][0-9a-f.]*`)

// writeDetails lists reads from the slowest down to the 99th percentile of the delay, and one failure of each frequent kind.
func (r *Report) writeDetails(output io.Writer) {
	slowest := r.reads.selectSamples(isCompleted)
	slices.SortFunc(slowest, func(a, b *sample) int { return cmp.Compare(b.Latency-b.computeLimit(), a.Latency-a.computeLimit()) })
	for rank := 1; rank <= len(slowest) && rank <= max(listedCount, len(slowest)/100); rank += (rank + 1) / 2 {
		fmt.Fprintf(output, "slowest #%d: %s\n", rank, r.describeSample(slowest[rank-1]))
	}
	failures := map[string]sampleSet{}
	for _, failure := range slices.Concat(r.reads, r.saves).selectSamples(isFailed) {
		pattern := fmt.Sprintf("%s %.100s", failure.Kind, numberPattern.ReplaceAllString(failure.Error, "N"))
		failures[pattern] = append(failures[pattern], failure)
	}
	groups := slices.SortedFunc(maps.Values(failures), func(a, b sampleSet) int { return len(b) - len(a) })
	for _, group := range groups[:min(len(groups), listedCount)] {
		fmt.Fprintf(output, "%d failures like: %s\n", len(group), r.describeSample(group[0]))
	}
	var warnings []string
	for _, result := range r.results {
		warnings = append(warnings, result.Warnings...)
	}
	for _, warning := range warnings[:min(len(warnings), listedCount)] {
		fmt.Fprintf(output, "warning, one of %d: %s\n", len(warnings), warning)
	}
	fmt.Fprint(output, r.coordinator.Verdict)
}

func (r *Report) describeSample(s *sample) string {
	return strings.TrimSpace(fmt.Sprintf("%s ms at %.1f s, %s in %s, %d KiB of %s, from %s %s", formatLatency(s.Latency), s.Offset.Seconds(),
		s.Kind, testnet.RegionNames[s.Region], s.ByteCount>>10, path.Base(s.Path), r.describeMirror(s), s.Error))
}

func (r *Report) describeMirror(s *sample) string {
	if s.ServerNumber == 0 {
		return "none"
	}
	server := &r.coordinator.Members[s.ServerNumber-1]
	kind := r.coordinator.Faults.findKind(s.ServerNumber-1, s.Offset, s.Offset+s.Latency)
	suffix := [...]string{faultCheat: "/cheat", faultUpgrade: "/upgraded", faultWipe: "/wiped", faultPause: "/paused", faultKill: "/killed"}[kind]
	return fmt.Sprintf("%s/%s/%s/%d%s", server.Name, server.Listeners.Host, server.Region, server.LinkMbit, suffix)
}

func formatLatency(latency time.Duration) string {
	if latency == infiniteLatency {
		return "failed"
	}
	return fmt.Sprint(latency.Round(time.Millisecond).Milliseconds())
}

func computePercent(samples sampleSet, isCounted func(*sample) bool) float64 {
	return 100 * float64(len(samples.selectSamples(isCounted))) / float64(max(1, len(samples)))
}
