# One full disk left later files without an audited holder

Found by the core tester, a model: `core/full-auditor-leaves-files-without-holders`. Among three operators, one mirror's disk filled.
A file that the other two then stored had no audited holder after 4 minutes, in 4 of 4 runs.

**Cause.** A server that cannot store epochs stays an auditor, and its passes name its old epoch. A claim counted through the epoch that a majority
had sampled, which of two auditors is the lower. Two such servers did the same among four or five operators.

**Fix.** A node records the epoch that a server lacked while it was `behind` or had too few passes. If the auditors without a pass from before that epoch
are no majority, an epoch counts once all of them have sampled it. With 7 auditors nothing changes until 4 lag. An epoch that no auditor has sampled never counts.

**Rejected**, from the code:

- Testing only the cause `behind`. `holders` has no history, and sees only that the passes are omitted. The count would also fall again between the server's catch-up and its next audit.
- A majority of the remaining auditors. Three colluders of 7 would suffice once 2 lag.
- Replacing the auditor. Releases would disagree on assignments.

**Tests.** `TestAuditorsThatStayBehindDoNotLimitTheAuditedEpoch`, seen to fail before the fix, and `TestAuditedEpochNeedsAMajorityOrEveryAuditorThatIsNotBehind`.

**Script.** 2 audited holders after 120 s, in `status` and in `holders`, and after 20 s with `--control`. One run each.

**Cost.** In a small archive, one auditor can then confirm a new file, as when the other is offline.

## The first two minutes

A server has 90 s to reach an epoch, so a file that was saved just after the disk filled still waited about 2 minutes.

**Fix.** A server whose ledger waits for space attests that it is full. A full auditor counts as lagging once it attests an old epoch over 10 s after most of its own auditors had the new one.
Shortening the 90 s instead would unverify honest servers during a large import.

**Test.** `TestFullAuditorDelaysAuditedHoldersByUnderAMinute`, seen to fail without the fix, replaces the known issue's test, whose auditor did not attest that it was full. `TestDiskIsFullOnlyWhileAWriteWaits` covers the ledger.

**Script.** 2 audited holders after 40 s, in 2 runs.

**Cost.** An auditor that lags for another reason, such as a hung disk, or runs an earlier release, still has 90 s.

**Undone for `holders`**, which then [counted a minority's sample](holders-counts-minority-sample.md).

**Open:** `TestKnownIssueFullAuditorDelaysHoldersWithoutHistory`.

**No fix can exist** within the minute, for a reader without history. It must tell an auditor that has lacked an epoch for a minute from one that has lacked it for a second, whose sample still counts.
The newest attestations can be equal in both cases. The time of that epoch's header does not separate them: it is set at the proposal, and a locked header can be certified any time later.
Only the following header bounds the certificate's time, and in an idle archive that comes a minute later. Waiting in `holders` for a further attestation would only move the delay into the command.
