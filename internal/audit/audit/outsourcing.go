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
	// failingScore is reached by an honest server at most once in e^12.3, or 219,000, trials.
	failingScore = 12.3
	// maxScore bounds the time for which a server that stores its files again stays failed.
	maxScore = 16
	// Any positive score starts an investigation, in which trials follow each other. From escalationScore they are large.
	escalationScore = 2.5
	// An investigation that no trial caused lasts until the trials favor the server by accusationScore.
	accusationScore = 3
	// trialCost is subtracted for each trial, so that trials without information end an investigation.
	trialCost = 0.1
)

const (
	// maxIncompleteTrialCount trials in a row with an unanswered challenge fail a server that passes its other audits.
	maxIncompleteTrialCount = 4
	// maxOpeningCount bounds the trials that an accusation costs a server that does not answer them.
	maxOpeningCount = 4
	// turnsPerRotation screenings fall into one rotation interval.
	turnsPerRotation = 2
	// shortTrialsPerPeriod short trials take as long as one of [ComputeTrialPeriod].
	shortTrialsPerPeriod = 6
)

// ComputeTurnDuration returns the time between two screenings of one server (5 minutes by default).
func ComputeTurnDuration(policy *membership.Policy) time.Duration {
	return policy.AuditorRotationInterval / turnsPerRotation
}

// FindScreeningAuditor returns the one of auditors, which is not empty, whose turn it is to run a trial
// on server, and the number of that turn. Each server's turns have their own phase.
func FindScreeningAuditor(auditors []int, server int, now time.Time, policy *membership.Policy) (auditor int, turn int64) {
	duration := ComputeTurnDuration(policy)
	turn = now.Add(time.Duration(mixBits(uint64(server))%uint64(duration))).UnixMicro() / duration.Microseconds()
	return slices.MaxFunc(auditors, func(a, b int) int {
		return cmp.Compare(mixBits(uint64(turn)<<32^uint64(server)<<16^uint64(a)), mixBits(uint64(turn)<<32^uint64(server)<<16^uint64(b)))
	}), turn
}

// OutsourcingTest is one auditor's sequential test of whether one server fetches the chunks that it is
// challenged for. It is a cumulative sum (CUSUM) over witness trials. The zero value has seen none.
type OutsourcingTest struct {
	// suspect is that of the next [TrialPlan].
	suspect         content.ID
	score, lastStep float64
	// investigationScore is positive during an investigation. It decides when to run trials, never the verdict.
	investigationScore   float64
	hasFailingScore      bool
	incompleteTrialCount int
	mustRepeat, wasLate  bool
	// accusation awaits an opening trial that is answered in time, and has had openingCount others.
	// accusedAt is when the last one was accepted.
	accusation   *Accusation
	openingCount int
	accusedAt    time.Time
}

// Accusation is a reason to investigate that is not a trial of this auditor.
type Accusation struct {
	// Suspect is a file that the accuser names, or zero.
	Suspect content.ID
	// IsUnverified means that the server is unverified. It is then tested before its first pass.
	IsUnverified bool
	// IsCorroborated means that over a third of the server's auditors have failed it for outsourcing.
	IsCorroborated bool
}

// TrialResult is what an auditor learns from one [WitnessTrial].
type TrialResult struct {
	Plan            TrialPlan
	LikelihoodRatio float64
	// Suspect is a file that was not proven, or else the one that seemed fetched most, or zero.
	Suspect content.ID
	// IsIncomplete means that a challenge was not answered, and IsLate that an answer took longer than [WitnessTrial.ComputeMaxDelay].
	IsIncomplete, IsLate bool
}

// IsFailed reports whether the auditor fails the server. That lasts until further trials have cancelled the score.
func (t *OutsourcingTest) IsFailed() bool {
	return t.hasFailingScore || t.incompleteTrialCount >= maxIncompleteTrialCount
}

// GetFetchedFile returns a file for other auditors to test, or zero. It names no unproven file, so that
// one unreadable file cannot fail an honest server with all of its auditors.
func (t *OutsourcingTest) GetFetchedFile() content.ID {
	if !t.hasFailingScore {
		return content.ID{}
	}
	return t.suspect
}

// IsInvestigating reports whether further trials are needed.
func (t *OutsourcingTest) IsInvestigating() bool {
	return t.investigationScore > 0 || t.accusation != nil || t.mustRepeat || t.hasFailingScore
}

// IsUndecided reports whether the next trial is likely to fail the server. That trial runs even if the server fails its routine audits.
func (t *OutsourcingTest) IsUndecided() bool {
	return !t.hasFailingScore && (t.score >= escalationScore || (t.accusation != nil && t.accusation.IsUnverified))
}

// PostponesFirstPass reports whether an auditor that does not pass the server yet waits for further trials.
// hasOutsourced means that most auditors have failed it, and have not passed it since.
func (t *OutsourcingTest) PostponesFirstPass(hasOutsourced bool) bool {
	return t.IsUndecided() || (hasOutsourced && t.IsInvestigating())
}

// ComputeTrialDelay returns the pause between the trials of an investigation. A server that fails
// every trial is tested less often.
func (t *OutsourcingTest) ComputeTrialDelay(policy *membership.Policy) time.Duration {
	if t.score == maxScore {
		return ComputeTurnDuration(policy)
	}
	return 0
}

// RecordAccusation starts an investigation, and reports whether it did. It adds nothing to the score, since the
// accuser may be lying. Without corroboration it starts one in the time in which rotation replaces all auditors,
// which bounds its cost.
func (t *OutsourcingTest) RecordAccusation(accusation Accusation, now time.Time, policy *membership.Policy) bool {
	interval := time.Duration(policy.AuditorCount) * policy.AuditorRotationInterval
	if accusation.IsCorroborated {
		interval = ComputeTurnDuration(policy)
	}
	if t.accusation != nil && accusation.IsUnverified {
		// Otherwise the pending trial would wait for a passed audit, which a server that lacks its sources never has.
		t.accusation.IsUnverified = true
	}
	if t.hasFailingScore || now.Sub(t.accusedAt) < interval {
		return false
	}
	t.accusation, t.accusedAt, t.suspect = &accusation, now, cmp.Or(t.suspect, accusation.Suspect)
	t.investigationScore, t.openingCount = max(t.investigationScore, accusationScore), 0
	return true
}

// RecordFailedAudit notes that the server does not answer its routine audits either, which explains incomplete trials.
func (t *OutsourcingTest) RecordFailedAudit() { t.incompleteTrialCount = 0 }

// PlanTrial returns the next trial. A short one decides a clear case sooner, and a long one sees rare
// or delayed fetches better. isUrgent asks for a short, large screening.
func (t *OutsourcingTest) PlanTrial(isUrgent bool, policy *membership.Policy) TrialPlan {
	plan := TrialPlan{Suspect: t.suspect, Period: ComputeTrialPeriod(policy), isOpening: t.accusation != nil}
	plan.IsLarge = isUrgent || plan.isOpening || t.IsUndecided() || (t.hasFailingScore && t.score < maxScore)
	isClear := t.IsUndecided() && (t.lastStep >= escalationScore || (t.lastStep > 0 && !t.wasLate))
	if isUrgent || isClear || (plan.isOpening && (t.openingCount < maxOpeningCount/2 || !t.wasLate)) {
		plan.Period /= shortTrialsPerPeriod
	}
	return plan
}

// RecordTrial applies result.
func (t *OutsourcingTest) RecordTrial(result TrialResult) {
	step := math.Log(result.LikelihoodRatio) - trialCost
	t.mustRepeat, t.wasLate = result.IsIncomplete || result.IsLate, result.IsLate
	if result.Plan.isOpening {
		t.openingCount++
		if !t.mustRepeat || t.openingCount >= maxOpeningCount || t.score+step >= failingScore {
			t.accusation = nil
		}
	}
	t.score = min(max(t.score+step, 0), maxScore)
	t.hasFailingScore = t.score >= failingScore || (t.hasFailingScore && t.score > 0)
	// A server may keep what it has fetched, so a small trial that only clears its suspect does not end the investigation.
	isSuspectCleared := step < 0 && result.Plan.Suspect != content.ID{} && !result.Plan.IsLarge
	if t.investigationScore <= 0 {
		t.investigationScore = t.score
	} else if step > 0 || (!isSuspectCleared && !t.mustRepeat) {
		t.investigationScore = min(t.investigationScore+step, maxScore)
	}
	if result.IsIncomplete {
		t.incompleteTrialCount++
	} else {
		t.incompleteTrialCount = 0
	}
	t.suspect, t.lastStep = content.ID{}, step
	if step > 0 || result.IsIncomplete {
		t.suspect = result.Suspect
	}
}
