package audit

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

const oldEpoch, newEpoch = 9, 10

// runRound makes each server pass the other servers below passedCount. Those below currentCount have
// newEpoch, and those below samplingCount have also sampled it. It returns the attestations.
func (f *fixture) runRound(currentCount, samplingCount, passedCount int) (signed []attestation.Verified) {
	selectEpoch := func(isNew bool) uint64 {
		if isNew {
			return newEpoch
		}
		return oldEpoch
	}
	f.now = f.now.Add(10 * time.Second)
	for server := range f.statements {
		signed = append(signed, f.sign(server, func(s *attestation.Statement) {
			s.Epoch = selectEpoch(server < currentCount)
			s.Inventory.Epoch, s.Verdicts = s.Epoch, nil
			for target := range passedCount {
				if target != server {
					epoch := selectEpoch(server < samplingCount && target < currentCount)
					s.Verdicts = append(s.Verdicts, attestation.Verdict{Server: uint32(target), Outcome: attestation.OutcomePass, Epoch: epoch, Claim: s.Inventory.Digest()})
				}
			}
		}))
		f.ObserveAttestation(signed[server], f.now)
	}
	f.Update(f.now)
	return signed
}

func requireAuditedEpoch(t *testing.T, description string, snapshot *Snapshot, expected uint64) {
	t.Helper()
	if status := snapshot.Servers[0]; status.State != Verified || status.Audited.Epoch != expected {
		t.Errorf("serverCount=%d, %s: cause=%s auditedEpoch=%d, expected %d", len(snapshot.Servers), description, status.Cause, status.Audited.Epoch, expected)
	}
}

func TestAuditorsThatStayBehindDoNotLimitTheAuditedEpoch(t *testing.T) {
	for serverCount, currentCount := range map[int]int{3: 2, 4: 2, 5: 3} {
		f := newFixture(t, serverCount, serverCount)
		requireEpoch := func(description string, signed []attestation.Verified, expected uint64) {
			t.Helper()
			requireAuditedEpoch(t, description, f.snapshot, expected)
			requireAuditedEpoch(t, description+", without history", Evaluate(f.members, f.policy, signed, nil, f.now), expected)
		}
		for range 8 {
			requireEpoch("verified auditors lag", f.runRound(currentCount, currentCount, serverCount), oldEpoch)
		}
		for range 6 {
			f.runRound(currentCount, currentCount, serverCount)
		}
		requireAuditedEpoch(t, "auditors are behind", f.snapshot, newEpoch)
		requireEpoch("their passes are omitted", f.runRound(currentCount, currentCount, currentCount), newEpoch)
		for range 4 {
			f.runRound(serverCount, currentCount, serverCount)
			requireAuditedEpoch(t, "they have caught up, and not audited again", f.snapshot, newEpoch)
		}
	}
}

func TestAuditedEpochNeedsAMajorityOrEveryAuditorThatIsNotBehind(t *testing.T) {
	// The counts include server 0, which has 7 auditors.
	for description, test := range map[string]struct {
		currentCount, samplingCount int
		expected                    uint64
	}{
		"3 of 5 sampled": {6, 4, oldEpoch},
		"4 of 5 sampled": {6, 5, newEpoch},
		"3 of 4 sampled": {5, 4, oldEpoch},
		"2 of 3 sampled": {4, 3, oldEpoch},
		"3 of 3 sampled": {4, 4, newEpoch},
	} {
		f := newFixture(t, 8, 8)
		for range 15 {
			f.runRound(test.currentCount, test.samplingCount, test.currentCount)
		}
		requireAuditedEpoch(t, description, f.snapshot, test.expected)
	}
	f := newFixture(t, 2, 2)
	for range 15 {
		f.runRound(1, 1, 1)
	}
	requireAuditedEpoch(t, "the only auditor is behind", f.snapshot, oldEpoch)
}

func TestFullAuditorDelaysAuditedHoldersByUnderAMinute(t *testing.T) {
	const serverCount, currentCount = 3, 2
	f := newFixture(t, serverCount, serverCount)
	f.statements[currentCount].Full = true
	f.runRound(0, 0, serverCount)
	// The rounds are 10 s apart. A full auditor that attests the epoch within one round still counts.
	for _, expected := range []uint64{oldEpoch, oldEpoch, newEpoch, newEpoch} {
		f.statements[currentCount].LedgerStalled = expected == newEpoch
		signed := f.runRound(currentCount, currentCount, serverCount)
		requireAuditedEpoch(t, "a full auditor lags", f.snapshot, expected)
		requireAuditedEpoch(t, "without history", Evaluate(f.members, f.policy, signed, nil, f.now), expected)
	}
}

func TestFullAuditorDelaysHoldersWithoutHistory(t *testing.T) {
	const serverCount, currentCount = 3, 2
	f := newFixture(t, serverCount, serverCount)
	f.statements[currentCount].Full = true
	signed := f.runRound(0, 0, serverCount)
	f.statements[currentCount].LedgerStalled = true
	for range 6 {
		signed = f.runRound(currentCount, currentCount, serverCount)
	}
	requireAuditedEpoch(t, "without history", Evaluate(f.members, f.policy, signed, nil, f.now), newEpoch)
}
