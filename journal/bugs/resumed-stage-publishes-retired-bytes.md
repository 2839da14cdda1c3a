# A resumed `publish` made retired bytes public again

**Found by** a model tester. A `publish` of 18,001 files was killed, the bytes of a staged file were retired at another path, and the repeated command published them with exit code 0.

**Cause.** Only a batch checks for retired bytes, and a file that the stage already has is in no batch.

**Fix.** The plan checks those files too.

**Limit.** A retirement at another path after a file's check, while the command still runs, does not stop it.

**Test.** `TestResumedStageRefusesBytesThatWereRetiredSinceItsInterruption`.

**Cost.** One request for each 256 resumed files, four at a time.
