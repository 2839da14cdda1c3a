# "Already purged" for bytes that were published again

**Found by** the storage tester, a model: `storage/already-purged-hides-kept-bytes`.

**Cause.** `admin purge` dropped a version whose own entry was purged, before it looked for other versions with the same bytes.

**Fix.** It locates the content of every retired version. Readable content is reported, and content that was retired again is purged again.

**Test.** `TestRepeatedPurgeCoversBytesThatWerePublishedAgain` failed before the fix.

**Script.** It passes, and so does its control.
