# A failed `publish` took effect after a later one that exited 0

**Found** by the core tester, a model. Without a quorum, a wrong source ended with exit code 5. The correct source then exited 0
as unchanged, and the wrong change was certified when the quorum returned.

**Cause.** A plan without a change submits nothing, so the priors of the pending change stay valid.

**Fix.** Such a plan asks three servers that are not cut off for their status, and waits while they report a pending change or no
quorum. It ends with exit code 5 at its timeout, and plans again if a pending change has altered its paths. Statuses are unsigned,
so a minority delays it by at most 5 s, and three new epochs end the wait on a busy mesh.

Rejected: expiring pool entries by time, which leaves a window and does not cover a locked proposal; and rewriting the unchanged
paths, which would add versions. Left: a change that only voters other than those asked hold, in the seconds after a quorum has
returned.

**Test.** `TestUnchangedPublishWaitsForAPendingChange`, seen to fail without the fix. `core/timed-out-change-undoes-rollback`
passes, unchanged, with and without `--control` (one run each).

**Cost.** A `publish` with nothing to change takes three more round trips, and exits 5 once the servers report that there is no
quorum.

[pending-change-undoes-confirmed-publish.md](pending-change-undoes-confirmed-publish.md) extends the wait to every plan with an unchanged file.
