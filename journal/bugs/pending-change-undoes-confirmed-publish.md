# A change that timed out undid a later, confirmed `publish`

**Found** by the clients tester, a model. Without a quorum, a mistaken replacement and retirement exited 5. The correct source
then got exit code 0 and a save certificate, and both mistakes were certified when the quorum returned.

**Cause.** That of [timed-out-change-undoes-rollback.md](timed-out-change-undoes-rollback.md), which another tester found at the
same time.

**Fix.** The wait for pending changes. Its first version covered only a plan without any change. But a proposer that has restarted
can certify a new change before the older one, so it covers every plan with an unchanged file. Rejected: a sequence number for
each key, which needs a new archive format and orders concurrent commands of one key.

**Test.** `TestUnchangedPublishWaitsForAPendingChange`, seen to fail without the fix.
`clients/pending-change-undoes-confirmed-publish` passes, unchanged, with and without `--control` (one run each).

**Cost.** Three more round trips for such a plan, and on a busy mesh a wait of up to three epochs.
