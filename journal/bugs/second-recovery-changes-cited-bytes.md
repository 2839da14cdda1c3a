# After a second recovery, a running client returned other bytes for a cited epoch

**Found by** a model tester: `clients/second-recovery-changes-cited-bytes`. A gateway answered 200 with the version before the cited one, and 404 for a file of that epoch.

**Cause.** The client judged skipped epochs by whatever membership it had cached. That of the first recovery had kept the epoch which the second skipped.

**Fix.** The base epochs are stored with their generation, and decide only for a checkpoint of that generation (`session/generations.go`).
A read of a `File` that a skipped epoch added now fails with `ErrSkippedEpoch`. It used to be served, and no later retirement of that content would have stopped it.

**Test.** `TestSecondRecoverySkipsAnEpochThatTheFirstHasKept`.

**Cost.** One query for each client and recovery, at the first use of an earlier generation's epoch.
