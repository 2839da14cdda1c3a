# After a recovery, dates of the lost history validated copies

**Found by** a model tester: `core/not-modified-after-recovery`, where `curl -z` got 304 and kept a lost version, and `gateway-dates-version-from-lost-history`, where a gateway's `Last-Modified` differed from the mirrors'.

**Cause.** A path with one version accepted any later date, though a lost history may have had other versions. A gateway also continued from a path's remembered date in any generation.

**Fix.** After a recovery, 304 needs the exact date, as for a replaced path. A remembered date counts only within its generation.

Two cases stay open, since no server knows the lost versions. A version with exactly a lost one's date validates a copy of that. A range without a validator can continue a lost version's download,
if the path now has one version. Refusing both for every path would end `curl -z` and `curl -C` in a recovered archive for good.

**Test.** `TestDatesOfALostHistoryValidateNothing`. `TestKnownIssueRequestsWithoutAnEntityTagContinueALostVersion` shows the open cases.

**Cost.** In a recovered archive, `curl -z` without `-R` downloads the file each time. A request with `If-Modified-Since` confirms the epoch once more, from memory while a certificate lasts.
