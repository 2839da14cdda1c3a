# A refusal by stale servers was final, and the change then took effect

**Found** by the history tester, a model. A cut-off server rejected a valid replacement as stale. The command exited 1 with "the
mesh refused the change", and the change was certified when the quorum returned.

**Cause.** The server ignored a failed refresh before it answered. The client counted any rejection, even one that its own
verified manifest refuted.

**Fix.** A server answers 503 if its refresh fails. The client does not depend on that, since released servers do not. After each
rejection it refreshes its epoch and consults the manifest, which proves success or a conflict, or refutes a `stale` rejection of
files. Any other rejection counts only if the server reports an epoch that is at least that of the first such refresh. Without a
rejection that counts, the command ends with exit code 5.

Rejected: a field for the judged epoch in the result, which released servers would not set.

**Test.** `TestRejectionsOfServersThatAreBehindAreNotFinal` and `TestServerThatCannotRefreshReturnsNoRejection`, both seen to fail
without the fix. `TestRejectionOfCurrentServersIsFinal` guards the other direction. `history/refused-change-takes-effect` passes,
unchanged, with and without `--control` (one run each).

**Cost.** A poll and one more request for each rejection. A proven conflict ends the command after one rejection instead of three.
