# A mirror with a full disk keeps purged bytes

Found by the third operations tester, a model: `operations3/full-disk-keeps-purged-bytes`. Another program filled the volume. The mirror answered 410, and still stored the object 130 s after the purge.

**Cause.** The collector reads only the local ledger, which cannot commit the purge's epoch.

**Open:** `TestKnownIssueFullDiskKeepsPurgedBytes`. It was found too late to test a new path that deletes data.

**A fix is left to try:** apply purges from the newest verified manifest, from which such a server already answers reads. It must also prove that no other path has those bytes.
