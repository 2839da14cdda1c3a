package report

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// Health classifies a [Repair] by its worst files.
type Health string

// The values of [Health].
const (
	HealthUnknown     Health = "unknown"
	HealthAtRisk      Health = "at_risk"
	HealthBelowTarget Health = "below_target"
	HealthGood        Health = "good"
)

// Incident is a period in which one server saw files at risk.
type Incident struct {
	StartedAt time.Time `json:"started_at"`
	// FinishedAt is zero while files are at risk.
	FinishedAt    time.Time `json:"finished_at,omitzero"`
	PeakFileCount int64     `json:"peak_file_count"`
}

// Observe records the number of files at risk at now. A new incident replaces a finished one.
func (i *Incident) Observe(now time.Time, atRiskFileCount int64) {
	isOpen := i.PeakFileCount > 0 && i.FinishedAt.IsZero()
	switch {
	case isOpen && atRiskFileCount == 0:
		i.FinishedAt = now
	case isOpen:
		i.PeakFileCount = max(i.PeakFileCount, atRiskFileCount)
	case atRiskFileCount > 0:
		*i = Incident{StartedAt: now, PeakFileCount: atRiskFileCount}
	}
}

func (r Repair) countBelowTarget() (fileCount int64) {
	for holderCount, count := range r.FilesByHolderCount {
		if holderCount >= r.SafeHolderCount && holderCount < r.HolderTarget {
			fileCount += count
		}
	}
	return fileCount
}

// ClassifyHealth returns the [Health] that the counts of r imply.
func (r Repair) ClassifyHealth() Health {
	switch {
	case r.IsStarting:
		return HealthUnknown
	case r.AtRiskFileCount > 0:
		return HealthAtRisk
	case r.countBelowTarget() > 0:
		return HealthBelowTarget
	}
	return HealthGood
}

func formatQuantity(count int64, singular, plural string) string {
	return humanize.Comma(count) + " " + english.PluralWord(int(count), singular, plural)
}

// SummarizeHealth answers in one sentence whether the archive is safe.
func (r Repair) SummarizeHealth() string {
	switch {
	case r.IsStarting:
		return "The archive's health is not known yet."
	case r.UnknownFileCount > 0:
		return "Up to " + formatQuantity(r.AtRiskFileCount, "file is", "files are") + " at risk."
	case r.AtRiskFileCount > 0:
		return formatQuantity(r.AtRiskFileCount, "file is", "files are") + " at risk."
	}
	return "Every file is safe."
}

// ExplainHealth returns the sentences that follow [Repair.SummarizeHealth].
func (r Repair) ExplainHealth() (sentences []string) {
	if r.IsStarting {
		return []string{"This mirror has just started and is still collecting audit results, so its holder counts may be too low."}
	}
	addSentence := func(fileCount int64, singular, plural, rest string) {
		if fileCount > 0 {
			sentences = append(sentences, formatQuantity(fileCount, singular, plural)+rest)
		}
	}
	sentences = append(sentences, fmt.Sprintf("A file is safe with audited copies at %s.", formatQuantity(int64(r.SafeHolderCount), "operator", "operators")))
	if r.AtRiskFileCount > 0 {
		sentences = append(sentences, "Files with equal content count once.")
	}
	addSentence(r.NoHolderFileCount, "file has", "files have", " no audited holder, and may be unreadable until one returns.")
	addSentence(r.UnknownFileCount, "file has", "files have", " an unknown number of holders, since a mirror has not sent a part of its inventory.")
	addSentence(r.countBelowTarget(), "safe file is", "safe files are", fmt.Sprintf(" below the target of %d.", r.HolderTarget))
	addSentence(r.UnknownSafeFileCount, "of them may have", "of them may have", " a further holder, since a mirror has not sent a part of its inventory.")
	addSentence(r.NewFileCount, "new file awaits its", "new files await their", " first audit.")
	return sentences
}

// DescribeProgress states how far the files at risk are from being safe. It does not rely on
// RepairCount, since a short copy ends before an attestation reports it.
func (r Repair) DescribeProgress() string {
	switch incident := r.Incident; {
	case r.IsStarting:
		return "Not known yet."
	case r.AtRiskFileCount > 0:
		state, totalCount := "In progress", max(incident.PeakFileCount, r.AtRiskFileCount)
		if r.NoHolderFileCount == r.AtRiskFileCount && r.CopiedFileCount == 0 {
			state = "Waiting for a holder to return"
		} else if r.LacksOperators {
			state = "Waiting for mirrors of more operators"
		}
		return fmt.Sprintf("%s: %s of %s no longer at risk, %s copied and awaiting an audit, %s copies.", state,
			humanize.Comma(totalCount-r.AtRiskFileCount), formatQuantity(totalCount, "file", "files"),
			humanize.Comma(r.CopiedFileCount), formatQuantity(r.AtRiskFileCount-r.CopiedFileCount, "still needs", "still need"))
	case incident.PeakFileCount > 0:
		return fmt.Sprintf("Finished at %s UTC, after %v: %s no longer at risk.", incident.FinishedAt.UTC().Format(time.DateTime),
			incident.FinishedAt.Sub(incident.StartedAt).Round(time.Second), formatQuantity(incident.PeakFileCount, "file is", "files are"))
	}
	return "No file needs an urgent repair."
}
