package dashboard

import (
	"net/url"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

const (
	maxShownRepairCount = 25
	// The chart's geometry, in SVG units.
	barWidth, barPitch, maxBarHeight, chartBaseline = 44, 60, 130, 150
)

// bar is one column of the chart of files by holder count.
type bar struct {
	HolderCount         int
	FileCount           int64
	X, Center, Y, Width int
	Height, LabelY      int
	Class               string
}

type repairRow struct {
	attestation.Repair
	Server    string
	StartedAt time.Time
}

type overview struct {
	Now                  time.Time
	Bars                 []bar
	ChartWidth, Baseline int
	Repairs              []repairRow
}

func (d *dashboard) buildOverview(current *page, _ url.Values) error {
	repair, snapshot := current.Status.Repair, d.config.Snapshot()
	counts := slices.Clone(repair.FilesByHolderCount)
	for len(counts) > repair.HolderTarget+1 && counts[len(counts)-1] == 0 {
		counts = counts[:len(counts)-1]
	}
	data := overview{Now: snapshot.Time, ChartWidth: max(len(counts), 8) * barPitch, Baseline: chartBaseline}
	for _, status := range snapshot.Servers {
		for _, running := range status.Repairs[:min(len(status.Repairs), maxShownRepairCount-len(data.Repairs))] {
			data.Repairs = append(data.Repairs, repairRow{running, snapshot.Members.Servers[status.Index].Name, time.UnixMilli(running.StartUnixMilli)})
		}
	}
	for holderCount, fileCount := range counts {
		column := bar{HolderCount: holderCount, FileCount: fileCount, Width: barWidth, Class: "good"}
		if fileCount > 0 { // Even one file is visible.
			column.Height = max(2, int(fileCount*maxBarHeight/slices.Max(counts)))
		}
		column.X, column.Center = holderCount*barPitch+(barPitch-barWidth)/2, holderCount*barPitch+barPitch/2
		column.Y, column.LabelY = chartBaseline-column.Height, chartBaseline-column.Height-5
		if holderCount < repair.SafeHolderCount {
			column.Class = "bad"
		} else if holderCount < repair.HolderTarget {
			column.Class = "warn"
		}
		data.Bars = append(data.Bars, column)
	}
	current.Template, current.Title, current.Data = "overview", "Overview", data
	return nil
}
