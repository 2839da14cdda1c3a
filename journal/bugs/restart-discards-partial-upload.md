# A restart discarded the parts of interrupted uploads

Found by the model that listed the promises: `publish` resumes within a file, but not after the server's restart or reload.

**Cause.** A part was a goroutine with hash states, and a start deleted every temporary file.

**Fix.** A resumable write has a record beside its temporary file. A start opens and unlinks that file, and copies it into an ordinary suspended write.
That restores the hash states, and the quota, purges and expiry apply as before. If the hashes then fail, the answer is 409, and the publisher starts again.

**Rejected.** Continuing in the same file: after a reload, a request of the previous store may still write to it. Syncing parts: it would slow every large upload.

**Tests.** `TestPartialUploadIsResumedAfterARestart` was seen to fail without the fix. `TestDamagedPartGetsNoReceipt` and `TestRestartDeletesAPartThatIsOldOrDoesNotFit` cover the rest.

One real server received 40 MB at 2 MB/s, once for each row:

| Interruption | Kept | The repeated `publish` |
|---|---|---|
| SIGKILL | 26.9 MB | 6.5 s |
| SIGTERM | 31.7 MB | 4.0 s |
| Reload | 31.4 MB | 4.5 s |
| SIGKILL, and 4 KiB of the part zeroed | 26.6 MB | 26.5 s, with the right bytes |

**Cost.** Each start reads and writes every part once, and a resumed request waits for that. A stop during the copy keeps only what was copied. The limit of 64 parts stays.
