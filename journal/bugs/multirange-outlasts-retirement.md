# A download of several ranges outlasted a retirement

**Found by** the trust tester, a model: `trust/multirange-outlasts-retirement`.

**Cause.** The check for a retired or blocked file ran only between the parts of one range.

**Fix.** It runs before each range too, and before each piece that Metalink hashes.

**Test.** `TestRetirementEndsADownloadOfSeveralRanges` failed before the fix.

**Script.** It passes, and so does its control.
