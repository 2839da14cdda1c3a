# `publish` confirmed a file whose holders had been restored without it

**Found by** the publish fixer, a model, from a [suspicion about purges](lost-history-pin-delays-purge.md). It needs no purge.

**Symptom.** Four servers were backed up while they had no quorum. `publish` uploaded a file and waited. All four were killed, restored and reconnected.
`publish` exited 0, no server had the bytes, and `get` exited 5.

**Cause.** A receipt is valid until an epoch, whatever happens to its signer's disk. The client submitted the same change until it was certified.

**Fix.** After the certificate, the client checks a batch as it checks unchanged files, and uploads what fewer than two operators confirm. If that fails, it exits 5.
It does so if a submission has failed on every server since the receipts were complete, or if that was 10 s ago, which covers a suspended publisher. The same steps now leave 4 copies.

| Rejected | Why |
|---|---|
| Check after every certificate | One more round trip for each small save, and the holders hash every file twice |
| New receipts before each new attempt | The earlier submission may still take effect |
| Voters refuse receipts that are too far ahead | This restore lost no epoch |

**Open.** The voters cannot tell such a receipt from a good one: `TestKnownIssueVotersAcceptAReceiptOfALostHistory`. If the publisher ends before its check, or the file was purged, the manifest lists a file without bytes.
By the code, `publish` still exits 0 if all holders are restored within 10 s and no submission fails. Receipts from before a restore in the middle of an upload leave fewer copies.

**Test.** `TestPublishUploadsAgainAfterARestoreDuringItsSubmission`, seen to fail without the fix.

**Cost.** For such a batch, that of publishing it again unchanged. An outage right after its certificate now gives exit code 5.
With the fix, `cli/paused-server-stalls-publish` once took 28.6 s, above its limit of 25 s, on a heavily overloaded machine. Both builds then passed side by side. The check's share of that time is unknown.

The second publish reviewer, a model, read two faults in the check. It now asks about 5,000 files at a time, which is a server's limit, and no longer advises publishing a purged file again:
`TestRecheckKeepsTheLimitOfAnOffer` and `TestRecheckReportsAPurge`.

**No fix can exist** for the voters' decision. Take two executions that are equal until each holder has sent its last message before the certificate. In one, every holder is then restored.
The voters receive the same messages in both, and must certify in the other, since a quorum must be able to save. The loss is that of restoring every holder just after the certificate.

Two ways to shorten the window were not built. Voters could ask the holders before they sign, which repeats the publisher's check. They could also refuse a receipt that is too far ahead of their epoch, as the test's is.
That would pass the test, but only postpones: once the archive reaches that epoch, the receipt equals a good one byte for byte.
