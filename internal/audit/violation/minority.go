package violation

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// A minority verdict fails a server that most of its auditors pass. Cheats can force such verdicts
// from an honest auditor by failing only its audits, so the released server limits those that it
// publishes long before its own auditors would count them against it.
const (
	// falseVerdictRounds is the number of audit intervals of excessive minority verdicts that fail a server.
	falseVerdictRounds = 5
	// ownMinorityRounds is the number after which a server limits its own.
	ownMinorityRounds = 1
)

// verdictCounts counts an attestation's verdicts by operator. Operators of one network prefix are one.
type verdictCounts struct {
	// failed holds the operators with a failed server. passedCount is the number of the others.
	failed      map[int]bool
	passedCount int
}

func (c verdictCounts) isExcessive() bool { return len(c.failed) > max(c.passedCount, 1) }

// countVerdicts counts the verdicts for which isCounted is true.
func countVerdicts(snapshot *audit.Snapshot, verdicts []attestation.Verdict, isCounted func(*attestation.Verdict) bool) verdictCounts {
	failed, passed := map[int]bool{}, map[int]bool{}
	for index := range verdicts {
		verdict := &verdicts[index]
		if uint64(verdict.Server) >= uint64(len(snapshot.Servers)) || !isCounted(verdict) {
			continue
		}
		operator := snapshot.Servers[verdict.Server].AuditingOperator()
		if verdict.Outcome == attestation.OutcomePass {
			passed[operator] = true
		} else {
			failed[operator] = true
		}
	}
	maps.DeleteFunc(passed, func(operator int, _ bool) bool { return failed[operator] })
	return verdictCounts{failed, len(passed)}
}

// LimitMinorityVerdicts omits minority verdicts from this server's own, from one round after they
// became excessive until a pass lifetime after they last were. Those that it keeps are drawn anew each
// time, so that the other auditors still learn every open challenge. countPasses returns the number
// of a server's current and recent auditors that pass it.
func (e *Evaluator) LimitMinorityVerdicts(snapshot *audit.Snapshot, verdicts []attestation.Verdict, countPasses func(server int) int, now time.Time) []attestation.Verdict {
	// Another node, with another history, may see a failed server as verified.
	mayBeVerified := func(verdict *attestation.Verdict) bool {
		status := snapshot.Servers[verdict.Server]
		return status.State == audit.Verified || (verdict.Outcome != attestation.OutcomePass && 2*countPasses(status.Index) > status.AuditorCount)
	}
	counts := countVerdicts(snapshot, verdicts, mayBeVerified)
	if counts.isExcessive() {
		e.ownMinorityVerdicts.extend(now, e.Policy)
	}
	if !e.ownMinorityVerdicts.hasLasted(ownMinorityRounds, now, e.Policy) {
		return verdicts
	}
	operators := slices.Collect(maps.Keys(counts.failed))
	rand.Shuffle(len(operators), func(a, b int) { operators[a], operators[b] = operators[b], operators[a] })
	kept := operators[:min(len(operators), max(counts.passedCount/2, 1))]
	return slices.DeleteFunc(verdicts, func(verdict attestation.Verdict) bool {
		isKept := slices.Contains(kept, snapshot.Servers[verdict.Server].AuditingOperator())
		return verdict.Outcome != attestation.OutcomePass && mayBeVerified(&verdict) && !isKept
	})
}
