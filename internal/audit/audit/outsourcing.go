package audit

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// Scores are natural logarithms of likelihood ratios.
const (
	// failingScore is reached by an honest server at most once in e^11.6, or 109,000, trials.
	failingScore = 11.6
	// maxScore bounds the time for which a server that stores its files again stays failed.
	maxScore = 16
	// suspicionScore starts an investigation, in which every audit has a trial.
	suspicionScore = 1.5
	// An investigation that another auditor caused lasts until the trials favor the server by accusationScore.
	accusationScore = 3
	// trialCost is subtracted for each trial, so that answers without information end an investigation.
	trialCost = 0.02
	// screeningRounds is the mean number of audit intervals between trials outside an investigation.
	screeningRounds = 60
)

// OutsourcingTest is one auditor's sequential test of whether one server fetches the chunks that it is
// challenged for. It is a cumulative sum (CUSUM) over witness trials.
type OutsourcingTest struct {
	score float64
	// investigationScore is positive during an investigation. It decides when to run trials, never the verdict.
	investigationScore float64
	isFailed           bool
	nextTrialAt        time.Time
}

// NewOutsourcingTest returns a test whose trials have a phase that the server cannot know.
func NewOutsourcingTest(random *rand.Rand, now time.Time, policy *membership.Policy) OutsourcingTest {
	return OutsourcingTest{nextTrialAt: now.Add(time.Duration(random.Int64N(int64(screeningRounds * policy.AuditInterval))))}
}

// IsFailed reports whether the auditor fails the server. That lasts until the trials have cancelled the score.
func (t *OutsourcingTest) IsFailed() bool { return t.isFailed }

// IsInvestigating reports whether every audit has a trial.
func (t *OutsourcingTest) IsInvestigating() bool { return t.investigationScore > 0 }

// StartInvestigation follows an accusation. It adds nothing to the score, since the accuser may be lying.
func (t *OutsourcingTest) StartInvestigation() {
	t.investigationScore = max(t.investigationScore, t.score, accusationScore)
}

// IsTrialDue reports whether the audit that starts now has a trial.
func (t *OutsourcingTest) IsTrialDue(now time.Time) bool {
	return t.IsInvestigating() || !now.Before(t.nextTrialAt)
}

// RecordTrial applies the result of [WitnessTrial.ComputeLikelihoodRatio].
func (t *OutsourcingTest) RecordTrial(likelihoodRatio float64, now time.Time, policy *membership.Policy) {
	step := math.Log(likelihoodRatio) - trialCost
	t.score = min(max(t.score+step, 0), maxScore)
	t.isFailed = t.score >= failingScore || (t.isFailed && t.score > 0)
	if t.IsInvestigating() {
		t.investigationScore = min(t.investigationScore+step, maxScore)
	} else if t.score >= suspicionScore {
		t.investigationScore = t.score
	}
	t.nextTrialAt = now.Add(screeningRounds * policy.AuditInterval)
}
