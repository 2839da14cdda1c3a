# An interrupted rclone blocks ranges of the next version for 10 minutes

Found by the second clients reviewer, a model. A copy was interrupted, and the file replaced with one of 260 MiB. Three new copies with default flags exited 1 with `PreconditionFailed`. **Open**, and a regression of 4592624.

**Cause.** rclone reads a file above 250 MiB in four ranges. The [guard](second-reader-erases-resume-guard.md) takes each that does not start at 0 for a resume.

**Why it is open.** Undoing that commit would let a second reader erase the guard, which gave wrong bytes with exit code 0.
Refusing only the offsets that the old response has reached would admit the later ranges of a copy that began with the old version. Neither was tried.
The manual's commands read one stream, and are not affected.

**Test.** `TestKnownIssueInterruptedRcloneBlocksRangesOfTheNextVersion`.
