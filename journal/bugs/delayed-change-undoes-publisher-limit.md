# A failed `publisher add --prefix /` could undo a later limit that printed "Certified"

**Found by** a model tester, with a proxy that delayed the first request.

**Cause.** If the key already had the requested prefixes, the command submitted nothing, so the admins' revision stayed and the delayed change remained valid.

**Fix.** With `--name` or `--prefix`, the command for an existing key is always an update, which raises the revision as the other settings do.

**Test.** `TestRepeatedLimitOfAPublisherCancelsAnEarlierChange`.
