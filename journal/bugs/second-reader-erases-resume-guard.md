# A second wget at one address let the first join two versions

**Found by** the serving reviewer, a model: `serving-review/second-reader-erases-resume-guard`. The first wget exited 0 with parts of both.

**Cause.** The [guard](tree-command-splices-two-versions.md) had one record for each address, program and path. Any other response replaced or removed it.

**Fix.** It has one for each version, which only a timeout removes after an incomplete response.

**Test.** `TestAutomaticResumeNeverContinuesAnotherVersion` failed without the fix.

**Cost.** After an incomplete read and a replacement, that program at that address gets 412 for ranges of the path for the whole 10 minutes. Reads from the start, and of `/epochs/N/`, work.

**Script.** It passes, and so does its control.
