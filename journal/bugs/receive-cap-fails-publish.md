# A 3 MB file could not be published to holders with a low receive cap

**Found** by the storage tester, a model. With a cap of 100 kB/s, the command exited 5 with "no progress for 20s" while the
holders read at their full rate.

**Cause.** Progress meant bytes written to the socket, and the buffers took the whole file at once.

**Fix.** An upload has a random ID. After a second without a write, the publisher asks the holder in a separate request how many
bytes it has read, and counts no more than were written. The upload of a lost file waits for slow holders too.

Rejected: 1xx responses, which a proxy need not pass on; `TCP_NOTSENT_LOWAT`, which bounds neither the receiver's buffer nor a
proxy's; and an allowance for draining at 50 kB/s, which concurrent uploads undercut.

**Test.** `TestHolderThatDrainsALargeBufferIsNotCancelled` and `TestProgressIsTheByteCountOfARunningUpload`, both seen to fail
without the fix. `storage/receive-cap-fails-publish` passes unchanged: the save takes 60 s, and 12 s with `--control`.

**Cost.** One small request a second for each waiting transfer. A released holder answers 400 once, and is judged by writes as
before.
