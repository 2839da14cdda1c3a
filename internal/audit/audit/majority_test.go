package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// reportViolation makes servers fail server 0 until the fixture's time plus lifetime.
func (f *fixture) reportViolation(lifetime time.Duration, servers ...int) {
	for _, server := range servers {
		f.attest(server, func(s *attestation.Statement) {
			s.Verdicts = []attestation.Verdict{{Outcome: attestation.OutcomeProtocolViolation}}
			s.FlagExpiries = []attestation.FlagExpiry{{UnixSeconds: attestation.EncodeExpiry(f.now.Add(lifetime))}}
		})
	}
}

// checkMajorityFailure expects no majority if expectedLifetime is 0.
func (f *fixture) checkMajorityFailure(expectedLifetime time.Duration) {
	f.t.Helper()
	f.Update(f.now)
	failure, isFound := f.FindMajority(0, attestation.OutcomeProtocolViolation)
	if isFound != (expectedLifetime != 0) || (isFound && failure.FlagExpiry.Sub(f.now) != expectedLifetime) {
		f.t.Fatalf("isFound=%v lifetime=%v, expected lifetime=%v", isFound, failure.FlagExpiry.Sub(f.now), expectedLifetime)
	}
}

func TestMinorityNeitherCausesNorExtendsMajorityFailure(t *testing.T) {
	f := newFixture(t, 12, 36)
	auditors := f.listAuditors()
	if actual := slices.Collect(f.ListAuditors(0)); !slices.Equal(actual, auditors) {
		t.Fatalf("ListAuditors(0) = %v, expected %v", actual, auditors)
	}
	for server := range f.statements {
		if !slices.Contains(auditors[3:], server) {
			f.reportViolation(time.Hour, server)
		}
	}
	f.report(attestation.OutcomeOpen, auditors[3:]...)
	f.checkMajorityFailure(0)
	f.reportViolation(time.Minute, auditors[3])
	f.checkMajorityFailure(time.Minute)
	f.reportViolation(time.Minute, auditors[4:]...)
	f.checkMajorityFailure(time.Minute)
	f.advance(90 * time.Second)
	f.checkMajorityFailure(0)
}

func TestFormerAuditorsGiveNoMajorityFailure(t *testing.T) {
	f := newFixture(t, 24, 24)
	auditors := f.listAuditors()
	f.reportViolation(time.Hour, auditors[:4]...)
	f.checkMajorityFailure(time.Hour)
	f.now = f.now.Add(time.Minute) // The first auditor goes offline with a verdict that is still fresh.
	for server := range f.statements {
		if server != auditors[0] {
			f.attest(server, func(*attestation.Statement) {})
		}
	}
	f.checkMajorityFailure(0)
}

func TestAuditorsOfMostlyOfflineMeshGiveNoMajorityFailure(t *testing.T) {
	f := newFixture(t, 24, 24)
	f.now = f.now.Add(time.Hour)
	for server := range 16 {
		f.reportViolation(time.Hour, server)
		f.checkMajorityFailure(0)
	}
	f.reportViolation(time.Hour, 16)
	f.checkMajorityFailure(time.Hour)
}

func TestFewAuditorsDoNotChooseTheCause(t *testing.T) {
	f := newFixture(t, 12, 12)
	auditors := f.listAuditors()
	f.report(attestation.OutcomePass, auditors[:3]...)
	f.report(attestation.OutcomeFalseReceipt, auditors[3:5]...)
	f.checkCause(CauseAwaitingAudit)
	f.report(attestation.OutcomeFalseReceipt, auditors[5])
	f.checkCause(CauseFalseReceipt)
}
