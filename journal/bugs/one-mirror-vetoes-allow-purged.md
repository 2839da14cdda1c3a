# One mirror made `publish --allow-purged` fail

**Found** by the core tester, a model. A mock answered each upload with "purged", and the command exited 1 with the advice to pass
the flag that it had.

**Cause.** The client checked the claim against the manifest, which confirmed the purge, and ended the upload without regard to
the flag.

**Fix.** If the offer allows purged objects, that answer is a failure of the one holder.

A lead about purges reproduced too: `--dry-run` accepted purged bytes, since only holders checked. A dry run hashes the new files
and looks their hashes up.

**Test.** `TestOneHolderCannotVetoAllowPurged` and `TestDryRunRefusesPurgedBytes`, both seen to fail without the fix.
`core/one-mirror-vetoes-allow-purged` passes, unchanged, with and without `--control` (one run each).

**Cost.** In format 2 a dry run reads every file, where it read only those whose path exists. `--allow-purged` skips that.
