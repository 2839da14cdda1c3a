# A read error on the checkpoint file let a client accept an older epoch

**Found by** the clients tester, a model: `clients4/checkpoint-read-error-accepts-older-epoch`. After one EIO, `get` returned a file from a cut-off server although it had seen that file retired.

**Cause.** Every error counted as an absent file, when the client started and before it saved a checkpoint.

**Fix.** The read is tried four times. Then a new client fails, and a running one leaves the file alone and reports the error when it closes.
A file that is absent or damaged, or that the user may not read, still counts as none: that is how an unusable or another user's cache looks.

**Test.** `TestUnreadableCheckpointIsNeitherIgnoredNorOverwritten` failed without the fix.

**Script.** It passes, and so does its control.

**Cost.** A lasting I/O error on that file stops every command, until the user deletes it or chooses another cache.
