package main

import (
	"fmt"
	"slices"
	"strings"
)

// ratioTargets are the goals for the ratio of two rows' medians.
var ratioTargets = []struct{ subject, peer, target string }{
	{"mirrormesh verifying client", "nginx", "1.0"},
	{"mirrormesh verifying client", "Caddy", "2"},
	{"mirrormesh verifying client", "Kubo", "8"},
	{"mirrormesh verifying client", "redirect, then nginx", "2 up to 64 KiB"},
	{"mirrormesh gateway", "nginx", "0.8"},
	{"HTTPS mirrormesh gateway", "HTTPS nginx", "none"},
}

func computeMedian(samples []float64) float64 {
	sorted := slices.Sorted(slices.Values(samples))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func formatSamples(samples []float64) string {
	if len(samples) == 0 {
		return ""
	}
	return fmt.Sprintf("%.0f (%.0f-%.0f)", computeMedian(samples), slices.Min(samples), slices.Max(samples))
}

func printTableHeader(names ...string) {
	fmt.Printf("\n| %s |\n|%s\n", strings.Join(names, " | "), strings.Repeat("---|", len(names)))
}

// printComparison writes Markdown tables to standard output.
func printComparison(rows []*row) {
	if len(rows) == 0 {
		return
	}
	printTableHeader(append([]string{"Reads per server CPU-second: median (range)"}, columnNames...)...)
	rowsByName := map[string]*row{}
	for _, current := range rows {
		rowsByName[current.name] = current
		fmt.Printf("| %s |", current.name)
		for _, samples := range current.samples {
			fmt.Printf(" %s |", formatSamples(samples))
		}
		fmt.Println()
	}
	printTableHeader(slices.Concat([]string{"Ratio"}, columnNames[:len(fileSizes)], []string{"Target"})...)
	for _, ratio := range ratioTargets {
		subject, peer := rowsByName[ratio.subject], rowsByName[ratio.peer]
		if subject == nil || peer == nil {
			continue
		}
		fmt.Printf("| %s / %s |", ratio.subject, ratio.peer)
		for column := range fileSizes {
			fmt.Printf(" %.2f |", computeMedian(subject.samples[column])/computeMedian(peer.samples[column]))
		}
		fmt.Printf(" %s |\n", ratio.target)
	}
}
