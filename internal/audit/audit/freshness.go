package audit

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// computeReplacementAge returns the age of an auditor's latest attestation at which another
// replaces it (50 s by default). Its passes outlast that by enough for the replacement to report.
func computeReplacementAge(policy *membership.Policy) time.Duration {
	return policy.AttestationInterval * 5 / 3
}

// computeOfflineAge returns the age of a server's latest attestation at which it is unverified,
// whatever its auditors last said (55 s by default).
func computeOfflineAge(policy *membership.Policy) time.Duration {
	return policy.AttestationInterval * 11 / 6
}

// computeHandoverPeriod returns the time that a new auditor has to report a pass before it counts
// against a verified server (20 s by default).
func computeHandoverPeriod(policy *membership.Policy) time.Duration {
	return policy.AuditInterval * 2 / 3
}

// isWithin reports whether at is less than lifetime before now, and not far in the future.
func isWithin(now, at time.Time, lifetime time.Duration, policy *membership.Policy) bool {
	age := now.Sub(at)
	return age < lifetime && age > -policy.AttestationInterval
}
