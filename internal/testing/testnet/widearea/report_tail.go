package widearea

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// selectSlowest returns the slowest 1% of reads, slowest first, and the fastest 90%.
func selectSlowest(reads sampleSet) (slowest, fastest sampleSet) {
	sorted := slices.SortedFunc(slices.Values(reads), func(a, b *sample) int { return cmp.Compare(b.countLatency(), a.countLatency()) })
	return sorted[:(len(sorted)+99)/100], sorted[len(sorted)/10:]
}

// writeTailMachines lists the reader machines and the mirrors with most of the slowest 1% of reads. An even spread rules out a slow machine.
func (r *Report) writeTailMachines(table io.Writer) {
	slowest, _ := selectSlowest(r.reads)
	machines := map[string]*Result{}
	for index := range r.results {
		machines[r.results[index].Machine.Host] = &r.results[index]
	}
	fmt.Fprintln(table, "slowest 1%, by machine\tshare of them\tof all reads\tuser kernel steal disk idle %")
	for _, findHost := range []func(*sample) string{func(s *sample) string { return s.readerHost }, r.findMirrorHost} {
		counts, slowCounts := countByHost(r.reads, findHost), countByHost(slowest, findHost)
		hosts := slices.SortedFunc(maps.Keys(slowCounts), func(a, b string) int { return cmp.Or(slowCounts[b]-slowCounts[a], cmp.Compare(a, b)) })
		for _, host := range hosts[:min(len(hosts), listedCount)] {
			if result := machines[host]; result != nil {
				fmt.Fprintf(table, "%s/%s/%s\t%.1f%%\t%.1f%%\t%s\n", host, result.Machine.Region, result.Machine.Role,
					100*float64(slowCounts[host])/float64(len(slowest)), 100*float64(counts[host])/float64(len(r.reads)),
					formatFractions([]phase{result.findPhase(phaseReads)}))
			}
		}
	}
}

func (r *Report) findMirrorHost(s *sample) string {
	if s.ServerNumber == 0 {
		return ""
	}
	return r.coordinator.Members[s.ServerNumber-1].Listeners.Host
}

func countByHost(reads sampleSet, findHost func(*sample) string) map[string]int {
	counts := map[string]int{}
	for _, read := range reads {
		counts[findHost(read)]++
	}
	return counts
}
