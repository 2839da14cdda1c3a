package model

import (
	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

const (
	// DefaultAuditSampleCount fits in a server's burst limit for one reader.
	DefaultAuditSampleCount = 64
	// MaxAuditSampleCount bounds [AuditOptions.SampleCount].
	MaxAuditSampleCount = 10_000
)

// AuditOutcome is the result of Client.Audit.
type AuditOutcome string

// The outcomes.
const (
	// AuditPassed means that every proof was valid and the public read returned the right bytes.
	AuditPassed AuditOutcome = "passed"
	// AuditEvidence means that the server signed a proof that fails.
	AuditEvidence AuditOutcome = "evidence"
	// AuditLoss means that the server admitted or denied a file that it claims.
	AuditLoss AuditOutcome = "loss"
	// AuditWrongBytes means that the public URL returned wrong bytes. They are unsigned, so they are not evidence.
	AuditWrongBytes AuditOutcome = "wrong_bytes"
	// AuditUnanswered means that the challenge or the public read got no usable answer.
	AuditUnanswered AuditOutcome = "unanswered"
)

// AuditOptions configures Client.Audit. The zero value is usable.
type AuditOptions struct {
	// SampleCount is the number of chunks to challenge. Zero means [DefaultAuditSampleCount].
	SampleCount int
	// Directory, if set, restricts the samples to the files under it.
	Directory string
}

// AuditResult describes one audit.
type AuditResult struct {
	// Server is the server's state before the audit.
	Server  report.Server `json:"server"`
	Outcome AuditOutcome  `json:"outcome"`
	// Explanation says what went wrong. It may quote the server.
	Explanation string `json:"explanation,omitempty"`
	// ProvenCount of the SampleCount samples were proven before the audit ended.
	SampleCount int `json:"sample_count"`
	ProvenCount int `json:"proven_count"`
	// EvidenceFile is set for [AuditEvidence]. Pass it to Client.SubmitEvidence.
	EvidenceFile []byte `json:"-"`
}
