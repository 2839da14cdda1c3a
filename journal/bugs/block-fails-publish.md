# One operator's block list failed the publication of an unblocked path

**Found** by the operations tester, a model. With three operators, publishing blocked bytes under another path exited 5: the
holder signed a receipt, and answered the spot check with 451.

**Cause.** The spot check excused only retired content.

**Fix.** A 451 passes if the manifest proves that the archive has those bytes already, which is when a block by path can apply.
New content must still be read back, so 451 is no way to sign for bytes that were never stored. Rejected: letting a publisher's
token lift the block, which would serve what the operator must not serve.

**Test.** `TestBlockListExcusesASpotCheckOnlyOfContentInTheArchive`, seen to fail without the fix.
`operations/block-fails-publish` passes, unchanged, with and without `--control` (one run each).

**Cost.** That receipt has no spot check. Audits cover the copy afterwards.
