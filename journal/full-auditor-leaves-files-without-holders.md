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
Files that are saved just after the disk fills wait about 2 minutes, not one, since a server has 90 s to reach an epoch: `TestKnownIssueFullAuditorDelaysAuditedHolders`.
