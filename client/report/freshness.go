package report

import "fmt"

// Freshness states whether a server has the newest epoch.
type Freshness struct {
	// IsUnconfirmed means that the server reaches too few voters to rule out a later epoch.
	IsUnconfirmed bool `json:"unconfirmed"`
	// MissingEpoch is a certified epoch that the server has not stored, or 0 if it knows of none.
	MissingEpoch uint64 `json:"missing_epoch,omitempty"`
}

// IsCurrent reports whether the voters have confirmed the server's epoch as the newest.
func (f Freshness) IsCurrent() bool { return !f.IsUnconfirmed && f.MissingEpoch == 0 }

// ListWarnings returns each reason for which the reporting server's view may be wrong.
func (s Status) ListWarnings() (warnings []string) {
	if s.HaltReason != "" {
		warnings = append(warnings, fmt.Sprintf("This mirror's view may be wrong, since %s.", s.HaltReason))
	}
	if s.IsUnconfirmed {
		warnings = append(warnings, "This mirror reaches too few voters, so its view may be wrong. If it is cut off, "+
			"other mirrors have newer files and more holders than it shows.")
	}
	if s.MissingEpoch != 0 {
		warnings = append(warnings, fmt.Sprintf("This mirror is behind, so its view may be wrong. It has not stored epoch %d.", s.MissingEpoch))
	}
	switch s.Server.State {
	case "verified":
	case "":
		warnings = append(warnings, "This mirror is not admitted, so its view may be wrong.")
	default:
		warnings = append(warnings, fmt.Sprintf("This mirror is %s, so its view may be wrong. %s %s", s.Server.State, s.Server.Reason, s.Server.Remedy))
	}
	return warnings
}

// SummarizeHealth is [Repair.SummarizeHealth], limited to the server's own view unless its epoch is current.
func (s Status) SummarizeHealth() string {
	if s.IsCurrent() || s.Repair.IsStarting {
		return s.Repair.SummarizeHealth()
	}
	return "Unconfirmed, in this mirror's view only: " + s.Repair.SummarizeHealth()
}
