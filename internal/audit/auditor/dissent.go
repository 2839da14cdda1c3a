package auditor

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// A dissent is a failing verdict on a server that most of its auditors pass. Cheats can force
// dissents from an honest auditor by failing only its audits, so the released server limits the
// dissents that it publishes long before its own auditors would count them against it.
const (
	// falseVerdictRounds is the number of audit intervals of excessive dissent that fail a server.
	falseVerdictRounds = 5
	// ownDissentRounds is the number after which a server limits its own.
	ownDissentRounds = 1
)

// dissentTally counts an attestation's verdicts on the servers that the majority passes, by operator.
type dissentTally struct {
	// failed holds the operators with a failed server. passedCount is the number of the others.
	failed      map[int]bool
	passedCount int
}

func (t dissentTally) isExcessive() bool { return len(t.failed) > max(t.passedCount, 1) }

// countDissent counts the verdicts for which isCounted is true.
func countDissent(snapshot *audit.Snapshot, verdicts []attestation.Verdict, isCounted func(*attestation.Verdict) bool) dissentTally {
	failed, passed := map[int]bool{}, map[int]bool{}
	for index := range verdicts {
		if verdict := &verdicts[index]; uint64(verdict.Server) >= uint64(len(snapshot.Servers)) || !isCounted(verdict) {
			continue
		} else if operator := snapshot.Servers[verdict.Server].OperatorIndex; verdict.Outcome == attestation.OutcomePass {
			passed[operator] = true
		} else {
			failed[operator] = true
		}
	}
	maps.DeleteFunc(passed, func(operator int, _ bool) bool { return failed[operator] })
	return dissentTally{failed, len(passed)}
}

func (s *Service) isVerified(verdict *attestation.Verdict) bool {
	return s.Snapshot().Servers[verdict.Server].State == audit.Verified
}

// mayBeVerified is true for a failed server that another node, with another history, may see as verified.
func (s *Service) mayBeVerified(verdict *attestation.Verdict) bool {
	if isVerified := s.isVerified(verdict); isVerified || verdict.Outcome == attestation.OutcomePass {
		return isVerified
	}
	passCount := 0
	for _, other := range s.tracker.ListVerdicts(int(verdict.Server)) {
		if other.Outcome == attestation.OutcomePass {
			passCount++
		}
	}
	return 2*passCount > s.Snapshot().Servers[verdict.Server].AuditorCount
}

// limitDissent omits dissents from this server's own verdicts, from one round after they became
// excessive until a pass lifetime after they last were. Those that it keeps are drawn anew each
// time, so that the other auditors still learn every open challenge.
func (s *Service) limitDissent(verdicts []attestation.Verdict, now time.Time) []attestation.Verdict {
	snapshot, policy := s.Snapshot(), &s.config.Policy
	tally := countDissent(snapshot, verdicts, s.mayBeVerified)
	if tally.isExcessive() {
		s.attester.dissent.extend(now, policy)
	}
	if !s.attester.dissent.hasLasted(ownDissentRounds, now, policy) {
		return verdicts
	}
	operators := slices.Collect(maps.Keys(tally.failed))
	rand.Shuffle(len(operators), func(a, b int) { operators[a], operators[b] = operators[b], operators[a] })
	kept := operators[:min(len(operators), max(tally.passedCount/2, 1))]
	return slices.DeleteFunc(verdicts, func(verdict attestation.Verdict) bool {
		return verdict.Outcome != attestation.OutcomePass && s.mayBeVerified(&verdict) && !slices.Contains(kept, snapshot.Servers[verdict.Server].OperatorIndex)
	})
}
