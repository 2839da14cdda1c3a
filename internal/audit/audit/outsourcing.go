package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// Scores are natural logarithms of likelihood ratios.
const (
	// failingScore is reached by an honest server at most once in e^11.6, or 109,000, trials.
	failingScore = 11.6
	// maxScore bounds the time for which a server that stores its files again stays failed.
	maxScore = 16
	// suspicionScore starts an investigation, in which trials follow each other.
	suspicionScore = 1.5
	// An investigation that other auditors caused lasts until the trials favor the server by accusationScore.
	accusationScore = 4
	// trialCost is subtracted for each trial, so that trials without information end an investigation.
	trialCost = 0.1
)

// maxIncompleteTrialCount trials in a row with an unanswered challenge fail a server that passes its other audits.
const maxIncompleteTrialCount = 4

// FindScreeningAuditor returns the one of auditors, which is not empty, whose turn it is to run a trial
// on server, and the number of that turn. A turn lasts one rotation interval, and each server's has its own phase.
func FindScreeningAuditor(auditors []int, server int, now time.Time, policy *membership.Policy) (auditor int, turn int64) {
	phase := time.Duration(mixBits(uint64(server)) % uint64(policy.AuditorRotationInterval))
	turn = ComputeWindow(*policy, now.Add(phase))
	return slices.MaxFunc(auditors, func(a, b int) int {
		return cmp.Compare(mixBits(uint64(turn)<<32^uint64(server)<<16^uint64(a)), mixBits(uint64(turn)<<32^uint64(server)<<16^uint64(b)))
	}), turn
}

// OutsourcingTest is one auditor's sequential test of whether one server fetches the chunks that it is
// challenged for. It is a cumulative sum (CUSUM) over witness trials. The zero value has seen none.
type OutsourcingTest struct {
	// Suspect, unless it is zero, is a file that seemed fetched. The next trial starts with it and its shard.
	// Any choice of samples is safe for an honest server.
	Suspect content.ID

	score, lastStep float64
	// investigationScore is positive during an investigation. It decides when to run trials, never the verdict.
	investigationScore   float64
	hasFailingScore      bool
	incompleteTrialCount int
	mustRepeat           bool
}

// TrialResult is what an auditor learns from one [WitnessTrial].
type TrialResult struct {
	LikelihoodRatio float64
	// Suspect is the file of [WitnessTrial.FindCoincidentSample], or zero.
	Suspect content.ID
	// IsIncomplete means that a challenge was not answered, and IsLate that an answer came after its slot.
	IsIncomplete, IsLate bool
}

// IsFailed reports whether the auditor fails the server. That lasts until further trials have cancelled the score.
func (t *OutsourcingTest) IsFailed() bool {
	return t.hasFailingScore || t.incompleteTrialCount >= maxIncompleteTrialCount
}

// IsInvestigating reports whether further trials are needed.
func (t *OutsourcingTest) IsInvestigating() bool {
	return t.investigationScore > 0 || t.mustRepeat || t.hasFailingScore
}

// ComputeTrialDelay returns the pause between the trials of an investigation. A server that fails
// every trial is tested less often.
func (t *OutsourcingTest) ComputeTrialDelay(policy *membership.Policy) time.Duration {
	if t.score == maxScore {
		return policy.AuditorRotationInterval / 2
	}
	return 0
}

// StartInvestigation follows an accusation. It adds nothing to the score, since the accuser may be lying.
func (t *OutsourcingTest) StartInvestigation() {
	t.investigationScore = max(t.investigationScore, accusationScore)
}

// RecordFailedAudit notes that the server does not answer its routine audits either, which explains incomplete trials.
func (t *OutsourcingTest) RecordFailedAudit() { t.incompleteTrialCount = 0 }

// RecordTrial applies result.
func (t *OutsourcingTest) RecordTrial(result TrialResult) {
	step := math.Log(result.LikelihoodRatio) - trialCost
	t.mustRepeat = result.IsIncomplete || result.IsLate
	if result.IsIncomplete {
		t.incompleteTrialCount++
	} else {
		t.incompleteTrialCount = 0
	}
	t.score = min(max(t.score+step, 0), maxScore)
	t.hasFailingScore = t.score >= failingScore || (t.hasFailingScore && t.score > 0)
	if t.investigationScore > 0 {
		t.investigationScore = min(t.investigationScore+step, maxScore)
	} else if t.score >= suspicionScore {
		t.investigationScore = t.score
	}
	t.updateSuspect(result.Suspect, step)
}

// updateSuspect moves on after two trials in a row that favor the server, which may keep what it has fetched.
func (t *OutsourcingTest) updateSuspect(coincident content.ID, step float64) {
	if step > 0 {
		t.Suspect = coincident
	}
	if (step <= 0 && t.lastStep < 0) || !t.IsInvestigating() {
		t.Suspect = content.ID{}
	}
	t.lastStep = step
}
