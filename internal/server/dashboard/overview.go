package dashboard

import (
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	maxShownRepairCount  = 25
	maxOverviewRiskCount = 5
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
	Server    serverRow
	StartedAt time.Time
}

type overview struct {
	Risk             riskList
	UnavailableDelay string
	// RecoveredCount of IncidentCount files are no longer at risk.
	RecoveredCount, IncidentCount          int64
	AvailableVoterCount, LackingVoterCount int
	// UnverifiedVoterCount of the available voters fail their audits, which is the first sign of an outage.
	UnverifiedVoterCount int
	// IsIsolated means that this mirror has no certificate and reaches fewer than half of the voters, or only one, so the others may still save.
	IsIsolated           bool
	Bars                 []bar
	ChartWidth, Baseline int
	Repairs              []repairRow
}

func (d *dashboard) buildOverview(current *page, _ url.Values) error {
	repair, snapshot := current.Status.Repair, current.snapshot
	counts := slices.Clone(repair.FilesByHolderCount)
	for len(counts) > repair.HolderTarget+1 && counts[len(counts)-1] == 0 {
		counts = counts[:len(counts)-1]
	}
	risk, err := d.listFilesAtRisk(current, repair, 0, maxOverviewRiskCount)
	consensus, incidentCount := current.Status.Consensus, max(repair.Incident.PeakFileCount, repair.AtRiskFileCount)
	data := overview{
		Risk: risk, RecoveredCount: incidentCount - repair.AtRiskFileCount, IncidentCount: incidentCount,
		AvailableVoterCount: consensus.CountAvailableVoters(), LackingVoterCount: max(0, consensus.QuorumSize-consensus.CountAvailableVoters()),
		UnavailableDelay: strings.TrimSpace(humanize.RelTime(current.Now, current.Now.Add(d.resolvePolicy().UnavailableDelay), "", "")),
		ChartWidth:       max(len(counts), 8) * barPitch, Baseline: chartBaseline,
	}
	data.IsIsolated = current.Status.IsUnconfirmed && (2*data.AvailableVoterCount < consensus.VoterCount || data.AvailableVoterCount < 2)
	for _, status := range snapshot.Servers {
		isVoter := snapshot.Members.Operators[status.OperatorIndex].Voter == status.Key
		isSameServer := func(missing protocol.ServerReport) bool { return missing.ID == status.Key }
		if isVoter && status.State == audit.Unverified && !slices.ContainsFunc(consensus.MissingVoters, isSameServer) {
			data.UnverifiedVoterCount++
		}
		for _, running := range status.Repairs[:min(len(status.Repairs), maxShownRepairCount-len(data.Repairs))] {
			data.Repairs = append(data.Repairs, repairRow{running, newServerRow(current, status), time.UnixMilli(running.StartUnixMilli)})
		}
	}
	for holderCount, fileCount := range counts {
		column := bar{HolderCount: holderCount, FileCount: fileCount, Width: barWidth, Class: classifyHolders(repair, holderCount)}
		if fileCount > 0 { // Even one file is visible.
			column.Height = max(2, int(fileCount*maxBarHeight/slices.Max(counts)))
		}
		column.X, column.Center = holderCount*barPitch+(barPitch-barWidth)/2, holderCount*barPitch+barPitch/2
		column.Y, column.LabelY = chartBaseline-column.Height, chartBaseline-column.Height-5
		data.Bars = append(data.Bars, column)
	}
	current.Template, current.Title, current.Data = "overview", "Overview", data
	return err
}
