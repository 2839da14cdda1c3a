package violation

import (
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// suspicionOutcomes are the verdicts that no accident explains.
var suspicionOutcomes = []attestation.Outcome{attestation.OutcomeProtocolViolation, attestation.OutcomeWithholding, attestation.OutcomeFalseVerdicts}

// outcomeSuspicion is the key of the failure that is recorded for any mix of suspicionOutcomes.
const outcomeSuspicion = attestation.OutcomeWithholding

// storageOutcomes are the verdicts that end when the server stores its files, and not with time.
var storageOutcomes = []attestation.Outcome{attestation.OutcomeFalseReceipt, attestation.OutcomeFalseProgress, attestation.OutcomeOutsourcing}

// computeLifetime returns how long a failure is stored after it was last observed. One that only makes
// an auditor test the server can be kept for long.
func (e *Evaluator) computeLifetime(failure *Failure) time.Duration {
	if slices.Contains(storageOutcomes, failure.Outcome) && !failure.IsOwn {
		return e.Policy.RetentionPeriod
	}
	return e.Policy.AuditorRotationInterval
}

// computeRemainingTime returns the time until failure expires. It is not positive for an expiry that
// is further ahead than any can be, which means that the clock has been wrong.
func (e *Evaluator) computeRemainingTime(failure *Failure) time.Duration {
	remaining := attestation.DecodeExpiry(failure.Expiry).Sub(e.MeshTime())
	if remaining > e.computeLifetime(failure)+e.Policy.AuditInterval {
		return 0
	}
	return remaining
}

// findFailure returns a stored failure that is in force.
func (e *Evaluator) findFailure(key failureKey) (Failure, bool) {
	failure, found := e.Store.failures[key]
	if !found || e.computeRemainingTime(&failure) <= 0 {
		return Failure{}, false
	}
	return failure, true
}

// RemoveExpiredFailures drops the stored failures that are not in force.
func (e *Evaluator) RemoveExpiredFailures() {
	maps.DeleteFunc(e.Store.failures, func(_ failureKey, failure Failure) bool { return e.computeRemainingTime(&failure) <= 0 })
}

// MajorityFinder is [audit.Tracker.FindMajority].
type MajorityFinder func(server int, outcomes ...attestation.Outcome) (audit.Majority, bool)

// RecordMajorityVerdicts stores what most current auditors fail a server for. Every server does so for
// every other, since a partition or a power loss can replace all auditors at once.
func (e *Evaluator) RecordMajorityVerdicts(status *audit.ServerStatus, findMajority MajorityFinder) {
	if status.State == audit.Verified {
		e.removePassedFailures(status, findMajority)
	}
	if !status.Cause.IsViolation() {
		return
	}
	if _, isFound := findMajority(status.Index, suspicionOutcomes...); isFound {
		e.recordFailure(Failure{Server: status.Key, Outcome: outcomeSuspicion})
	}
	if majority, isFound := findMajority(status.Index, attestation.OutcomeProtocolViolation); isFound {
		e.recordFlag(status.Key, majority.FlagExpiry)
	}
	for _, outcome := range storageOutcomes {
		majority, isFound := findMajority(status.Index, outcome)
		if isFound && (outcome == attestation.OutcomeOutsourcing || len(majority.SampleLists) >= majority.Count) {
			e.recordFailure(Failure{Server: status.Key, Outcome: outcome, MajorityCount: majority.Count}, majority.SampleLists...)
		}
	}
}

func (e *Evaluator) removePassedFailures(status *audit.ServerStatus, findMajority MajorityFinder) {
	for _, outcome := range storageOutcomes {
		key := failureKey{server: status.Key, outcome: outcome}
		if _, isStored := e.Store.failures[key]; !isStored {
			continue
		}
		if _, isPassed := findMajority(status.Index, attestation.OutcomePass); isPassed {
			e.Store.remove(key)
		}
	}
}

// RecordOwnVerdict stores this auditor's verdict on server, so that the verdicts of auditors that
// restart add up to a majority.
func (e *Evaluator) RecordOwnVerdict(r *Record, server signing.PublicKey, outcome attestation.Outcome) {
	if slices.Contains(suspicionOutcomes, outcome) {
		e.recordFailure(Failure{Server: server, Outcome: outcomeSuspicion})
	}
	switch samples := r.ListUnprovenFiles(outcome); {
	case outcome == attestation.OutcomeProtocolViolation:
		e.recordFlag(server, e.GetFlagExpiry(server))
	case len(samples) > 0:
		e.recordFailure(Failure{Server: server, Outcome: outcome, IsOwn: true}, samples)
	case outcome == attestation.OutcomePass:
		for _, ended := range storageOutcomes {
			e.Store.remove(failureKey{server, ended, true})
		}
	}
}

// GetFlagExpiry returns the mesh time at which the monitor's flag of server ends.
func (e *Evaluator) GetFlagExpiry(server signing.PublicKey) time.Time {
	return e.MeshTime().Add(max(time.Until(e.Monitor.GetFlagExpiry(server)), -e.Policy.AuditorRotationInterval))
}

// ListUnprovenFiles returns the files that a verdict with outcome lists, if it is one that lists any.
func (r *Record) ListUnprovenFiles(outcome attestation.Outcome) []challenge.Sample {
	switch outcome {
	case attestation.OutcomeFalseReceipt:
		return r.Receipts.listUnproven()
	case attestation.OutcomeFalseProgress:
		return r.Repairs.listUnproven()
	default:
		return nil
	}
}

// recordFlag stores a flag until expiry, and for at most one lifetime.
func (e *Evaluator) recordFlag(server signing.PublicKey, expiry time.Time) {
	failure := Failure{Server: server, Outcome: attestation.OutcomeProtocolViolation}
	failure.Expiry = min(attestation.EncodeExpiry(expiry), attestation.EncodeExpiry(e.MeshTime().Add(e.computeLifetime(&failure))))
	e.Store.Add(failure)
}

// recordFailure stores failure, with the files of sampleLists, for one lifetime.
func (e *Evaluator) recordFailure(failure Failure, sampleLists ...[]challenge.Sample) {
	failure.Expiry = attestation.EncodeExpiry(e.MeshTime().Add(e.computeLifetime(&failure)))
	for _, samples := range sampleLists {
		var files []content.ID
		for _, sample := range samples[:min(len(samples), MaxListedFileCount)] {
			files = append(files, sample.ID)
		}
		failure.FileLists = append(failure.FileLists, files)
	}
	e.Store.Add(failure)
}

// HasOutsourced reports whether most auditors of server failed it for outsourcing, and have not passed it since.
func (e *Evaluator) HasOutsourced(server signing.PublicKey) bool {
	_, found := e.findFailure(failureKey{server: server, outcome: attestation.OutcomeOutsourcing})
	return found
}

// InheritFailures takes over the stored failures of server, so that a new or restarted auditor does not
// pass it for lack of history. An inherited flag ends no later than those that it came from.
func (e *Evaluator) InheritFailures(r *Record, server signing.PublicKey) {
	_, r.isSuspected = e.findFailure(failureKey{server: server, outcome: outcomeSuspicion})
	if flag, found := e.findFailure(failureKey{server: server, outcome: attestation.OutcomeProtocolViolation}); found {
		e.Monitor.FlagPeer(server, e.computeRemainingTime(&flag))
	}
	e.inheritFiles(&r.Receipts, server, attestation.OutcomeFalseReceipt)
	e.inheritFiles(&r.Repairs, server, attestation.OutcomeFalseProgress)
}

// inheritFiles adds the files of this server's own stored failure to list once, and those of a majority
// whenever they change.
func (e *Evaluator) inheritFiles(list *RequiredFiles, server signing.PublicKey, outcome attestation.Outcome) {
	requireFiles := func(failure *Failure, file requiredFile) {
		for _, id := range slices.Concat(failure.FileLists...) {
			if _, found, err := e.LookupID(id); err == nil && found {
				file.id = id
				list.add(file)
			}
		}
	}
	if own, found := e.findFailure(failureKey{server, outcome, true}); found && !list.isRestored {
		requireFiles(&own, requiredFile{state: stateUnproven, denialEpoch: 1}) // The denial precedes any retirement.
	}
	list.isRestored = true
	failure, _ := e.findFailure(failureKey{server, outcome, false})
	if !slices.EqualFunc(failure.FileLists, list.inherited.FileLists, slices.Equal) {
		list.removeInherited()
		list.inherited = failure
		requireFiles(&failure, requiredFile{state: stateInherited})
	}
}
