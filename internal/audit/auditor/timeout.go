package auditor

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// timeoutFactor is the ratio of a timeout to the time that the request is expected to take.
const timeoutFactor = 3

// computeMaxTimeout returns the longest wait for one response (30 s by default).
func computeMaxTimeout(policy *membership.Policy) time.Duration {
	return max(policy.AuditInterval, policy.AuditTimeout)
}

// computeTimeout returns the timeout of a request that is expected to take expectedTime.
func (e *auditRun) computeTimeout(expectedTime time.Duration) time.Duration {
	return min(max(e.timeout, timeoutFactor*expectedTime), computeMaxTimeout(&e.service.config.Policy))
}

// computeChallengeTimeout gives a short challenge the timeout of a routine one.
func (e *auditRun) computeChallengeTimeout(sampleCount int) time.Duration {
	return e.computeTimeout(e.sampleTime * time.Duration(max(sampleCount, e.service.config.Policy.SampleCount)))
}

// computeBatchSize returns the number of samples in one challenge. A server that passes routine
// challenges within the longest timeout must pass the longer ones too. After a failed audit, sampleTime
// may be too low, so the first challenge has the routine size as well.
func (e *auditRun) computeBatchSize() int {
	policy := &e.service.config.Policy
	isFirstRetry := e.timeout > policy.AuditTimeout && e.responseTime == 0
	if !isFirstRetry && e.computeChallengeTimeout(challenge.MaxSampleCount) < computeMaxTimeout(policy) {
		return challenge.MaxSampleCount
	}
	return min(policy.SampleCount, challenge.MaxSampleCount)
}

// recordChallengeTime updates sampleTime, which falls by at most half with each challenge. A short
// challenge is mostly its round trip, and says too little to lower it.
func (e *auditRun) recordChallengeTime(elapsed time.Duration, sampleCount int) {
	routineCount := min(e.service.config.Policy.SampleCount, challenge.MaxSampleCount)
	if sampleCount >= routineCount {
		e.sampleTime /= 2
	}
	e.sampleTime = max(e.sampleTime, elapsed/time.Duration(max(sampleCount, routineCount)))
}
