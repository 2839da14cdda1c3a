package widearea

import (
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// computeServerCapacity returns the bytes that a server's link can carry while it is online from start to end.
func (r *Report) computeServerCapacity(index int, start, end time.Duration) (byteCount float64) {
	own := r.coordinator.Faults.selectServer(index)
	for offset := start; offset < end; offset += time.Second {
		if !own.findKind(index, offset, offset).isOffline() {
			byteCount += float64(r.coordinator.Members[index].LinkMbit) * bytesPerMegabit * min(time.Second, end-offset).Seconds()
		}
	}
	return byteCount
}

func (r *Report) computeLiveCapacity(start, end time.Duration) (byteCount float64) {
	for index, server := range r.coordinator.Members {
		if isHonest(server) {
			byteCount += r.computeServerCapacity(index, start, end)
		}
	}
	return byteCount
}

func (r *Report) listServers() (servers []serverUsage) {
	for _, result := range r.results {
		servers = append(servers, result.Servers...)
	}
	return servers
}

func (r *Report) writeMachines(table io.Writer) {
	type columns struct {
		machineCPU, processCPU, link, memory []float64
		phases                               []phase
	}
	roles := []string{roleCoordinator, roleReader, roleSybil, roleShared}
	for _, linkMbit := range testnet.LinkClassesMbit {
		roles = append(roles, formatServerRole(linkMbit))
	}
	rows, duration := make([]columns, len(roles)), r.scenario.Duration
	for _, result := range r.results {
		if result.Machine.Role == roleReader && len(result.Samples) == 0 {
			continue
		}
		row := &rows[slices.Index(roles, result.Machine.Role)]
		reads := result.findPhase(phaseReads)
		row.machineCPU, row.phases = append(row.machineCPU, 100*reads.computeBusyFraction()), append(row.phases, reads)
		if len(result.Samples) > 0 {
			row.processCPU = append(row.processCPU, 100*result.OwnCPUTime.Seconds()/duration.Seconds())
		}
	}
	for _, server := range r.listServers() {
		row := &rows[slices.Index(roles, formatServerRole(server.LinkMbit))]
		if capacity := r.computeServerCapacity(server.Index, 0, duration); capacity > 0 {
			row.link = append(row.link, 100*float64(server.LoadSentBytes)/capacity)
		}
		if server.CPUTime > 0 && !r.scenario.IsPeer {
			row.processCPU = append(row.processCPU, 100*server.CPUTime.Seconds()/duration.Seconds())
			row.memory = append(row.memory, float64(server.PeakAnonymousBytes)/1e6)
		}
	}
	fmt.Fprintln(table, "mean; maximum\tmachine CPU %\tprocess, % of a core\tlink use %\tpeak memory MB\tuser kernel steal disk idle %")
	for index, row := range rows {
		if len(row.machineCPU)+len(row.link) > 0 {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", roles[index],
				formatSpread(row.machineCPU), formatSpread(row.processCPU), formatSpread(row.link), formatSpread(row.memory), formatFractions(row.phases))
		}
	}
}

func formatSpread(values []float64) string {
	if len(values) == 0 {
		return "-"
	}
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return fmt.Sprintf("%.1f; %.1f", sum/float64(len(values)), slices.Max(values))
}

func (r *Report) writeTotals(output io.Writer) {
	var sentBytes, receivedBytes int64
	var maxUnverifiedCount, maxUnansweredCount int
	var meanCopyCount float64
	counters, unverifiedCounts, unansweredCounts := map[string]float64{}, map[time.Duration]int{}, map[time.Duration]int{}
	for _, server := range r.listServers() {
		sentBytes += server.SentBytes
		meanCopyCount += server.ClaimedFraction
		for series, value := range server.Counters {
			counters[series] += value
		}
		for _, offset := range server.UnverifiedOffsets {
			unverifiedCounts[offset]++
			maxUnverifiedCount = max(maxUnverifiedCount, unverifiedCounts[offset])
		}
		for _, offset := range server.UnansweredOffsets {
			unansweredCounts[offset]++
			maxUnansweredCount = max(maxUnansweredCount, unansweredCounts[offset])
		}
	}
	for _, result := range r.results {
		receivedBytes += result.ReaderBytes
	}
	seconds, offeredBytes := r.scenario.Duration.Seconds(), r.reads.countBytes()
	fmt.Fprintf(output, "offered: %.0f reads/s, %.0f MB/s, %.1f%% of the live links\n",
		float64(len(r.reads))/seconds, offeredBytes/1e6/seconds, 100*offeredBytes/r.computeLiveCapacity(0, r.scenario.Duration))
	served := r.reads.selectSamples(func(s *sample) bool { return isCompleted(s) && s.ServerNumber > 0 })
	if deliveredBytes := r.reads.selectSamples(isCompleted).countBytes(); deliveredBytes > 0 {
		fmt.Fprintf(output, "for each byte delivered: %.3f received by readers, %.3f sent by servers to anyone\n",
			float64(receivedBytes)/deliveredBytes, float64(sentBytes)/deliveredBytes)
	}
	fmt.Fprintf(output, "first bytes from another region: %.1f%% of reads\n",
		computePercent(served, func(s *sample) bool {
			return r.coordinator.Members[s.ServerNumber-1].Region != testnet.RegionNames[s.Region]
		}))
	_, startDelay := r.reads.computePercentiles(func(s *sample) time.Duration { return s.StartDelay })
	fmt.Fprintf(output, "generator delay: p99 %s ms\n", formatLatency(startDelay))
	if r.scenario.IsPeer {
		return
	}
	fmt.Fprint(output, "marked answers:")
	for kind := range kindSave {
		var markedCount int64
		for _, result := range r.results {
			markedCount += result.MarkedCounts[kind]
		}
		fmt.Fprintf(output, " %s %d", kind, markedCount)
	}
	fmt.Fprintln(output)
	p50, p99 := r.saves.computePercentiles((*sample).countLatency)
	fmt.Fprintf(output, "saves: %d, p50 %s ms, p99 %s ms, %d failed\n", len(r.saves), formatLatency(p50), formatLatency(p99), len(r.saves.selectSamples(isFailed)))
	if r.scenario.IsReadersOnly {
		fmt.Fprintln(output, "the servers were not observed, so their bytes are missing above")
		return
	}
	fmt.Fprintf(output, "unverified servers that had no fault: at most %d at once; %d answered no poll within %v\n", maxUnverifiedCount, maxUnansweredCount, pollTimeout)
	fmt.Fprintf(output, "repairs started: %.0f emergency, %.0f routine; %.1f MB fetched; %.2f claimed copies of each shard at the end\n",
		counters[`repair_started_total{kind="emergency"}`], counters[`repair_started_total{kind="routine"}`], counters["repair_fetched_bytes_total"]/1e6, meanCopyCount)
	fmt.Fprintln(output, "counters:", formatCounters(counters))
}

var labelNamePattern = regexp.MustCompile(`\w+="|"|}$`)

// formatCounters returns each metric once, followed by the label values and the value of each of its series.
func formatCounters(counters map[string]float64) string {
	var text strings.Builder
	var previousName string
	for _, series := range slices.Sorted(maps.Keys(counters)) {
		name, labels, _ := strings.Cut(series, "{")
		if name != previousName {
			text.WriteString("; " + strings.TrimSuffix(name, "_total"))
		}
		previousName = name
		fmt.Fprintf(&text, " %s=%.3g", labelNamePattern.ReplaceAllString(labels, ""), counters[series])
	}
	return strings.TrimPrefix(text.String(), "; ")
}
