# The library's listings hid an outage and an unconfirmed epoch

**Found by** a model tester: `snapshot-glob-hides-outage` and `library-walk-lacks-mark`. `fs.Glob` of a snapshot gave no match and no error while every server was down. `Walk` gave a replaced version without `IsUnconfirmed`.

**Cause.** The generic `fs.Glob` ignores errors, and a listing dropped its epoch's mark.

**Fix.** A snapshot implements `fs.GlobFS`: it runs the generic function, and returns the first error that proves no absence. Each listed file, and the result of `Stat`, has the mark.

**Tests.** `TestGlobFailsUnlessItCanProveItsResult` and `TestListedFilesOfAnUnconfirmedEpochAreMarked` failed without the fix.

**Cost.** None.
