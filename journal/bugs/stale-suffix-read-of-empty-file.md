# A suffix read of a file that had been empty returned nothing

Found by the command-line tester, a model (`cli/stale-suffix-read-of-empty-file`). The file had been replaced, and every server knew.

**Cause.** A negative offset passed the test for "reads at least one byte", so the cache answered and no holder was asked.

**Fix.** The test uses the clamped length. A read that `Prepare` resumes at the end had the same fault: any cached resolution that leads to no byte is
resolved again by a server.

**Test.** `TestReadOfNoBytesDoesNotTrustTheCache`. It failed on 420af68.

**Script.** Passes: the read returns the new bytes. It also passes with `--control`.

**Cost.** One lookup for a read of no bytes.
