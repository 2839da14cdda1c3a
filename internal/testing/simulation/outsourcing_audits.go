package simulation

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
)

// auditStep is the resolution of the auditors' schedule, and the time in which a verdict reaches the others.
const auditStep = 10 * time.Second

// witnessAuditor is one auditor of the subject. The zero value is a new one.
type witnessAuditor struct {
	test audit.OutsourcingTest
	// running is the result of the trial that ends at trialEnd.
	running               *audit.TrialResult
	trialEnd              time.Duration
	isPassing, isScreener bool
}

// outsourcingResult describes the subject's audits. detectedAt is the run's duration if most auditors never failed it.
type outsourcingResult struct {
	detectedAt time.Duration
	// verifiedAfterDetection also counts from a partition in which the subject cannot prove its files.
	verifiedAfterDetection time.Duration
	maxFailingCount        int
}

// runAudits audits the subject for duration, and replaces its auditors by rotation, churn and the end of the partition.
// It starts just after a screening, which is the worst time, and without a restart, which would cause one.
func (w *witnessWorld) runAudits(duration time.Duration) outsourcingResult {
	result := outsourcingResult{detectedAt: duration}
	auditors := make([]witnessAuditor, w.policy.AuditorCount)
	var accusation audit.Accusation
	accusedUntil, hasFailedAudits := time.Duration(0), false
	for w.elapsed = auditStep; w.elapsed < duration; w.elapsed += auditStep {
		w.assignAuditors(auditors)
		lacksSources := w.isPartitioned() && w.cheat.share > 0
		hasFailedAudits = hasFailedAudits || lacksSources
		isAccused := w.elapsed < accusedUntil || accusation.IsCorroborated || w.cheat.isFalselyAccused || (lacksSources && w.elapsed > w.policy.AttestationInterval)
		passCount, failingCount := 0, 0
		for index := range auditors {
			auditor := &auditors[index]
			if isAccused {
				auditor.test.RecordAccusation(accusation, time.Unix(0, 0).Add(w.elapsed), &w.policy)
			}
			w.advanceAuditor(auditor, lacksSources, accusation.IsCorroborated)
			if auditor.test.IsFailed() {
				failingCount++
				accusation.Suspect, accusedUntil = auditor.test.GetFetchedFile(), w.elapsed+audit.AccusationRotationCount*w.policy.AuditorRotationInterval
			} else if auditor.isPassing {
				passCount++
			}
		}
		accusation.IsUnverified = 2*passCount <= len(auditors)
		accusation.IsCorroborated = 2*failingCount > len(auditors) || (accusation.IsCorroborated && accusation.IsUnverified)
		result.maxFailingCount = max(result.maxFailingCount, failingCount)
		if accusation.IsCorroborated {
			result.detectedAt = min(result.detectedAt, w.elapsed+auditStep)
		} else if !accusation.IsUnverified && (result.detectedAt < w.elapsed || hasFailedAudits) {
			result.verifiedAfterDetection += auditStep
		}
		// The other sides of a partition do not learn of a majority.
		accusation.IsCorroborated = accusation.IsCorroborated && !w.isPartitioned()
	}
	return result
}

func (w *witnessWorld) assignAuditors(auditors []witnessAuditor) {
	rotation := w.policy.AuditorRotationInterval
	for index := range auditors {
		isRotated := w.elapsed%rotation == 0 && index == int(w.elapsed/rotation)%len(auditors)
		// An outage replaces an auditor twice: when it starts, and when it ends.
		hasChurned := w.random.Float64() < 2*w.offlineShare*float64(auditStep)/float64(meanOutage)
		wasSubstitute := w.elapsed == w.partitionDuration && w.random.Float64() >= w.reachableShare
		if isRotated || hasChurned || wasSubstitute {
			auditors[index] = witnessAuditor{isScreener: auditors[index].isScreener}
		}
	}
	if w.elapsed%audit.ComputeTurnDuration(&w.policy) == 0 {
		auditors[w.random.IntN(len(auditors))].isScreener = true
	}
}

// advanceAuditor ends and starts the trials of a, and updates its verdict.
func (w *witnessWorld) advanceAuditor(a *witnessAuditor, failsAudits, hasOutsourced bool) {
	if a.running != nil && w.elapsed >= a.trialEnd {
		a.test.RecordTrial(*a.running)
		a.running, a.isScreener = nil, false
	}
	isDue := a.isScreener || (a.test.IsInvestigating() && w.elapsed-a.trialEnd >= a.test.ComputeTrialDelay(&w.policy))
	if a.running == nil && isDue && (!failsAudits || a.test.IsUndecided()) {
		a.running = new(w.runTrial(a.test.PlanTrial(false, &w.policy)))
		a.trialEnd = w.elapsed + a.running.Plan.Period
	}
	a.isPassing = !failsAudits && !a.test.IsFailed() && (a.isPassing || !a.test.PostponesFirstPass(hasOutsourced))
}
