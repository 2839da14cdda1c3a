# `publish` missed a key in a file of `pzstd`

**Found by** the serving reviewer, a model: `serving-review/key-in-pzstd-file-is-published`.

**Cause.** Such a file starts with a skippable frame, and the search accepted only a data frame at offset 0.

**Fix.** It accepts the 16 magic numbers of skippable frames too.

**Test.** `TestKeyInABzip2OrZstandardFileIsFound` failed without the fix.

**Cost.** None beyond that search.

**Script.** It passes, and so does its control.
