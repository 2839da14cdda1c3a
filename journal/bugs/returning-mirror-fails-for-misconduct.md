# A returning mirror was failed for misconduct

Found by the third operations tester, a model, as a lead: it showed once, and not in 43 further recoveries. A fixer, a model, did not reproduce it in 12 more.

**Symptom.** A mirror was paused during a recovery from a backup. On its return it challenged files of the lost history, and was unverified for `misconduct`.

**Cause.** A server counted each challenge for a file outside its manifest as a violation, as if every auditor had its history.

**Fix.** It counts none while the challenger's last attestation contradicts its ledger. A cheat that attests a false header is failed for that instead.

**A longer lost history** attests a later epoch than the ledger's, and was still failed. The publishing fixer, a model, excused that too: an audit fails a cheat that attests an uncertified epoch, as it does one with a false header.
`TestUnknownSamplesOfAnAuditorOnALongerHistoryAreNoViolation` was seen failing without that. It was not reproduced on real processes.

**Test.** `TestUnknownSamplesOfAnAuditorOnAnotherHistoryAreNoViolation` was seen failing without the fix. **Cost.** None measured.
