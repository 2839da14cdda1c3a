package attestation

import (
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
)

// Limits on the verdicts of one attestation.
const (
	MaxVerdictCount    = 1024
	MaxOpenSampleCount = 256
)

// Outcome is an auditor's current judgment of a server.
type Outcome uint8

// The outcomes. Each one except OutcomePass cancels that auditor's earlier pass.
const (
	// OutcomePass means that every proof was valid and the public read returned the right bytes.
	OutcomePass Outcome = iota + 1
	// OutcomeOpen means that a challenge has no acceptable response yet.
	OutcomeOpen
	// OutcomePublicRead means that the public URL returned wrong bytes or none.
	OutcomePublicRead
	// OutcomeLoss means that the server has not recovered from an audit loss yet.
	OutcomeLoss
	// OutcomeDuplicate means that two live incarnations sign with the server's key.
	OutcomeDuplicate
	// OutcomeFalseProgress means that the server lacks a file that it reported as repaired.
	OutcomeFalseProgress
	// OutcomeProtocolViolation means that the server sent the auditor invalid reports or challenges, or a flood.
	OutcomeProtocolViolation
	// OutcomeWithholding means that the server does not serve gossip that the auditor sent it.
	OutcomeWithholding
	// OutcomeFalseVerdicts means that the server keeps failing servers that most auditors pass.
	OutcomeFalseVerdicts
	// OutcomeFalseReceipt means that the server cannot prove a file for which it signed a receipt.
	OutcomeFalseReceipt
	// OutcomeOutsourcing means that other holders deliver the chunks that the server is challenged for.
	OutcomeOutsourcing

	// MaxOutcome is the highest valid outcome.
	MaxOutcome = OutcomeOutsourcing
)

func (o Outcome) String() string {
	if o < OutcomePass || o > MaxOutcome {
		return fmt.Sprintf("outcome %d", uint8(o))
	}
	return [...]string{
		"pass", "open", "public_read", "loss", "duplicate", "false_progress", "misconduct", "withholding", "false_verdicts", "false_receipt",
		"outsourcing",
	}[o-1]
}

// Verdict is an auditor's report on one server. It is an accusation at most, never evidence.
// It is encoded as an array.
type Verdict struct {
	_ struct{} `cbor:",toarray"`
	// Server is the audited server's index in the membership.
	Server  uint32
	Outcome Outcome
	// AgeMillis is the time from the audit to the attestation's own time.
	AgeMillis uint32
	// Epoch and Claim name the inventory that a pass sampled. They are zero for other outcomes.
	Epoch uint64
	Claim ClaimDigest
	// Samples is the open challenge, which the server's other auditors ask too. When an open
	// verdict has none, they require the recovery sample count instead.
	// For OutcomeFalseProgress and OutcomeFalseReceipt it names files that the server has not proven.
	Samples []challenge.Sample
}

func validateVerdicts(verdicts []Verdict) error {
	if len(verdicts) > MaxVerdictCount {
		return fmt.Errorf("verdictCount=%d exceeds the limit %d", len(verdicts), MaxVerdictCount)
	}
	sampleCount := 0
	for index := range verdicts {
		verdict := &verdicts[index]
		sampleCount += len(verdict.Samples)
		switch {
		case index > 0 && verdict.Server <= verdicts[index-1].Server:
			return fmt.Errorf("verdict on server=%d is not in ascending order", verdict.Server)
		case verdict.Outcome < OutcomePass || verdict.Outcome > MaxOutcome:
			return fmt.Errorf("verdict on server=%d has unknown %s", verdict.Server, verdict.Outcome)
		case len(verdict.Samples) > challenge.MaxSampleCount || sampleCount > MaxOpenSampleCount:
			return fmt.Errorf("verdict on server=%d exceeds the limits of %d samples in a verdict and %d in an attestation",
				verdict.Server, challenge.MaxSampleCount, MaxOpenSampleCount)
		}
	}
	return nil
}
