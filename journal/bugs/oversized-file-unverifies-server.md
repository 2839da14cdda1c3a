# An oversized file made an honest server unverified

Found by the storage tester, a model: `storage/oversized-file-unverifies-server`. A repair in a shard with a file that did not fit ended in `false_progress`, for good.

**Cause.** The reported cursor promises every file below it, and the list of missing objects had left the oversized one out.

**Fix.** The listing records that it skipped an object, and the job then reports no cursor for that shard, as for a retry. The same holds for what a full server leaves out.

**Rejected.** Having auditors skip listed files: released auditors would still fail the server. Reading the oversized flag: another scan may clear it after the listing.

**Test**, seen to fail at 420af68: `TestCursorStaysBelowAnOversizedFile`.

**Script.** It passes, with and without `--control`.

**Left.** A server that was failed this way before its upgrade stays so until it can store the file, or the file is retired.
A model reproduced it on 7 processes at `--accelerate 10`: 150 s after a rolling upgrade from 420af68, the cause was still `false_progress`. A higher quota ended it.
No fix was written. The server did sign a false cursor and withdraw it, so its auditors see exactly the cheat of `TestWithdrawnFalseRepairFailsUntilItsFilesAreProven`.
An expiry, or an excuse for a server that reports too little space, would let that cheat return. `TestKnownIssueOversizedFileKeepsAnUpgradedServerUnverified` shows it, with a fake disk that reports the old cursor.

A second model considered three narrower excuses from the code, and built none:

| Excuse | Why not |
|---|---|
| While the server attests the shard as oversized | No auditor can check that flag. A cheat sets it after each detection, and reports false progress in the next shard |
| For failures that 420af68 stored | During a rolling upgrade, an upgraded auditor inherits the failure again from the others' verdicts, which name no release |
| Only before format 3 | Archives of format 2 would detect less than under 420af68 |

**No fix can exist:** take the honest server, and a cheat that signs the same false cursor, withdraws it, restarts and attests the same flags. Their auditors receive the same messages, and nothing proves free space or a release.
The design promises that a false repair report fails a server until it proves the file, so the cheat must stay failed, and with it the honest server. Proving the file from another server's bytes would be outsourcing.
