package audit

import "time"

// recordMissedEpochs updates missedEpoch of each server that is due for review, and schedules the review of those
// that it audits. A node without history knows of a server that is behind only what it attests,
// and that its auditors omit their passes.
func (t *Tracker) recordMissedEpochs(buffer []*auditorSlot, now time.Time) {
	for index := range t.records {
		r := &t.records[index]
		if now.Before(r.reviewAt) || !t.isOnline(r, now) {
			continue
		}
		epoch := t.findMajorityEpoch(r)
		if epoch <= r.latest.Epoch || epoch == r.missedEpoch {
			continue
		}
		if votes := r.countVerdicts(buffer, now, &t.policy); r.latest.LedgerStalled || t.isBehind(r) || !votes.isMajority() {
			r.missedEpoch = epoch
			for _, target := range t.ListTargets(index) {
				t.records[target].reviewAt = time.Time{}
			}
		}
	}
}

// countLaggingPasses returns the number of current auditors whose pass precedes their missedEpoch.
func (t *Tracker) countLaggingPasses(passes []*auditorSlot) (count int) {
	for _, s := range passes {
		if s.isCurrent() && s.epoch < t.records[s.auditor].missedEpoch {
			count++
		}
	}
	return count
}
