# A restored adopter kept its unrelated files as objects

Found by the fourth operations tester, a model. A backup with `tar -h` restored 12 MB of files that were never in the archive as real objects, and the server stayed full.

**Cause.** Every adopted file has a link in `objects`, and an object that the ledger does not know was never deleted.

**Fix.** A walk deletes a real object that has the size and modification time of an adopted file with its hash, if neither the caught-up ledger nor a pin names it. The next walk links it again.
The time keeps the server's own copies, such as those of a lost history, from becoming links.

**Test**, seen to fail without the fix: `TestRestoredLinkOfAnUnrelatedFileBecomesALinkAgain`. The script passes with and without `--control`.

**Cost.** One `readlink` for each file of a walk. A backup that drops modification times still leaves such objects, and any backup that follows links contains the unrelated files.
